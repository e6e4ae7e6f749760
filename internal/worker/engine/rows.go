package engine

import "paddock/internal/base/hrana"

// Begin starts a step's result in the answer.
func (r *run) Begin(columns hrana.Columns) { r.answer.BeginStep(columns) }

// chunkBytes is how much of a cursor is sent at a time.
const chunkBytes = 128 << 10

// Row adds a row to the answer.
func (r *run) Row(values []hrana.Value) error {
	size := int64(r.answer.Len())
	for i := range values {
		size += int64(len(values[i].Bytes))
	}
	if size <= r.limits.ResultBytes {
		r.answer.Row(values)
		r.req.tab.rowsRead++
		size = int64(r.answer.Len())
	}
	// The baton leads a cursor, so only a request that leaves its stream as it is can start early.
	streams := r.req.Cursor && r.req.Flush != nil && !r.plan.controls && r.turn != writing
	switch {
	case size > r.limits.ResultBytes:
		return r.limits.ResultError()
	case streams && size >= min(chunkBytes, r.limits.ResultBytes/2):
		return r.flush()
	}
	return nil
}

// flush sends the cursor's lines so far. A slow client holds up nobody, and uses no SQL time.
func (r *run) flush() error {
	r.req.task.Pause()
	r.leaveTurn(r.db)
	return r.offTheClock(func() error {
		if err := r.keepCursor(); err != nil {
			return err
		}
		var baton []byte
		if !r.flushed {
			baton = r.nextBaton()
		}
		r.flushed, r.req.task.Refusable = true, false
		chunk := r.answer.Chunk(baton)
		r.req.tab.bytes += int64(len(chunk))
		return r.req.Flush(chunk, r.basis())
	})
}
