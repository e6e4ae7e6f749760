package engine

import (
	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/hrana"
)

// Begin starts a step's result in the answer.
func (r *run) Begin(columns hrana.Columns) { r.answer.BeginStep(columns) }

// Row adds a row to the answer.
func (r *run) Row(values []hrana.Value) error {
	if err := r.guard.CheckRow(values); err != nil {
		return err
	}
	more, err := hrana.RowBytes(values)
	if err != nil {
		return err
	}
	if int64(more) <= r.limits.ResultBytes && int64(r.answer.Len()+more+hrana.RowMarkup(values)) > r.limits.ResultBytes && r.answer.Len() > 0 && r.streams() {
		if err := r.flush(); err != nil {
			return err
		}
	}
	if int64(r.answer.Len()+more) > r.limits.ResultBytes {
		return r.limits.ResultError()
	}
	if err := r.claimAnswer(more); err != nil {
		return err
	}
	r.answer.Row(values, more)
	r.req.tab.rowsRead++
	switch size := int64(r.answer.Len()); {
	case size > r.limits.ResultBytes:
		return r.limits.ResultError()
	case size >= min(r.chunkBytes(), r.limits.ResultBytes/2) && r.streams():
		return r.flush()
	}
	return nil
}

// beforeStep sends a cursor's lines if steps without rows have come to fill them.
func (r *run) beforeStep() error {
	if int64(r.answer.Len()) < r.limits.ResultBytes/2 || r.state.Lost() || r.gone || !r.streams() {
		return nil
	}
	if err := r.flush(); r.ownFailure(err) == nil {
		return err
	}
	return nil // a cancel, which the step hears of
}

// maxErrorBytes is how far an answer may pass result_bytes with the errors of the statements that are left.
const maxErrorBytes = 8 << 20

// checkAnswer comes after each request and each step. They all need a result, even once the answer is full.
func (r *run) checkAnswer() error {
	// The last one's columns may have taken it to twice the limit.
	if size := int64(r.answer.Len()); r.fullAt == 0 && size > r.limits.ResultBytes {
		r.fullAt = size
	} else if r.fullAt > 0 && size > r.fullAt+maxErrorBytes {
		return call.Refuse(api.TooLarge, "the request has too many statements for their results to fit in the limit result_bytes = %d; "+
			"send it in parts", r.limits.ResultBytes)
	}
	if err := r.claimAnswer(0); r.ownFailure(err) == nil {
		return err
	}
	return nil // a cancel, which the next statement hears of
}

// CursorFailure returns the end of a cursor whose next chunk can't leave.
func CursorFailure(code, message string) []byte { return hrana.CursorError(nil, code, message) }
