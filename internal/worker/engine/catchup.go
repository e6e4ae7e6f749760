package engine

import (
	"cmp"
	"errors"

	"paddock/internal/base/fault"
	"paddock/internal/base/hrana"
	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/sqlite"
)

var (
	errConflict = &hrana.Error{Code: "SQLITE_BUSY", Extended: "SQLITE_BUSY_SNAPSHOT",
		Message: "SQLITE_BUSY: database is locked: this concurrent transaction conflicts with one that committed first. " +
			"Nothing of it was applied. Send ROLLBACK, then run it again"}
	rollback = hrana.Step{SQL: hrana.SQL{Text: []byte("ROLLBACK"), HasText: true}}
)

// mustCatchUp says whether the transaction leaves its snapshot for a statement of this kind.
func (r *run) mustCatchUp(kind sqltext.Kind) bool {
	t := &r.tx
	if t.transcript == nil || r.turn != writing {
		return false
	}
	return kind.Writes() || r.plan.hot && t.concurrent() || r.state.TriedToWrite() && kind != sqltext.Rollback && (kind == sqltext.Commit || t.transcript.full(r.limits))
}

// catchUp makes the transaction an ordinary one on the latest pages, by running it again there. That is
// serializable: it holds the turn from here to its end, and its client has seen just what it would have
// seen had it held the turn all along.
//
// If the client has seen something else, a concurrent transaction is rolled back. A deferred one goes back
// to its snapshot, where it can only read, as in SQLite.
func (r *run) catchUp() (err error) {
	t := r.tx.transcript
	r.tx.keepsTurn = r.tx.concurrent()
	if !r.behind() {
		r.tx.makeOrdinary(r.db)
		return nil
	}
	r.look()
	old, concurrent, told := r.snapshot, r.tx.concurrent(), r.session
	defer func() {
		if err != nil {
			r.session = told // and not that of the statement at which running it again stopped
		}
	}()
	defer r.tx.makeOrdinary(r.db) // not before the rowids that it reserved are written
	r.timeUpAt += t.spent
	if err := r.rewind(); err != nil {
		return err
	}
	r.snapshot = nil
	if concurrent {
		r.tx.order = &sqlite.Order{Fresh: t.fresh}
	}
	culprit, err := r.rerun(t)
	if r.tx.disorder == 0 {
		r.tx.order, r.chance.order = nil, nil
	}
	if culprit == 0 && err == nil {
		old.Release()
		return nil
	}
	if err == nil {
		err = r.rewind()
	}
	r.snapshot, r.pagesAt = old, old.TXID()
	switch {
	case err != nil:
		return err
	case concurrent:
		r.db.hotspots.blame(culprit)
		return errConflict
	}
	culprit, err = r.rerun(t)
	if r.attachment == current { // it had read nothing when it was bound, but these pages are only the transaction's
		r.attachment = pinned
	}
	if culprit != 0 {
		err = errors.Join(errBehind, r.rewind())
	}
	return err
}

// rewind rolls back the transaction in SQLite, and detaches the connection.
func (r *run) rewind() error {
	if r.conn.InTransaction() {
		if _, err := r.conn.Execute(&rollback, noRows{}); err != nil {
			r.conn.Break()
			return err
		}
	}
	r.conn.Detach(sqlite.Version{})
	r.attachment = detached
	return nil
}

// rerun runs a transcript on the run's pages. Unless its client would have seen the same, it returns the shape
// of the statement that is to blame. After an error the connection is broken.
func (r *run) rerun(t *transcript) (culprit uint64, err error) {
	r.session = t.session
	if err = r.bind(); err == nil {
		_, err = r.conn.Execute(&t.begin, noRows{})
	}
	if err != nil {
		r.conn.Break()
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
		seen, wrote, _, err := r.play(again)
		if _, own := errors.AsType[*hrana.Error](err); err != nil && !own || r.conn.Broken() {
			r.conn.Break()
			return 0, cmp.Or(err, error(errConflict))
		}
		if r.tx.disorder == 0 && r.tx.order != nil && r.tx.order.Lost {
			r.tx.disorder = sqltext.Shape(e.step.SQL.Text)
		}
		decidedOtherwise = decidedOtherwise || wrote != e.wrote
		switch {
		case r.orderMattered():
			return r.tx.disorder, nil
		case seen != e.seen && !fault.Off(fault.Conflicts), !r.conn.InTransaction():
			return sqltext.Shape(e.step.SQL.Text), nil
		case decidedOtherwise && r.tx.disorder != 0:
			return r.tx.disorder, nil
		}
	}
	return 0, nil
}

// orderMattered says whether rowids are out of order, and the last statement may have been able to tell.
func (r *run) orderMattered() bool {
	return r.tx.disorder != 0 && (r.tx.order.Mattered || r.conn.Selected().Opaque)
}

// checkOrder comes after a statement of a transaction that has caught up, whether or not that failed. Its rows
// haven't left, since none do in the write turn. With rowids out of order, any write with a subquery is a conflict
// too, as there is no first run to compare it with.
func (r *run) checkOrder(kind sqltext.Kind) error {
	if r.tx.disorder == 0 || !r.open() || r.conn.Broken() {
		return nil
	}
	if !r.orderMattered() && (!kind.Writes() || !r.conn.Selected().Any) {
		return nil
	}
	r.db.hotspots.blame(r.tx.disorder)
	r.look()
	return cmp.Or(r.rewind(), error(errConflict))
}

// record runs a statement, and adds it to the transaction's transcript.
func (r *run) record(step *hrana.Step, rows sqlite.Rows) (effect hrana.Effect, err error) {
	t, start := r.tx.transcript, r.req.task.Ran()
	first := &take{entry: t.add(step, r.engine.cfg.Clock.Now()), rows: rows, fresh: t.fresh}
	first.spares = r.session.SparesChildren
	first.entry.seen, first.entry.wrote, effect, err = r.play(first)
	first.noteCutOff(err)
	t.bytes, t.spent = t.bytes+8*first.newRows, t.spent+r.req.task.Ran()-start
	return effect, err
}

func (r *run) play(t *take) (seen, wrote digest, effect hrana.Effect, err error) {
	defer r.chance.endStatement()
	r.chance.take, r.session.SparesChildren = t, t.spares
	effect, err = r.conn.Execute(&t.step, t)
	r.chance.take = nil
	seen, wrote = t.finish(effect, err, r.conn.Selected().Any)
	return seen, wrote, effect, err
}
