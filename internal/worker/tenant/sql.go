package tenant

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
	"paddock/internal/base/txn"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/tenant/lifecycle"
)

var (
	errNoReader   = errors.New("nobody reads the cursor any more")
	errUnmigrated = errors.New("the tenant must take its migrations first")
)

func (a *attempt) pipeline(ctx context.Context, body, room []byte, flush func([]byte, engine.Basis) error) (outcome, error) {
	a.sql = engine.Request{
		Body: body, Cursor: a.Op == call.Cursor, ReadOnly: a.Grant.ReadOnly, Migrated: a.settings.Migration.Level > 0,
		Operator: a.Grant.Source.Kind == call.AdminToken, Rebuilds: a.Grant.Rebuilds, Noted: a.settings.Notes.Binding(!a.Grant.Admin),
		Rights: a.Grant.Rights, Subject: a.Grant.Subject, Clients: a.host.cfg.Clients,
		Deadline: a.deadline, Client: a.Client, Log: a, Lister: a, Horizon: a.t.tenure, Flush: flush, Borrower: a.borrower().Node,
		// A key that stands for a whole transaction would keep a conflict as its answer for good.
		Concurrent: a.concurrentUnder(a.host.cfg.Cluster.Concurrent()) && !a.SQL.KeyedTransaction, KeyedTransaction: a.SQL.KeyedTransaction,
	}
	a.sql.MayBeConcurrent = a.concurrentUnder(true) && !a.SQL.KeyedTransaction
	if a.MemoryHolder != nil && flush == nil {
		a.MemoryHolder.Keep(nil) // an earlier attempt's, which this one might otherwise wait for
		a.sql.Keep = a.MemoryHolder
	}
	if a.Key.Class != receipt.None {
		a.sql.Key = a.Key.ID[:]
	}
	stall := &stallContext{caller: ctx, request: a}
	defer stall.end()
	answer, basis, err := a.d.sql.Serve(stall, &a.sql, room)
	a.t.saver.changed(0) // its usage
	if err != nil {
		stall.sitOut()
		return outcome{}, cmp.Or(context.Cause(stall), err)
	}
	if committed := a.t.committed.get(); !basis.Vouched && committed != 0 && basis.TXID > committed {
		a.d.sql.WantEarlier()
	}
	out := a.outcomeOf(answer, basis)
	if a.offer.Node != "" {
		a.answerOffer(&out)
	}
	return out, nil
}

// concurrentUnder goes by the tenant's own setting, or else its group's, or else the given one.
func (a *attempt) concurrentUnder(otherwise bool) bool {
	return a.settings.Limits.ConcurrentUnder(a.t.defaults().Or(api.Limits{Concurrent: otherwise}))
}

func (a *attempt) rollBack(ctx context.Context) (call.Answer, error) {
	ctx, cancel := context.WithDeadline(ctx, a.deadline)
	defer cancel()
	return call.Answer{Route: a.t.tenure.Route()}, a.d.sql.RollBack(ctx, a.Body)
}

// A coroutine runs a cursor, one part of its answer at a time.
type coroutine struct {
	pull  func() (outcome, error, bool)
	stop  func()
	ended bool // the last part has been taken
}

func (c *coroutine) next() (outcome, error) {
	part, err, _ := c.pull()
	return part, err
}

// cursor returns at the first part of a long answer.
func (a *attempt) cursor(ctx context.Context) (outcome, error) {
	body, c := bytes.Clone(a.Body), new(coroutine)
	c.pull, c.stop = iter.Pull2(func(yield func(outcome, error) bool) {
		// Once a part has left, the client's going ends only the query. A cancel would take its transaction too.
		running, cancel := context.WithCancel(context.WithoutCancel(ctx))
		defer cancel()
		detach := context.AfterFunc(ctx, cancel)
		defer detach()
		unread := errNoReader
		last, err := a.pipeline(running, body, nil, func(chunk []byte, basis engine.Basis) error {
			detach()
			a.sql.Reader = ctx
			if !yield(a.outcomeOf(chunk, basis), nil) {
				return unread
			}
			unread = engine.ErrReaderLeft // the first part has left
			return nil
		})
		c.ended = true
		yield(last, err)
	})
	first, err := c.next()
	if c.ended {
		c.stop()
	} else {
		first.rest = c
	}
	return first, err
}

// Recall implements [engine.Log]. The txid is that of the receipt's record, unless SQL left it and changed no page.
func (a *attempt) Recall(ctx context.Context) (answer []byte, txid lease.TXID, found bool, err error) {
	r, found, err := a.d.book.Find(ctx, a.Key, a.d.state.Now())
	if !found {
		if err == nil && a.Op.SQL() && a.t.migrated.Load() == nil {
			err = errUnmigrated // it has waited for its turn behind a restore, and will be sent again
		}
		return nil, 0, false, err
	}
	a.t.host.metrics.repeats.Inc()
	answer, err = r.Answer(a.hash)
	a.d.appending.Lock() // the book has a record just before the pages do, and the client's next read must see it
	defer a.d.appending.Unlock()
	return answer, r.Shown(cmp.Or(r.TXID, a.d.db.TXID())), err == nil, err
}

// ClearNotes implements [engine.Log].
func (a *attempt) ClearNotes(ctx context.Context, of txn.Switch) (lease.TXID, error) {
	if notes := a.settings.Notes; notes.Without(of) == notes {
		return 0, nil
	}
	ctx, cancel := context.WithDeadline(ctx, a.deadline)
	defer cancel()
	err := a.t.do(ctx, lifecycle.Append, func() error {
		if err := a.recheck(); err != nil {
			return err
		}
		return a.d.appendSettings(receipt.Receipt{}, func(s *Settings) { s.Notes = s.Notes.Without(of) })
	})
	return a.d.db.TXID(), err
}

// Commit implements [engine.Log].
func (a *attempt) Commit(ctx context.Context, w *pages.Writer, answer []byte, pagesAt lease.TXID) (txid lease.TXID, err error) {
	if a.Report != nil && w.Large() {
		defer a.keepBusy()()
	}
	if a.auditsSchema() {
		txid, err = a.commitAudited(ctx, w, answer, pagesAt)
	} else {
		txid, err = a.d.commit(ctx, w, a, answer, pagesAt)
	}
	a.doubt = a.doubt || err == nil
	return txid, err
}
