package sim

import (
	"fmt"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/readlease"
	"paddock/internal/base/timing"
	"paddock/internal/worker/replication/protocol"
)

// This file has the transactions that rest on read leases, the clocks that time those, and the faults that overtake them.
// A ledger has no write turn, so each tenant has one caller, whose statements read the latest postings.

// An uptimeClock is the one that times read leases. It never leaps, but it may freeze, and its rate may be wrong.
type uptimeClock struct {
	fast      bool // by a sixteenth
	frozenFor time.Duration
	freezes   bool // in the present pause
}

func (p *process) uptime() time.Duration {
	elapsed := p.world.now - p.frozenFor
	if p.fast {
		return elapsed + elapsed/16
	}
	return elapsed
}

func (p *process) freeze(d time.Duration) {
	p.world.logf("FAULT freeze %s", p.name)
	p.pause()
	p.freezes = p.paused
	p.world.after(d, p.resume)
}

// A caller is a proxy on a machine of its own, with one application behind it.
type caller struct {
	process
	clock   readlease.Clock
	history *history
	open    *transaction
}

// A transaction lives in one ledger, and ends with that.
type transaction struct {
	id     uint64
	ledger *ledger
	left   int              // statements
	frozen [2]time.Duration // for how long the holder and the caller had been, when it began
	known  int              // how many postings had been shown by then
}

func (w *world) startCallers() {
	for _, k := range w.workers {
		k.fast = w.chance(0.5)
	}
	for i, h := range w.tenants[:min(len(w.tenants), 4)] {
		c := &caller{process: process{world: w, name: fmt.Sprint("c", i)}, history: h, clock: readlease.Clock{Machine: 1, Process: uint64(i)}}
		c.begin()
		w.callers, w.byName[c.name] = append(w.callers, c), &c.process
		c.next()
	}
}

// next is the application, which is on another machine again. It sends a statement, or begins anew if there was no answer.
func (c *caller) next() {
	w := c.world
	if w.calm {
		return
	}
	if l := c.history.ledger; (c.open == nil || c.open.left == 0) && l != nil {
		if c.open != nil && !c.open.ledger.stopped && w.chance(0.8) { // it hasn't heard of any later writer
			l = c.open.ledger
		}
		w.result.Operations++
		c.open = &transaction{id: uint64(w.result.Operations), ledger: l, left: oneOf(w.rand, 1, 6, 100), frozen: c.frozenWith(l), known: len(c.history.shown)}
	}
	if x := c.open; x != nil {
		x.left--
		op := &operation{history: c.history, known: len(c.history.shown), gone: c.history.gone, proxied: w.chance(0.5)}
		c.run(func() { c.send(x, op) })
	}
	w.after(w.upTo(oneOf(w.rand, 5*time.Millisecond, 40*time.Millisecond, 40*time.Millisecond, 150*time.Millisecond)), c.next)
}

func (c *caller) frozenWith(l *ledger) [2]time.Duration {
	return [2]time.Duration{l.worker.frozenFor, c.frozenFor}
}

// send takes a statement to its transaction's ledger, and judges the answer.
func (c *caller) send(x *transaction, op *operation) {
	w, l, k := c.world, x.ledger, x.ledger.worker
	op.statement = protocol.Statement{Transaction: x.id, Caller: readlease.Reading{Clock: c.clock, Millis: uint64(c.uptime().Milliseconds())}}
	beside := w.askBeside(op)
	w.send(c.name, k.name, nil, func() {
		if l.stopped || k.ledgers[op.history.name] != l || !l.life.loaded || l.tenure.Unclaimed() {
			x.left = 0
			return
		}
		arrived, frozen := w.now, c.frozenWith(l)
		l.serve(op, "", beside.Offer, func(postings []uint64, condition lease.Condition, err error) {
			if err != nil {
				x.left = 0
				return
			}
			if w.now == arrived && condition == (lease.Condition{}) {
				w.result.Leased++
			}
			// This is the cost that the guarantees state. Even then, no transaction begins on a stale snapshot.
			excused := frozen[0] > x.frozen[0] && frozen[1] > x.frozen[1] && len(postings) >= x.known
			w.send(k.name, c.name, nil, func() {
				beside.pass(w, condition, func() {
					if excused && (op.gone || len(postings) < op.known) {
						w.result.Excused++
					} else {
						w.answered(op, k, postings)
					}
				})
			})
		})
	})
}

func (w *world) freezeCaller(d time.Duration) { oneOf(w.rand, w.callers...).freeze(d) }

// An overtaking ends the lease under a transaction.
type overtaking struct {
	change                     lateChange // if it is nil, the holder is cut off and a standby takes over
	holderFrozen, callerFrozen bool
}

func (w *world) overtakeAny(d time.Duration) {
	o := overtaking{holderFrozen: w.chance(0.3), callerFrozen: w.chance(0.3)}
	if w.chance(0.4) {
		o = overtaking{change: oneOf[lateChange](w.rand, (*world).sleepLate, (*world).moveLate, (*world).regroupLate)}
	}
	w.overtake(oneOf(w.rand, w.callers...), o, d)
}

// overtake has a client write to the tenant as soon as a successor lets it, while the caller's statements go on.
func (w *world) overtake(c *caller, o overtaking, d time.Duration) {
	h, l := c.history, c.history.ledger
	if o.change != nil {
		w.changeLate(h, o.change)
		return
	}
	if l == nil || len(l.tenure.Head().Members) < 2 {
		return
	}
	head, holder := l.tenure.Head(), l.worker
	next := w.worker(oneOf(w.rand, head.Members[1:]...).Node)
	w.logf("FAULT %s overtakes %s as the writer of %s: %+v", next.name, holder.name, h.name, o)
	for _, other := range w.processes() {
		w.sever(&holder.process, other, 3, d+2*timing.ReadLeaseWait)
	}
	frozenFor := timing.ReadLeaseWait + w.upTo(timing.ReadLeaseWait)
	if o.holderFrozen {
		holder.freeze(frozenFor)
	}
	if o.callerFrozen {
		c.freeze(frozenFor)
	}
	next.run(func() { next.node.Take(h.name, head.Lease) })
	client := 2*w.Clients + 1
	h.writer[client] = next.name
	w.startOperation(client, h, true, func() {})
}
