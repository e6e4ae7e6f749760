package engine

import (
	"cmp"
	"errors"

	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/concurrent"
	"paddock/internal/worker/engine/sqlite"
)

var rollback = sqlcall.Step{SQL: sqlcall.SQL{Text: []byte("ROLLBACK"), HasText: true}}

// mustCatchUp says whether the transaction leaves its snapshot for a statement of this kind.
func (x *executor) mustCatchUp(kind sqltext.Kind) bool {
	t := &x.tx
	if t.transcript == nil || x.turn != writing {
		return false
	}
	return kind.Writes() || x.plan.hot && t.concurrent() || x.state.TriedToWrite() && kind != sqltext.Rollback && (kind == sqltext.Commit || t.transcript.Full(x.limits.SQLTime))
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
	x.req.tape.spoil()
	old, drafted, told := x.snapshot, x.tx.concurrent(), x.vars
	defer func() {
		if err != nil {
			x.vars = told // and not that of the statement at which running it again stopped
		}
	}()
	defer x.tx.makeOrdinary(x.db) // not before the rowids that it reserved are written
	x.meter.timeUpAt += t.Spent()
	if err := x.rewind(); err != nil {
		return err
	}
	x.snapshot = nil
	if drafted {
		x.tx.order.Begin(t)
	}
	culprit, err := x.rerun(t)
	x.tx.order.End()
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
	case drafted:
		x.db.hotspots.Blame(culprit)
		return concurrent.ErrConflict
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
		if _, err := x.conn.Execute(&rollback, sqlite.NoRows{}); err != nil {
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
func (x *executor) rerun(t *concurrent.Transcript) (culprit uint64, err error) {
	x.vars = t.Session()
	if err = x.bind(); err == nil {
		culprit, err = t.Replay(x.runner())
	}
	if err != nil {
		x.conn.Break()
	}
	return culprit, err
}

func (x *executor) runner() concurrent.Runner {
	return concurrent.Runner{Conn: x.conn, Session: &x.vars, Chance: &x.chance}
}

// checkOrder comes after a statement of a transaction that has caught up, whether or not that failed. Its rows
// haven't left, since none do in the write turn. With rowids out of order, any write with a subquery is a conflict
// too, as there is no first run to compare it with.
func (x *executor) checkOrder(kind sqltext.Kind) error {
	if x.tx.order.Disorder == 0 || !x.open() || x.conn.Broken() {
		return nil
	}
	if !x.tx.order.Mattered(x.conn) && (!kind.Writes() || !x.conn.Selected().Any) {
		return nil
	}
	x.db.hotspots.Blame(x.tx.order.Disorder)
	x.look()
	return cmp.Or(x.rewind(), error(concurrent.ErrConflict))
}

// record runs a statement, and adds it to the transaction's transcript.
func (x *executor) record(step *sqlcall.Step, rows sqlite.Rows) (sqlcall.Effect, error) {
	t, start := x.tx.transcript, x.req.task.Ran()
	effect, err := t.Record(x.runner(), step, rows)
	t.Spend(x.req.task.Ran() - start)
	return effect, err
}
