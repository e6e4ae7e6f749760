package engine

import (
	"cmp"
	"errors"

	"paddock/internal/base/hrana"
	"paddock/internal/base/sqltext"
	"paddock/internal/base/stock"
	"paddock/internal/base/txn"
	"paddock/internal/worker/engine/alter"
	"paddock/internal/worker/engine/sqlite"
	"paddock/internal/worker/pages"
)

var (
	errReadOnlyToken       = sqlite.NewError("SQLITE_READONLY", "the token is read-only")
	errReadOnlyTransaction = sqlite.NewError("SQLITE_READONLY", "the transaction is read-only")
	errBehind              = &hrana.Error{Code: "SQLITE_BUSY", Extended: "SQLITE_BUSY_SNAPSHOT",
		Message: "SQLITE_BUSY: database is locked: another transaction has written since this one began to read. " +
			"Roll back and run it again, best with BEGIN IMMEDIATE"}
)

// statement runs one statement.
func (r *run) statement(step *hrana.Step, rows sqlite.Rows) (effect hrana.Effect, err error) {
	r.heedCancel()
	kind, session := sqltext.Classify(step.SQL.Text), r.session
	r.heedFailedScript(kind)
	concurrent := r.req.beginsConcurrent(kind, step.SQL.Text)
	if concurrent || kind == sqltext.BeginWrite && r.tx.concurrent() {
		step = asDeferred(step)
		kind = sqltext.Classify(step.SQL.Text)
	}
	if kind != sqltext.Begin && kind != sqltext.BeginWrite {
		r.look()
	}
	if r.state.Admit(kind) == txn.Acknowledge {
		r.endTransaction()
		rows.Begin(hrana.NoColumns)
		return effect, nil
	}
	if err := r.unusable(step.SQL); err != nil {
		r.settle(kind, nil, err)
		return effect, err
	}
	opens := txn.Opens(kind) && !r.plan.Autocommit()
	if err := r.guard.Check(stock.Statement{SQL: step.SQL.Text, Positional: len(step.Args), Opens: opens}); err != nil {
		return effect, err
	}
	if err := r.refuseSetup(kind, step.SQL.Text); err != nil {
		return effect, err
	}
	r.exposed = r.exposed || kind.Writes() && !r.state.Inside()
	if err := r.followDump(kind, step.SQL.Text); err != nil {
		return effect, err
	}
	r.defines = r.defines || kind == sqltext.Define
	if kind.Writes() || kind == sqltext.Commit || kind == sqltext.Rollback {
		r.noteHabit(kind.Writes())
	}
	r.current, r.sighted = step.SQL.Text, false
	if err = r.prepareFor(kind); err == nil {
		effect, err = r.execute(kind, step, rows)
		err = r.explainCascade(err)
		if err == nil && kind == sqltext.Pragma {
			err = r.judgePragma(step.SQL.Text, session)
		}
		if err == nil && kind == sqltext.Define {
			r.session.Unknown.Changes = false
		}
		r.req.tab.rowsWritten += effect.Affected
		if errors.Is(err, pages.ErrTooLarge) {
			err = sqlite.Imposed("TRANSACTION_TOO_LARGE", err.Error())
		}
	}
	r.timeStatement()
	if _, own := errors.AsType[*hrana.Error](err); err == nil || own {
		err = cmp.Or(r.checkOrder(kind), err)
	}
	if err != nil {
		r.look()
	}
	if r.settle(kind, step.SQL.Text, err) == txn.Begins {
		r.begin(kind, concurrent, step.SQL.Text, session)
	}
	return effect, err
}

func asDeferred(begin *hrana.Step) *hrana.Step {
	deferred := *begin
	deferred.SQL.Text = sqltext.AsDeferred(begin.SQL.Text)
	return &deferred
}

// prepareFor puts the connection on the pages for a statement, and says why it may not run, if so.
func (r *run) prepareFor(kind sqltext.Kind) error {
	if err := r.attach(); err != nil {
		return err
	}
	if r.mustCatchUp(kind) {
		if err := r.catchUp(); err != nil {
			return err
		}
	}
	if r.state.MayCommit(kind) {
		if err := r.shutOutCancel(); err != nil {
			return err
		}
	}
	return r.permits(kind)
}

func (r *run) execute(kind sqltext.Kind, step *hrana.Step, rows sqlite.Rows) (_ hrana.Effect, err error) {
	defer r.chance.endStatement()
	r.session.SparesChildren = r.sparing || r.tx.spares || r.rebuilding() || r.noted(txn.KeysOff)
	if refusal := r.guard.CascadeError(kind); refusal != nil && !r.session.SparesChildren {
		r.session.SparesChildren = true
		defer func() {
			if errors.Is(err, sqlite.ErrKeyAction) {
				err = refusal
			}
		}()
	}
	if kind == sqltext.Define {
		if restores, err := r.restoresSchema(step.SQL.Text); err != nil {
			return hrana.Effect{}, err
		} else if restores {
			defer r.conn.AllowQuoted(sqlite.TextInDefinitions)()
		} else if r.dump != noDump && !r.migrating {
			if r.early == nil {
				r.early = map[string]bool{}
			}
			defer r.conn.JudgeLater(r.early)()
		}
		// A migration is judged as a whole.
		return r.conn.KeepingNames(step.SQL.Text, r.migrating, func() (hrana.Effect, error) { return r.dispatch(kind, step, rows) })
	}
	return r.dispatch(kind, step, rows)
}

func (r *run) dispatch(kind sqltext.Kind, step *hrana.Step, rows sqlite.Rows) (hrana.Effect, error) {
	if kind == sqltext.Define {
		switch first, _ := sqltext.Cut(step.SQL.Text); {
		case sqltext.Starts(first, "vacuum"):
			r.db.rowIDs.spoil()
		case alter.IsDrop(first):
			return r.conn.DropTable(step, rows, r.migrating || r.rebuilding())
		}
		if change, ok := alter.Parse(step.SQL.Text); ok {
			rows.Begin(hrana.NoColumns)
			return hrana.Effect{}, r.conn.AlterColumn(change)
		}
	}
	if r.tx.transcript != nil && kind != sqltext.Commit && kind != sqltext.Rollback {
		return r.record(step, rows)
	}
	return r.conn.Execute(step, rows)
}

func (r *run) permits(kind sqltext.Kind) error {
	switch {
	case kind == sqltext.Commit && r.tx.concurrent() && r.conn.Writing():
		return errBehind // the plan gives a COMMIT the turn, and so a chance to catch up
	case !kind.Writes() && kind != sqltext.BeginWrite:
		return nil
	case r.req.ReadOnly:
		return errReadOnlyToken
	case r.state.ReadOnly():
		return errReadOnlyTransaction
	case r.tx.concurrent() && changesRows(kind):
		return nil
	case r.snapshot != nil:
		return errBehind
	}
	return nil
}

func changesRows(kind sqltext.Kind) bool { return kind == sqltext.Insert || kind == sqltext.Modify }
