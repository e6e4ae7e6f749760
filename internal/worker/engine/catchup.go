package engine

import (
	"cmp"
	"errors"

	"paddock/internal/base/fault"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/sqlite"
)

var (
	errConflict = &sqlcall.Error{Code: "SQLITE_BUSY", Extended: "SQLITE_BUSY_SNAPSHOT",
		Message: "SQLITE_BUSY: database is locked: this concurrent transaction conflicts with one that committed first. " +
			"Nothing of it was applied. Send ROLLBACK, then run it again"}
	rollback = sqlcall.Step{SQL: sqlcall.SQL{Text: []byte("ROLLBACK"), HasText: true}}
)

// mustCatchUp says whether the transaction leaves its snapshot for a statement of this kind.
func (x *executor) mustCatchUp(kind sqltext.Kind) bool {
	t := &x.tx
	if t.transcript == nil || x.turn != writing {
		return false
	}
	return kind.Writes() || x.plan.hot && t.concurrent() || x.state.TriedToWrite() && kind != sqltext.Rollback && (kind == sqltext.Commit || t.transcript.full(x.limits))
}

// catchUp makes the transaction an ordinary one on the latest pages, by running it again there. That is
// serializable: it holds the turn from here to its end, and its client has seen just what it would have
// seen had it held the turn all along.
//
// If the client has seen something else, a concurrent transaction is rolled back. A deferred one goes back
// to its snapshot, where it can only read, as in SQLite.
func (x *executor) catchUp() (err error) {
	t := x.tx.transcript
	x.tx.keepsTurn = x.tx.concurrent()
	if !x.behind() {
		x.tx.makeOrdinary(x.db)
		return nil
	}
	x.look()
	old, concurrent, told := x.snapshot, x.tx.concurrent(), x.vars
	defer func() {
		if err != nil {
			x.vars = told // and not that of the statement at which running it again stopped
		}
	}()
	defer x.tx.makeOrdinary(x.db) // not before the rowids that it reserved are written
	x.meter.timeUpAt += t.spent
	if err := x.rewind(); err != nil {
		return err
	}
	x.snapshot = nil
	if concurrent {
		x.tx.order = &sqlite.Order{Fresh: t.fresh}
	}
	culprit, err := x.rerun(t)
	if x.tx.disorder == 0 {
		x.tx.order = nil
	}
	if culprit == 0 && err == nil {
		old.Release()
		return nil
	}
	if err == nil {
		err = x.rewind()
	}
	x.snapshot, x.pagesAt = old, old.TXID()
	switch {
	case err != nil:
		return err
	case concurrent:
		x.db.hotspots.blame(culprit)
		return errConflict
	}
	culprit, err = x.rerun(t)
	if x.attachment == current { // it had read nothing when it was bound, but these pages are only the transaction's
		x.attachment = pinned
	}
	if culprit != 0 {
		err = errors.Join(errBehind, x.rewind())
	}
	return err
}

// rewind rolls back the transaction in SQLite, and detaches the connection.
func (x *executor) rewind() error {
	if x.conn.InTransaction() {
		if _, err := x.conn.Execute(&rollback, noRows{}); err != nil {
			x.conn.Break()
			return err
		}
	}
	x.conn.Detach(sqlite.Version{})
	x.attachment = detached
	return nil
}

// rerun runs a transcript on the session's pages. Unless its client would have seen the same, it returns the shape
// of the statement that is to blame. After an error the connection is broken.
func (x *executor) rerun(t *transcript) (culprit uint64, err error) {
	x.vars = t.session
	if err = x.bind(); err == nil {
		_, err = x.conn.Execute(&t.begin, noRows{})
	}
	if err != nil {
		x.conn.Break()
		return 0, err
	}
	// A subquery inside a write may decide otherwise now, as it would have had the transaction come later.
	// But not if rowids are out of order: the highest would then be another's, where SQLite's is one's own.
	decidedOtherwise := false
	for _, e := range t.entries {
		if e.cutOff.why != nil && e.cutOff.rows == 0 {
			continue // its client has seen nothing of it
		}
		again := &take{entry: e, again: true, rows: noRows{}}
		seen, wrote, _, err := x.play(again)
		if _, own := errors.AsType[*sqlcall.Error](err); err != nil && !own || x.conn.Broken() {
			x.conn.Break()
			return 0, cmp.Or(err, error(errConflict))
		}
		if x.tx.disorder == 0 && x.tx.order != nil && x.tx.order.Lost {
			x.tx.disorder = sqltext.Shape(e.step.SQL.Text)
		}
		decidedOtherwise = decidedOtherwise || wrote != e.wrote
		switch {
		case x.orderMattered():
			return x.tx.disorder, nil
		case seen != e.seen && !fault.Off(fault.Conflicts), !x.conn.InTransaction():
			return sqltext.Shape(e.step.SQL.Text), nil
		case decidedOtherwise && x.tx.disorder != 0:
			return x.tx.disorder, nil
		}
	}
	return 0, nil
}

// orderMattered says whether rowids are out of order, and the last statement may have been able to tell.
func (x *executor) orderMattered() bool {
	return x.tx.disorder != 0 && (x.tx.order.Mattered || x.conn.Selected().Opaque)
}

// checkOrder comes after a statement of a transaction that has caught up, whether or not that failed. Its rows
// haven't left, since none do in the write turn. With rowids out of order, any write with a subquery is a conflict
// too, as there is no first run to compare it with.
func (x *executor) checkOrder(kind sqltext.Kind) error {
	if x.tx.disorder == 0 || !x.open() || x.conn.Broken() {
		return nil
	}
	if !x.orderMattered() && (!kind.Writes() || !x.conn.Selected().Any) {
		return nil
	}
	x.db.hotspots.blame(x.tx.disorder)
	x.look()
	return cmp.Or(x.rewind(), error(errConflict))
}

// record runs a statement, and adds it to the transaction's transcript.
func (x *executor) record(step *sqlcall.Step, rows sqlite.Rows) (effect sqlcall.Effect, err error) {
	t, start := x.tx.transcript, x.req.task.Ran()
	first := &take{entry: t.add(step, x.engine.cfg.Clock.Now()), rows: rows, fresh: t.fresh}
	first.spares = x.vars.SparesChildren
	first.entry.seen, first.entry.wrote, effect, err = x.play(first)
	first.noteCutOff(err)
	t.bytes, t.spent = t.bytes+8*first.newRows, t.spent+x.req.task.Ran()-start
	return effect, err
}

func (x *executor) play(t *take) (seen, wrote digest, effect sqlcall.Effect, err error) {
	defer x.chance.endStatement()
	x.chance.take, x.vars.SparesChildren = t, t.spares
	effect, err = x.conn.Execute(&t.step, t)
	x.chance.take = nil
	seen, wrote = t.finish(effect, err, x.conn.Selected().Any)
	return seen, wrote, effect, err
}
