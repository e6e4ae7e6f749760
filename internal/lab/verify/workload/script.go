package workload

import (
	"slices"

	"paddock/internal/lab/verify/history"
)

// A Client sends exactly what a test tells it to, to one tenant through one worker, and records it
// like any other op. Each method returns the answer.
type Client struct {
	w      *Workload
	tenant *tenant
	home   Worker
}

// Client returns a client of the tenant with this index.
func (w *Workload) Client(tenant int, via string) Client {
	return Client{w, w.tenants[tenant], w.worker(via)}
}

// TenantName returns the name of the tenant with that number.
func (w *Workload) TenantName(tenant int) string { return w.tenants[tenant].name }

func (w *Workload) worker(name string) Worker {
	return w.Workers[slices.IndexFunc(w.Workers, func(x Worker) bool { return x.Name == name })]
}

func (c Client) run(kind Kind, steps func(*op)) history.Send {
	o := c.w.newOp(kind, c.tenant, c.home, c.w.Seed)
	steps(o)
	c.w.History.Op(o.Op)
	return o.Sends[len(o.Sends)-1]
}

// Read reads the book.
func (c Client) Read() history.Send { return c.run(Read, (*op).read) }

// Write appends one mark, with no key and no retry.
func (c Client) Write() history.Send {
	return c.run(Write, func(o *op) {
		o.Parts = 1
		o.do(o.home, o.tenant.pipeline(history.Write, "", 1, execute(o.append(0, 1, neverFails)), closeStream))
	})
}

// Transact appends a mark in a transaction, calls meanwhile, appends another and commits.
func (c Client) Transact(meanwhile func()) history.Send {
	return c.run(Transaction, func(o *op) {
		o.Parts = 2
		s, _ := o.begin("BEGIN IMMEDIATE", readSQL)
		s.roams = false
		s.step(history.Stage, 1, execute(o.append(0, 1, neverFails)))
		meanwhile()
		s.step(history.Stage, 1, execute(o.append(1, 1, neverFails)))
		s.step(history.Commit, 0, execute(statement("COMMIT")), closeStream)
	})
}

// Concurrent begins a concurrent transaction, calls meanwhile, and only then takes its snapshot, appends a mark and commits.
func (c Client) Concurrent(meanwhile func()) history.Send {
	return c.run(Concurrent, func(o *op) {
		o.Parts, o.Concurrent = 1, true
		s := &stream{op: o}
		s.step(history.Begin, 0, execute(statement("BEGIN CONCURRENT")))
		meanwhile()
		s.slip(0)
		s.step(history.Commit, 0, execute(statement("COMMIT")), closeStream)
	})
}

// Fork forks the tenant, reads the fork and deletes it, calls meanwhile, and looks for the fork again.
func (c Client) Fork(meanwhile func()) history.Send {
	return c.run(Fork, func(o *op) {
		o.fork()
		meanwhile()
		if o.later != nil {
			o.later()
		}
	})
}

// Move makes a worker the tenant's writer.
func (c Client) Move(to string) history.Send {
	return c.run(Move, func(o *op) { o.moveTo(c.w.worker(to)) })
}

// Sleep makes the tenant cold.
func (c Client) Sleep() history.Send { return c.run(Sleep, (*op).sleep) }
