package engine

import (
	"context"
	"time"

	"paddock/internal/worker/admit"
)

// This file charges requests for their memory. A statement's needs show only as it
// runs, so it claims them as it grows. If it can't, it lets go of everything and starts again once
// they are free, so that those who wait hold nothing.

const (
	// freeMemory is what a request may take without a claim.
	freeMemory = 512 << 10
	// freeAnswer is by how much an answer may grow between two claims.
	freeAnswer = 192 << 10
	// bodyCopies is how often a large body is in memory again: decoded, bound, as a row, and in its log record.
	bodyCopies = 4
	// A request pays for what its connection came with once it has run for so long.
	inheritFor = 100 * time.Millisecond
	// A request that has come so far waits where it is, rather than start again.
	restartWithin = 250 * time.Millisecond

	memoryPatience = 2 * time.Minute // of work that has no deadline
	cursorPatience = 5 * time.Second
)

// A restartError ends a request that will be made again, once it has so many bytes.
type restartError struct{ bytes int64 }

func (*restartError) Error() string { return "the request needs more memory than is free" }

// reserve waits until the request has so many bytes, before it holds anything else.
func (d *Database) reserve(ctx context.Context, req *Request, bytes int64) error {
	if req.memory.Release(); bytes == 0 {
		return nil
	}
	defer d.engine.makeRoom()
	return d.awaitMemory(ctx, req, d.claim(req), bytes)
}

// awaitMemory grows a claim of a request whose SQL hasn't begun.
func (d *Database) awaitMemory(ctx context.Context, req *Request, claim *admit.Claim, bytes int64) error {
	patience := memoryPatience
	if !req.Deadline.IsZero() {
		patience = time.Until(req.Deadline)
	}
	return claim.Await(bytes, patience, func() error {
		if d.closed.Load() {
			return ErrClosed
		}
		req.Log.Busy()
		return ctx.Err()
	})
}

// claimAnswer claims the memory for an answer of so many bytes, before it has them.
func (m *meter) claimAnswer(size int) error {
	if size <= m.answerClaimed+freeAnswer {
		return nil
	}
	m.answerClaimed = size
	return m.offTheClock(func() error { return m.claimMemory(0) })
}

// claimMemory claims what the running statement has come to use, and so many bytes more.
func (m *meter) claimMemory(more int64) error {
	ran, paid := m.req.task.Ran(), m.session.kept.Bytes()
	if ran < inheritFor {
		paid = max(paid, m.inherited)
	}
	// Sorts keep the ends of their files in memory, and an answer is copied as it grows.
	sql := max(0, more+m.session.occupied()-paid)
	need := max(sql+sql/4+m.req.decoded, m.req.bodyMemory) + 2*int64(max(m.answerBytes(), m.answerClaimed))
	if need <= max(freeMemory, m.req.memory.Bytes()) {
		return nil
	}
	defer m.engine.makeRoom()
	claim := m.db.claim(m.req)
	switch {
	case claim.Grow(need) == nil:
		return nil
	case m.repeatable() && ran < restartWithin && !m.req.task.Again: // which would lose its turn
		return &restartError{need + min(need, ordinaryMemory)}
	}
	return m.delayed(func(patience time.Duration) error {
		if !m.awaited() {
			patience = memoryPatience
		}
		return m.req.task.Starve(func() error { return claim.Await(need+need/4, patience+ran, m.waiting) })
	})
}

// releaseMemory follows the claim for a cursor that waits for its client, which covers all that the request has.
func (m *meter) releaseMemory() {
	m.req.memory.Release()
	m.answerClaimed = 0
}

// CountUnclaimed takes in the connections of the requests that are too small for a claim. Usually there are a few,
// but when each waits for a page, there are as many as requests under way. One goroutine calls it, often.
func (e *Engine) CountUnclaimed() {
	var bytes int64
	if stats := e.pool.Stats(); stats.Opened != e.openedAtCount || e.unclaimed.Load() > e.cfg.Memory {
		e.openedAtCount, bytes = stats.Opened, (e.pool.Open()-e.streams.Load()-stats.Idle)*freeMemory+stats.IdleBytes
	}
	if max(e.unclaimed.Swap(bytes), bytes) > e.cfg.Memory {
		e.makeRoom()
	}
}

// makeRoom has idle connections give way to those in use, and then whatever else the worker can spare.
func (e *Engine) makeRoom() {
	left := e.cfg.BusyMemory - e.running.Used() - e.held.Used()
	idle := min(e.cfg.Memory, max(left, e.cfg.BusyMemory/16))
	e.pool.Resize(idle)
	e.cfg.Overdrawn(max(max(idle, e.unclaimed.Load())-left, 0))
}
