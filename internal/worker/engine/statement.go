package engine

import (
	"paddock/internal/base/hrana"
	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/alter"
	"paddock/internal/worker/engine/sqlite"
)

var (
	errReadOnlyToken       = sqlite.NewError("SQLITE_READONLY", "the token is read-only")
	errReadOnlyTransaction = sqlite.NewError("SQLITE_READONLY", "the transaction is read-only")
	errBehind              = &hrana.Error{Code: "SQLITE_BUSY", Extended: "SQLITE_BUSY_SNAPSHOT",
		Message: "database is locked: another transaction has written since this one began to read. " +
			"Roll back and run it again, best with BEGIN IMMEDIATE"}
)

// statement runs one statement.
func (r *run) statement(step *hrana.Step, rows sqlite.Rows) (effect hrana.Effect, err error) {
	kind, was := sqltext.Classify(step.SQL.Text), r.inTransaction()
	if r.lost && kind == sqltext.Rollback {
		r.lost = false
		if r.tempLost {
			r.loseStream()
		}
		rows.Begin(hrana.NoColumns)
		return effect, nil
	}
	if err := r.unusable(step.SQL); err != nil {
		return effect, err
	}
	r.exposed = r.exposed || kind.Writes() && !was
	r.defines = r.defines || kind == sqltext.Define
	if err = r.attach(); err == nil {
		err = r.permits(kind)
	}
	if err == nil {
		effect, err = r.execute(kind, step, rows)
	}
	r.afterCall(was, err != nil && kind != sqltext.Rollback)
	switch {
	case r.lost || !r.inTransaction():
	case !was:
		r.tx.readOnly = kind == sqltext.BeginReadOnly
	case kind.Writes() && !r.tx.readOnly:
		r.tx.triedToWrite = true
	}
	return effect, err
}

func (r *run) execute(kind sqltext.Kind, step *hrana.Step, rows sqlite.Rows) (hrana.Effect, error) {
	if kind == sqltext.Define {
		if change, ok := alter.Parse(step.SQL.Text); ok {
			rows.Begin(hrana.NoColumns)
			return hrana.Effect{}, r.conn.AlterColumn(change)
		}
	}
	return r.conn.Execute(step, rows)
}

func (r *run) permits(kind sqltext.Kind) error {
	switch {
	case !kind.Writes() && kind != sqltext.BeginWrite:
		return nil
	case r.req.ReadOnly:
		return errReadOnlyToken
	case r.tx.readOnly:
		return errReadOnlyTransaction
	case r.snapshot != nil:
		return errBehind
	}
	return nil
}

// afterCall notices what a call into SQLite did to the connection and its transaction. If SQLite
// rolled back by itself, the client's next statements must not commit one by one.
func (r *run) afterCall(wasInTransaction, failed bool) {
	if r.conn != nil && r.conn.Broken() {
		r.tempLost = r.conn.Private()
		r.closeConn()
	}
	if wasInTransaction && !r.inTransaction() {
		r.lost, r.tx = failed, transaction{}
	}
	if r.tempLost && !r.lost {
		r.loseStream()
	}
}
