package engine

import (
	"time"

	"paddock/internal/base/loop"
	"paddock/internal/worker/admit"
)

// A meter is what a run has used of its worker.
type meter struct {
	timeUpAt  time.Duration
	ticks     int
	notedLong bool
	offLoop   bool  // it has let the loop go on without it
	inherited int64 // the memory that its connection came with, which the pool had counted

	meteredAt time.Duration // when its SQL began

	answerClaimed int   // the answer's size at its last claim
	fullAt        int64 // its size when it first passed the limit
}

// Stalled says that the request has begun to wait for storage. Any goroutine may call it.
func (req *Request) Stalled() {
	loop.Block()
	req.task.Stall()
}

// Lasting says whether SQL is under way that would lose much by starting again.
func (d *Database) Lasting() bool { return d.share.Lasting() }

// metered calls fn as a task on the shared CPU, under the limit on time.
func (r *run) metered(fn func() error) error {
	now, task := r.engine.now(), &r.req.task
	r.timeUpAt, r.leftThen = now+r.limits.SQLTime, r.limits.SQLTime
	r.meteredAt = now
	r.req.tab.charge(&r.db.usage, now)
	r.req.tab.began = true
	defer r.hide()
	crowded := r.engine.cpu.Start(task, &r.db.share, now)
	defer task.End()
	task.Refusable = r.repeatable()
	expected := r.engine.longSQL.any(now) && r.engine.longSQL.has(r.sumSQL())
	if expected || r.plan.rebuilds || crowded && r.turn == noTurn || len(r.req.Body) > longBytes {
		if err := r.offTheClock(r.yield); err != nil {
			return err
		}
	}
	err := fn()
	if expected && err == nil && !r.notedLong {
		r.engine.longSQL.remove(r.sumSQL())
	}
	return err
}

// longBytes is how many take over a quantum to decode or to fill, with no call of Tick meanwhile.
const longBytes = 2 << 20

// repeatable says whether the run could be undone and done again, without its client's noticing.
func (r *run) repeatable() bool { return r.req.Log != nil && r.stream == nil && !r.flushed }

// shortTime is for how long a run may hold up the loop.
const shortTime = 500 * time.Microsecond

// Tick stops a statement that has to stop, and lets others run beside a long one.
func (r *run) Tick() error {
	now := r.engine.now()
	r.ticks++
	if !r.offLoop && r.req.task.Since(now) > shortTime {
		r.offLoop = true
		loop.Block()
	}
	switch {
	case now > r.timeUpAt:
		return r.limits.TimeError()
	case !r.req.task.Due(now):
		return nil
	}
	r.req.tab.charge(&r.db.usage, now)
	r.show()
	if err := r.unwanted(); err != nil {
		return err
	}
	if err := r.countMemory(); err != nil {
		return err
	}
	if err := r.offTheClock(func() error { return r.claimMemory(0) }); err != nil {
		return err
	}
	if r.ticks < freeTicks && r.req.task.Since(now) < freeTime && !r.plan.rebuilds {
		return nil
	}
	if !r.notedLong && r.req.task.Ran() >= 2*admit.Quantum {
		r.notedLong = true
		r.engine.longSQL.add(r.sumSQL(), now)
	}
	return r.offTheClock(r.yield)
}

// PageRead tells of the progress of a statement that waits for storage, where the next Tick may be many
// seconds away. Only a page that has come counts, so a read that hangs earns no time.
func (r *run) PageRead() {
	if r.req.tab.waited.Load() > 0 && r.req.Log != nil {
		r.req.Log.Running()
	}
}

// Stuck stops a statement that has to stop, where SQLite calls no Tick.
func (r *run) Stuck() error {
	if r.engine.now() > r.timeUpAt {
		return r.limits.TimeError()
	}
	r.show()
	return r.unwanted()
}

// Grow claims memory before SQLite takes it. To fill a large piece takes long, so that needs a core too.
func (r *run) Grow(bytes int64) error {
	if r.req.task.Since(r.engine.now()) >= time.Second { // a call that keeps growing never seems stuck
		if err := r.Stuck(); err != nil {
			return err
		}
	}
	return r.offTheClock(func() error {
		if err := r.claimMemory(bytes); err != nil || bytes <= longBytes {
			return err
		}
		return r.yield()
	})
}

// A run that has done this little was most likely kept from its core, or waited for storage. It
// shouldn't queue behind long ones for that, unless it is known to be one.
const (
	freeTicks = 64
	freeTime  = 100 * time.Millisecond
)

// yield waits for a core.
func (r *run) yield() error {
	return r.delayed(func(patience time.Duration) error {
		task := &r.req.task
		if task.Until = 0; r.awaited() {
			task.Until = max(r.engine.now()+patience, 1)
		}
		return task.Yield(r.engine.now, r.waiting)
	})
}

// awaited says whether a client still waits for the answer to begin, which is what the deadline is for.
func (r *run) awaited() bool { return r.req.Log != nil && !r.req.Deadline.IsZero() && !r.flushed }

// leastPatience lets a request run that got its turn at the last moment.
const leastPatience = 250 * time.Millisecond

// delayed calls wait with what is left of the time that the request had when its SQL began, and takes the wait out of that.
func (r *run) delayed(wait func(patience time.Duration) error) error {
	start := r.engine.now()
	err := wait(max(time.Until(r.deadline())+start-r.meteredAt, leastPatience) - r.req.Delay())
	r.req.tab.queued.Add(int64(r.engine.now() - start))
	return err
}

// waiting is called again and again while the run waits for a core or for memory. It says why that wait must end, if it must.
func (r *run) waiting() error {
	if r.req.Log != nil {
		r.req.Log.Busy()
	}
	return r.unwanted()
}

// offTheClock calls a function that waits for others. That doesn't count against the limit on time.
func (r *run) offTheClock(wait func() error) error {
	start := r.engine.now()
	err := wait()
	waited := r.engine.now() - start
	r.timeUpAt += waited
	r.req.Waited(waited)
	r.req.tab.yielded += waited
	return err
}

// unwanted says why the run must end now, if it must. It also gives up a turn that it only holds in reserve.
func (r *run) unwanted() error {
	switch d := r.db; {
	case d.closed.Load() || r.turn == writing && d.evicting.Load():
		return ErrClosed
	case r.cancelled():
		return errCancelled
	case r.req.Reader != nil && r.req.Reader.Err() != nil:
		return r.readerLeft()
	case r.turn == reserved && (d.evicting.Load() || r.engine.now()-r.turnAt >= reservedTotal && d.turn.Contended()):
		r.leaveTurn(d)
	}
	return r.ctx.Err()
}

// ordinaryMemory is what a connection may take without counting towards its tenant's total.
const ordinaryMemory = 8 << 20

// footprint returns the memory of the run's connection and its transaction.
func (r *run) footprint() int64 { return r.conn.Memory() + r.tx.memory() }

// countMemory fails if the connection has grown, and the tenant's together are now over the limit.
func (r *run) countMemory() error {
	growth := max(0, r.footprint()-max(ordinaryMemory, r.conn.Inherited())) - r.memory
	if growth == 0 {
		return nil
	}
	r.memory += growth
	if r.db.memory.Add(growth) > r.limits.MemoryBytes {
		r.conn.Break() // only closing it gives the memory back
		return r.limits.MemoryError()
	}
	return nil
}

// claim returns the request's claim on the memory for running statements.
func (d *Database) claim(req *Request) *admit.Claim {
	if req.memory == nil {
		req.memory = d.engine.running.Claim(d.name)
	}
	return req.memory
}
