package engine

import (
	"cmp"
	"errors"
	"fmt"

	"paddock/internal/base/rights"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
	"paddock/internal/base/txn"
	"paddock/internal/worker/engine/alter"
	"paddock/internal/worker/engine/sqlite"
	"paddock/internal/worker/pages"
)

var (
	errReadOnlyToken       = sqlite.NewError("SQLITE_READONLY", "can't write with a read-only token, or to a tenant's past")
	errReadOnlyTransaction = sqlite.NewError("SQLITE_READONLY", "the transaction is read-only")
	errBehind              = &sqlcall.Error{Code: "SQLITE_BUSY", Extended: "SQLITE_BUSY_SNAPSHOT",
		Message: "SQLITE_BUSY: database is locked: another transaction has written since this one began to read. " +
			"Roll back and run it again, best with BEGIN IMMEDIATE"}
)

// statement runs one statement.
func (x *executor) statement(step *sqlcall.Step, rows sqlite.Rows) (effect sqlcall.Effect, err error) {
	x.heedCancel()
	kind, vars := sqltext.Classify(step.SQL.Text), x.vars
	x.heedFailedScript(kind)
	concurrent := x.req.beginsConcurrent(kind, step.SQL.Text)
	if concurrent || kind == sqltext.BeginWrite && x.tx.concurrent() {
		step = asDeferred(step)
		kind = sqltext.Classify(step.SQL.Text)
	}
	if kind != sqltext.Begin && kind != sqltext.BeginWrite {
		x.look()
	}
	if x.state.Admit(kind) == txn.Acknowledge {
		x.endTransaction()
		rows.Begin(sqlcall.NoColumns)
		return effect, nil
	}
	if err := x.unusable(step.SQL); err != nil {
		x.settle(kind, nil, err)
		return effect, err
	}
	if err := x.policy.refuse(kind, step); err != nil {
		return effect, err
	}
	if kind == sqltext.Define && x.req.Rights != rights.Full { // before any of our own SQL runs for it
		return effect, sqlite.ErrNoSchemaRight
	}
	x.exposed = x.exposed || kind.Writes() && !x.state.Inside()
	if err := x.followDump(kind, step.SQL.Text); err != nil {
		return effect, err
	}
	x.defines = x.defines || kind == sqltext.Define
	if kind.Writes() || kind == sqltext.Commit || kind == sqltext.Rollback {
		x.noteHabit(kind.Writes())
	}
	x.tracker.beginStatement(step.SQL.Text)
	if err = x.prepareFor(kind); err == nil && kind == sqltext.Pragma {
		err = x.policy.judgePragma(step.SQL.Text)
	} else if err == nil {
		err = x.judgeTool(kind, step.SQL.Text)
	}
	if err == nil {
		effect, err = x.execute(kind, step, rows)
		if err == nil && kind == sqltext.Pragma {
			x.policy.notePragma(step.SQL.Text)
		}
		if err == nil && kind == sqltext.Define {
			x.vars.Unknown.Changes = false
		}
		if err == nil && (kind == sqltext.Define || x.conn.TookSchemaRow()) {
			x.definitions.add(step.SQL.Text)
		}
		if x.conn != nil && x.conn.EditedStatistics() {
			x.defines = true
			x.req.tape.spoil() // from here on, a plan depends on which statistics its connection has read
		}
		x.req.tab.rowsWritten += effect.Affected
		if errors.Is(err, pages.ErrTooLarge) {
			err = sqlite.Imposed("TRANSACTION_TOO_LARGE", err.Error())
		}
	}
	x.meter.endStatement()
	if _, own := errors.AsType[*sqlcall.Error](err); err == nil || own {
		err = cmp.Or(x.checkOrder(kind), err)
	}
	if err != nil {
		x.look()
	}
	if x.settle(kind, step.SQL.Text, err) == txn.Begins {
		x.begin(kind, concurrent, step.SQL.Text, vars)
	}
	return effect, err
}

func asDeferred(begin *sqlcall.Step) *sqlcall.Step {
	deferred := *begin
	deferred.SQL.Text = sqltext.AsDeferred(begin.SQL.Text)
	return &deferred
}

// prepareFor puts the connection on the pages for a statement, and says why it may not run, if so.
func (x *executor) prepareFor(kind sqltext.Kind) error {
	if err := x.attach(); err != nil {
		return err
	}
	if x.mustCatchUp(kind) {
		if err := x.catchUp(); err != nil {
			return err
		}
	}
	if x.state.MayCommit(kind) {
		if err := x.tracker.shutOutCancel(); err != nil {
			return err
		}
	}
	return x.permits(kind)
}

func (x *executor) execute(kind sqltext.Kind, step *sqlcall.Step, rows sqlite.Rows) (_ sqlcall.Effect, err error) {
	defer x.chance.EndStatement()
	if x.req.tape != nil {
		x.req.tape.drawFor(x)
	}
	refusal := x.policy.cascadeError(kind)
	if x.vars.SparesChildren = refusal != nil; refusal != nil {
		defer func() {
			if errors.Is(err, sqlite.ErrKeyAction) {
				err = refusal
			}
		}()
	}
	if kind == sqltext.Query && x.policy.quotesStrings() {
		defer x.conn.BearQuoted()()
	}
	if kind == sqltext.Define {
		if restores, err := x.restoresSchema(step.SQL.Text); err != nil {
			return sqlcall.Effect{}, err
		} else if restores {
			defer x.conn.AllowQuoted(sqlite.TextInDefinitions)()
		} else if x.dump != noDump && !x.migrating {
			if x.early == nil {
				x.early = map[string]bool{}
			}
			defer x.conn.JudgeLater(x.early)()
		}
		// A migration is judged as a whole.
		return x.conn.KeepingNames(step.SQL.Text, x.migrating, func() (sqlcall.Effect, error) { return x.dispatch(kind, step, rows) })
	}
	return x.dispatch(kind, step, rows)
}

func (x *executor) dispatch(kind sqltext.Kind, step *sqlcall.Step, rows sqlite.Rows) (sqlcall.Effect, error) {
	if kind == sqltext.Define {
		switch first, _ := sqltext.Cut(step.SQL.Text); {
		case sqltext.Starts(first, "vacuum"):
			x.db.rowIDs.Spoil()
		case alter.IsDrop(first):
			return x.conn.DropTable(step, rows, x.policy.keepsChildren())
		}
		if change, ok := alter.Parse(step.SQL.Text); ok {
			rows.Begin(sqlcall.NoColumns)
			return sqlcall.Effect{}, x.conn.AlterColumn(change)
		}
	}
	if kind == sqltext.Pragma {
		if answered, err := x.answerDump(step.SQL.Text, rows); answered {
			return sqlcall.Effect{}, err
		}
	}
	if x.tx.transcript != nil && kind != sqltext.Commit && kind != sqltext.Rollback {
		return x.record(step, rows)
	}
	return x.conn.Execute(step, rows)
}

func (x *executor) permits(kind sqltext.Kind) error {
	switch {
	case kind == sqltext.Commit && x.tx.concurrent() && x.conn.Writing():
		return errBehind // the plan gives a COMMIT the turn, and so a chance to catch up
	case !kind.Writes() && kind != sqltext.BeginWrite:
		return nil
	case x.req.ReadOnly:
		return errReadOnlyToken
	case x.state.ReadOnly():
		return errReadOnlyTransaction
	case x.tx.concurrent() && changesRows(kind):
		return nil
	case x.snapshot != nil:
		return errBehind
	}
	return nil
}

func changesRows(kind sqltext.Kind) bool { return kind == sqltext.Insert || kind == sqltext.Modify }

// quickSQLBytes is how much SQL may be read before the first Tick looks at the time.
const quickSQLBytes = 1 << 10

// unusable says why sql can't be handed to SQLite, if it can't.
func (x *executor) unusable(sql sqlcall.SQL) error {
	switch {
	case x.state.Lost():
		return x.lossError()
	case x.req.Cancelled():
		return errCancelled
	case x.gone:
		x.closed = true // not before its client has had an error, as some take a missing baton for a new stream
		return errSessionGone(x.cause)
	case !sql.HasText:
		return sqlite.NewError("SQL_NOT_FOUND", fmt.Sprintf("no SQL is stored as %d on this stream", sql.ID))
	case int64(x.meter.answerBytes()) > x.limits.ResultBytes && sqltext.Classify(sql.Text) != sqltext.Rollback:
		return x.limits.ResultError() // names of columns fill an answer as well as rows do
	case len(sql.Text) > quickSQLBytes && x.engine.now() > x.meter.timeUpAt && sqltext.Classify(sql.Text) != sqltext.Rollback:
		return x.limits.TimeError()
	}
	return nil
}

// describe tells what a statement takes and gives, without running it.
func (x *executor) describe(sql []byte, to sqlite.Description) error {
	if _, ok := alter.Parse(sql); ok {
		to.Describe(nil, sqlcall.NoColumns, false, false)
		return nil
	}
	if x.req.beginsConcurrent(sqltext.Classify(sql), sql) {
		sql = sqltext.AsDeferred(sql)
	}
	x.look()
	err := x.attach()
	if err == nil {
		if x.policy.quotesStrings() && sqltext.Classify(sql) == sqltext.Query {
			defer x.conn.BearQuoted()()
		}
		err = x.conn.Describe(sql, to)
	}
	x.settle(sqltext.Query, nil, err)
	return err
}

// undone returns the error for a statement that a close would undo. If that close was only supposed, the session ends all
// the same, so that nothing runs which was sent behind the statement and counts on it.
func (x *executor) undone(why *sqlcall.Error) error {
	if x.plan.Closes() {
		return why
	}
	x.closed = true
	return sqlite.NewError(why.Code, why.Message+" (Over WebSocket, a stream's first request is judged as if the stream closed after it. "+
		"If you keep your stream or connection, open a new one, and begin it with another statement, such as SELECT 1.)")
}
