package tenant

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"iter"

	"paddock/internal/base/call"
	"paddock/internal/base/hrana"
	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/pages"
)

var (
	errNoReader   = errors.New("nobody reads the cursor any more")
	errUnmigrated = errors.New("the tenant must take its migrations first")
)

func (a *attempt) pipeline(ctx context.Context, body, room []byte, flush func([]byte, lease.TXID) error) (call.Answer, error) {
	a.sql = engine.Request{
		Body: body, Cursor: a.Op == call.Cursor, ReadOnly: a.Grant.ReadOnly,
		Deadline: a.deadline, Log: a.log(), Flush: flush,
	}
	if a.Key.Class != receipt.None {
		a.sql.Key = a.Key.ID[:]
	}
	stall := &stallContext{caller: ctx, request: a}
	defer stall.end()
	answer, txid, err := a.d.sql.Serve(pages.WithWait(stall, stall.waiting), &a.sql, room)
	if err != nil {
		err = cmp.Or(context.Cause(stall), err)
	} else {
		err = a.mayShow()
	}
	return call.Answer{TXID: txid, Route: a.t.tenure.Route(), Body: answer}, err
}

// cursor runs the request as a coroutine, so that it can return at the first chunk of a long answer.
func (a *attempt) cursor(ctx context.Context) (call.Answer, error) {
	var last call.Answer
	var err error
	body := bytes.Clone(a.Body)
	next, stop := iter.Pull2(func(yield func([]byte, lease.TXID) bool) {
		last, err = a.pipeline(ctx, body, nil, func(chunk []byte, txid lease.TXID) error {
			if err := a.mayShow(); err != nil {
				return err
			}
			if !yield(chunk, txid) {
				return errNoReader
			}
			return nil
		})
	})
	first, txid, streams := next()
	if !streams {
		return last, err
	}
	return call.Answer{TXID: txid, Route: a.t.tenure.Route(), Body: first, Rest: func(w io.Writer) error {
		defer stop()
		for chunk, _, more := next(); more; chunk, _, more = next() {
			if _, err := w.Write(chunk); err != nil {
				return err
			}
		}
		if err != nil {
			r := classify(err)
			last.Body = hrana.CursorError(nil, string(r.Code), r.Error())
		}
		_, err := w.Write(last.Body)
		return err
	}}, nil
}

// Recall implements [engine.Log]. A repeated answer is labelled with the latest txid, since a
// client must never see that go down.
func (a *attempt) Recall(ctx context.Context) (answer []byte, txid lease.TXID, found bool, err error) {
	r, found, err := a.d.book.Find(ctx, a.Key, a.d.now())
	if !found {
		if err == nil && a.Op.SQL() && a.t.migrated.Load() == nil {
			err = errUnmigrated // it has waited for its turn behind a restore, and will be sent again
		}
		return nil, 0, false, err
	}
	a.t.host.metrics.repeats.Inc()
	answer, err = r.Answer(a.hash)
	return answer, a.t.tenure.Last(), err == nil, err
}

// Commit implements [engine.Log].
func (a *attempt) Commit(ctx context.Context, w *pages.Writer, answer []byte) (lease.TXID, error) {
	txid, err := a.t.commit(ctx, a.d, w, a, answer)
	a.doubt = a.doubt || err == nil
	return txid, err
}

// Await implements [engine.Log].
func (a *attempt) Await(ctx context.Context, txid lease.TXID) error {
	return a.await(ctx, txid, false)
}

// Confirm implements [engine.Log].
func (a *attempt) Confirm(ctx context.Context, txid lease.TXID) error {
	return a.await(ctx, txid, true)
}

func (a *attempt) await(ctx context.Context, txid lease.TXID, confirm bool) error {
	ctx, cancel := context.WithTimeout(ctx, a.patience())
	defer cancel()
	return a.t.tenure.Await(ctx, txid, confirm)
}

func (a *attempt) log() engine.Log {
	if a.Op.Pipeline() {
		return pipelineLog{a}
	}
	return a
}

// A pipelineLog leaves the waiting to [attempt.serve], which holds every pipeline's answer.
type pipelineLog struct{ *attempt }

func (l pipelineLog) Await(context.Context, lease.TXID) error {
	l.recorded = true
	return nil
}

func (pipelineLog) Confirm(context.Context, lease.TXID) error { return nil }
