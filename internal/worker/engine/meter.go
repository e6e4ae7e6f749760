package engine

import (
	"time"

	"paddock/internal/base/loop"
	"paddock/internal/worker/admit"
)

// A meter charges a request for the time, the cores and the memory that its statements use, and stops those that must stop.
// It is their [sqlite.Watcher].
type meter struct {
	*scope
	session *session
	tracker *tracker
	client  client // nil for a script

	heavy   bool // the request has a statement that goes through a whole table, or more
	flushed bool // part of its answer has left

	meteredAt time.Duration // when its SQL began
	timeUpAt  time.Duration
	leftThen  time.Duration // of the limit on time, when the present statement began
	notedLong bool
	offLoop   bool // it has let the loop go on without it

	inherited     int64 // the memory that its connection came with, which the pool had counted
	answerClaimed int   // the answer's size at its last claim
}

// A client is the request of one, as its meter sees it.
type client interface {
	answerBytes() int
	sumSQL() uint64
	// readerLeft returns the error with which a cursor ends once nobody reads it.
	readerLeft() error
}

func (m *meter) answerBytes() int {
	if m.client == nil {
		return 0
	}
	return m.client.answerBytes()
}

// sumSQL is 0 for a script.
func (m *meter) sumSQL() uint64 {
	if m.client == nil {
		return 0
	}
	return m.client.sumSQL()
}

// Stalled says that the request has begun to wait for storage. Any goroutine may call it.
func (req *Request) Stalled() {
	loop.Block()
	req.task.Stall()
}

// Contended says whether a statement that has only just begun waits for a core.
func (e *Engine) Contended() bool { return e.cpu.Contended() }

// Lasting says whether SQL is under way that would lose much by starting again.
func (d *Database) Lasting() bool { return d.share.Lasting() }

// run calls fn as a task on the shared CPU, under the limit on time.
func (m *meter) run(fn func() error) error {
	now, task := m.engine.now(), &m.req.task
	m.timeUpAt, m.leftThen = now+m.limits.SQLTime, m.limits.SQLTime
	m.meteredAt = now
	m.req.tab.charge(&m.db.usage, now)
	m.req.tab.began = true
	defer m.tracker.hide()
	crowded := m.engine.cpu.Start(task, &m.db.share, now)
	defer task.End()
	task.Refusable, task.Kind = m.repeatable(), 0
	expected := m.engine.longSQL.any(now) && m.engine.longSQL.has(m.sumSQL())
	if expected || task.Again || m.heavy || crowded && m.session.turn == noTurn || len(m.req.Body) > longBytes {
		if err := m.offTheClock(m.yield); err != nil {
			return err
		}
	}
	err := fn()
	if expected && err == nil && !m.notedLong {
		m.engine.longSQL.remove(m.sumSQL())
	}
	return err
}

// longBytes is how many take over a quantum to decode or to fill, with no call of Tick meanwhile.
const longBytes = 2 << 20

// repeatable says whether the request could be undone and done again, without its client's noticing.
func (m *meter) repeatable() bool { return m.req.Log != nil && m.session.stream == nil && !m.flushed }

// shortTime is for how long a request may hold up the loop.
const shortTime = 500 * time.Microsecond

// Tick stops a statement that has to stop, and lets others run beside a long one.
func (m *meter) Tick() error {
	now := m.engine.now()
	if !m.offLoop && m.req.task.Since(now) > shortTime {
		m.offLoop = true
		loop.Block()
	}
	switch {
	case now > m.timeUpAt:
		return m.limits.TimeError()
	case !m.req.task.Due(now):
		return nil
	}
	m.req.tab.charge(&m.db.usage, now)
	m.tracker.show()
	if err := m.unwanted(); err != nil {
		return err
	}
	if err := m.session.countMemory(m.limits); err != nil {
		return err
	}
	if err := m.offTheClock(func() error { return m.claimMemory(0) }); err != nil {
		return err
	}
	if !m.heavy && !m.req.task.Long(now) {
		return nil
	}
	if !m.notedLong && m.req.task.Ran() >= 2*admit.Quantum {
		m.notedLong = true
		m.engine.longSQL.add(m.sumSQL(), now)
	}
	return m.offTheClock(m.yield)
}

// PageRead tells of the progress of a statement that waits for storage, where the next Tick may be many
// seconds away. Only a page that has come counts, so a read that hangs earns no time.
func (m *meter) PageRead() {
	if m.req.tab.waited.Load() > 0 && m.req.Log != nil {
		m.req.Log.Running()
	}
}

// Stuck stops a statement that has to stop, where SQLite calls no Tick.
func (m *meter) Stuck() error {
	if m.engine.now() > m.timeUpAt {
		return m.limits.TimeError()
	}
	m.tracker.show()
	return m.unwanted()
}

// Grow claims memory before SQLite takes it. To fill a large piece takes long, so that needs a core too.
func (m *meter) Grow(bytes int64) error {
	if m.req.task.Since(m.engine.now()) >= time.Second { // a call that keeps growing never seems stuck
		if err := m.Stuck(); err != nil {
			return err
		}
	}
	return m.offTheClock(func() error {
		if err := m.claimMemory(bytes); err != nil || bytes <= longBytes {
			return err
		}
		return m.yield()
	})
}

// yield waits for a core.
func (m *meter) yield() error {
	return m.delayed(func(patience time.Duration) error {
		task := &m.req.task
		if task.Kind == 0 {
			task.Kind = m.sumSQL()
		}
		if task.Until = 0; m.awaited() {
			task.Until = max(m.engine.now()+patience, 1)
		}
		return task.Yield(m.engine.now, m.waitingForCore)
	})
}

// awaited says whether a client still waits for the answer to begin, which is what the deadline is for.
func (m *meter) awaited() bool { return m.req.Log != nil && !m.req.Deadline.IsZero() && !m.flushed }

// leastPatience lets a request run that got its turn at the last moment.
const leastPatience = 250 * time.Millisecond

// delayed calls wait with what is left of the time that the request had when its SQL began, and takes the wait out of that.
func (m *meter) delayed(wait func(patience time.Duration) error) error {
	start := m.engine.now()
	err := wait(max(time.Until(m.deadline())+start-m.meteredAt, leastPatience) - m.req.Delay())
	m.req.tab.queued.Add(int64(m.engine.now() - start))
	return err
}

// waiting is called again and again while the request waits for a core or for memory. It says why that wait must end, if it must.
func (m *meter) waiting() error {
	if m.req.Log != nil {
		m.req.Log.Busy()
	}
	return m.unwanted()
}

// waitingForCore has a report that waits behind a crowd start again at its turn, so that those which run have the memory.
func (m *meter) waitingForCore() error {
	if task := &m.req.task; m.req.memory.Bytes() > m.req.bodyMemory && !task.Again && m.repeatable() && task.InCrowd() {
		task.Again = true
		return &restartError{m.req.bodyMemory}
	}
	return m.waiting()
}

// offTheClock calls a function that waits for others. That doesn't count against the limit on time.
func (m *meter) offTheClock(wait func() error) error {
	start := m.engine.now()
	err := wait()
	waited := m.engine.now() - start
	m.timeUpAt += waited
	m.req.Waited(waited)
	m.req.tab.yielded += waited
	return err
}

// unwanted says why the request must end now, if it must. It also gives up a turn that it only holds in reserve.
func (m *meter) unwanted() error {
	switch d := m.db; {
	case d.closed.Load() || m.session.turn == writing && d.evicting.Load():
		return ErrClosed
	case m.tracker.cancelled():
		return errCancelled
	case m.req.Reader != nil && m.req.Reader.Err() != nil:
		return m.client.readerLeft()
	case m.session.turn == reserved && (d.evicting.Load() || m.engine.now()-m.session.turnAt >= reservedTotal && d.turn.Contended()):
		m.session.leaveTurn()
	}
	return m.ctx.Err()
}

// endStatement tells the tracker how much of the limit on time the statement has taken.
func (m *meter) endStatement() {
	left := m.timeUpAt - m.engine.now()
	m.tracker.endStatement(m.leftThen - left)
	m.leftThen = left
}

// claim returns the request's claim on the memory for running statements.
func (d *Database) claim(req *Request) *admit.Claim {
	if req.memory == nil {
		req.memory = d.engine.running.Claim(d.name)
	}
	return req.memory
}
