package engine

import (
	"errors"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/hrana"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/stock"
)

// An output makes a request's answer, within the limits on its size and memory. It sends a long cursor's in parts.
type output struct {
	x         *executor
	checkout  *checkout
	admission *admission
	stock     *stock.Guard
	call      *sqlcall.Call

	answer   hrana.Answer
	outcomes []sqlcall.Outcome // of the present batch's steps so far
	failure  error             // the last in the answer
	fullAt   int64             // the answer's size when it first passed the limit

	forecast    forecast
	largeChunks bool // its cursor has the memory for those
}

// Begin starts a step's result.
func (o *output) Begin(columns sqlcall.Columns) { o.answer.BeginStep(columns) }

// Row adds a row to that.
func (o *output) Row(values []sqlcall.Value) error {
	if err := o.stock.CheckRow(values); err != nil {
		return err
	}
	more, err := sqlcall.RowBytes(values)
	if err != nil && o.call.TakesRawText {
		values = sqlcall.WithRawText(values)
		more, err = sqlcall.RowBytes(values)
	}
	if err != nil {
		return err
	}
	limits := o.x.limits
	if int64(more) <= limits.ResultBytes && int64(o.answer.Len()+more+hrana.RowMarkup(values)) > limits.ResultBytes && o.answer.Len() > 0 && o.streams() {
		if err := o.flush(); err != nil {
			return err
		}
	}
	if int64(o.answer.Len()+more) > limits.ResultBytes {
		return limits.ResultError()
	}
	if err := o.x.meter.claimAnswer(o.answer.Len() + more); err != nil {
		return err
	}
	o.answer.Row(values, more)
	o.x.req.tab.rowsRead++
	switch size := int64(o.answer.Len()); {
	case size > limits.ResultBytes:
		return limits.ResultError()
	case size >= min(o.chunkBytes(), limits.ResultBytes/2) && o.streams():
		return o.flush()
	}
	return nil
}

// ownFailure returns err if it is one that belongs in the answer.
func (o *output) ownFailure(err error) *sqlcall.Error {
	if err == nil || o.x.req.tape.spoil() {
		return nil
	}
	own, ok := errors.AsType[*sqlcall.Error](err)
	if ok {
		o.failure = own
		o.x.engine.metrics.errors.WithLabelValues(own.Code).Inc()
	}
	return own
}

// beforeStep sends a cursor's lines if steps without rows have come to fill them.
func (o *output) beforeStep() error {
	if x := o.x; int64(o.answer.Len()) < x.limits.ResultBytes/2 || x.state.Lost() || x.gone || !o.streams() {
		return nil
	}
	if err := o.flush(); o.ownFailure(err) == nil {
		return err
	}
	return nil // a cancel, which the step hears of
}

// maxErrorBytes is how far an answer may pass result_bytes with the errors of the statements that are left.
const maxErrorBytes = 8 << 20

// check comes after each request and each step. They all need a result, even once the answer is full.
func (o *output) check() error {
	// The last one's columns may have taken it to twice the limit.
	if size, limit := int64(o.answer.Len()), o.x.limits.ResultBytes; o.fullAt == 0 && size > limit {
		o.fullAt = size
	} else if o.fullAt > 0 && size > o.fullAt+maxErrorBytes {
		return call.Refuse(api.TooLarge, "the request has too many statements for their results to fit in the limit result_bytes = %d; "+
			"send it in parts", limit)
	}
	if err := o.x.meter.claimAnswer(o.answer.Len()); o.ownFailure(err) == nil {
		return err
	}
	return nil // a cancel, which the next statement hears of
}

// keptBytes returns how much of the answer a stream would keep for a resend.
func (o *output) keptBytes() int {
	if o.x.meter.flushed {
		return 0
	}
	return min(o.answer.Len(), maxReplayBytes)
}

// CursorFailure returns the end of a cursor whose next chunk can't leave.
func CursorFailure(code, message string) []byte { return hrana.CursorError(nil, code, message) }
