package engine

import (
	"context"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/hrana"
	"paddock/internal/worker/admit"
)

// This file charges runs and held streams for their memory. A statement's needs show only as it
// runs, so it claims them as it grows. If it can't, it lets go of everything and starts again once
// they are free, so that those who wait hold nothing.

const (
	// freeMemory is what a run may take without a claim.
	freeMemory = 512 << 10
	// freeAnswer is by how much an answer may grow between two claims.
	freeAnswer = 192 << 10
	// bodyCopies is how often a large body is in memory again: decoded, bound, as a row, and in its log record.
	bodyCopies = 4
	// A run pays for what its connection came with once it has run for so long.
	inheritFor = 100 * time.Millisecond
	// A run that has come so far waits where it is, rather than start again.
	restartWithin = 250 * time.Millisecond

	memoryPatience = 2 * time.Minute // of work that has no deadline
	cursorPatience = 5 * time.Second
)

// A restartError ends a run that will be made again, once it has so many bytes.
type restartError struct{ bytes int64 }

func (*restartError) Error() string { return "the request needs more memory than is free" }

// measureBody works out what a large body will take once it is decoded, and refuses one that can never have that.
func (e *Engine) measureBody(req *Request) error {
	if len(req.Body) <= admit.SmallBody {
		req.measured = nil
		return nil
	}
	measured := hrana.Measure(req.Body)
	lists, size := measured.Memory(), int64(len(req.Body))
	if most := e.cfg.StatementMemory; most > 0 && lists > most {
		return call.Refuse(api.TooLarge, "the request has so many statements and arguments that they take %d bytes, and its writer's "+
			"--memory allows one request %d; send it in parts", lists, most)
	}
	req.measured, req.decoded, req.bodyMemory = &measured, lists, max(bodyCopies*size, lists+size)
	return nil
}

// reserve waits until the request has so many bytes, before it holds anything else.
func (d *Database) reserve(ctx context.Context, req *Request, bytes int64) error {
	if bytes == 0 {
		return nil
	}
	patience, claim := memoryPatience, d.claim(req)
	if !req.Deadline.IsZero() {
		patience = time.Until(req.Deadline)
	}
	claim.Release()
	err := claim.Await(bytes, patience, func() error {
		if d.closed.Load() {
			return ErrClosed
		}
		req.Log.Busy()
		return ctx.Err()
	})
	d.engine.makeRoom()
	return err
}

// claimAnswer claims the memory for the answer with so many bytes more, before they are added.
func (r *run) claimAnswer(more int) error {
	size := r.answer.Len() + more
	if size <= r.answerClaimed+freeAnswer {
		return nil
	}
	r.answerClaimed = size
	return r.offTheClock(func() error { return r.claimMemory(0) })
}

// claimMemory claims what the running statement has come to use, and so many bytes more.
func (r *run) claimMemory(more int64) error {
	ran, paid := r.req.task.Ran(), r.kept.Bytes()
	if ran < inheritFor {
		paid = max(paid, r.inherited)
	}
	// Sorts keep the ends of their files in memory, and an answer is copied as it grows.
	if r.conn != nil {
		more += r.footprint()
	}
	sql := max(0, more-paid)
	need := max(sql+sql/4+r.req.decoded, r.req.bodyMemory) + 2*int64(max(r.answer.Len(), r.answerClaimed))
	if need <= max(freeMemory, r.req.memory.Bytes()) {
		return nil
	}
	defer r.engine.makeRoom()
	claim := r.db.claim(r.req)
	switch {
	case claim.Grow(need) == nil:
		return nil
	case r.repeatable() && ran < restartWithin:
		return &restartError{need + min(need, ordinaryMemory)}
	}
	r.req.task.Pause()
	return r.delayed(func(patience time.Duration) error {
		if !r.awaited() {
			patience = memoryPatience
		}
		return claim.Await(need+need/4, patience+ran, r.waiting)
	})
}

// keptMemory is what the run holds while it waits for its client.
func (r *run) keptMemory() int64 {
	bytes := int64(r.stored.size())
	if !r.flushed { // or no copy is kept for a resend
		bytes += int64(min(r.answer.Len(), maxReplayBytes))
	}
	if r.conn != nil {
		bytes += r.footprint()
	}
	if r.kept == nil {
		r.kept = r.engine.held.Claim(r.db.name)
	}
	return bytes
}

// cursorMemory is keptMemory for a cursor whose chunk has so many bytes.
func (r *run) cursorMemory(chunk int) int64 {
	return r.keptMemory() + 2*int64(chunk) + r.req.bodyMemory
}

// keepStream claims the memory of a stream that the writer is about to hold.
func (r *run) keepStream() error {
	defer r.engine.makeRoom()
	bytes := r.keptMemory()
	return r.kept.Keep(bytes)
}

// keepCursor moves a cursor's memory out of the pool for running statements, where a slow reader
// would hold up others. A later chunk can't wait for room, since it would keep that memory meanwhile.
func (r *run) keepCursor() (err error) {
	defer r.engine.makeRoom()
	switch bytes := r.cursorMemory(r.answer.Len()); {
	case r.flushed:
		err = r.kept.Stretch(bytes)
	case r.kept.Keep(bytes) != nil:
		err = r.kept.Await(bytes, cursorPatience, r.unwanted)
	}
	r.req.memory.Release()
	r.answerClaimed = 0
	return err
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
