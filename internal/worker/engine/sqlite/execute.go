package sqlite

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
)

// Rows takes a statement's result. The values are valid during the call, and an error ends the
// statement.
type Rows interface {
	Begin(sqlcall.Columns)
	Row([]sqlcall.Value) error
}

// NoRows are [Rows] that nobody wants.
type NoRows struct{}

// Begin implements [Rows].
func (NoRows) Begin(sqlcall.Columns) {}

// Row implements [Rows].
func (NoRows) Row([]sqlcall.Value) error { return nil }

// ErrInDoubt means that a statement failed after it had committed to the draft.
var ErrInDoubt = errors.New("SQLite failed just after a commit")

// ErrKeyAction is the failure of a statement under [Session.SparesChildren].
var ErrKeyAction = KeyActionError("though your client has sent PRAGMA foreign_keys=OFF. That does nothing inside a transaction or batch(), " +
	"so send it in one script with this statement, before any BEGIN, and end that script with PRAGMA foreign_keys=ON")

// KeyActionError returns an error like [ErrKeyAction], with another reason.
func KeyActionError(why string) *sqlcall.Error {
	return &sqlcall.Error{Code: "SQLITE_CONSTRAINT", Extended: "SQLITE_CONSTRAINT_FOREIGNKEY",
		Message: "FOREIGN KEY constraint failed: a key's ON DELETE or ON UPDATE would change rows, " + why}
}

var errUnknownCount = NewError("SQLITE_MISUSE", "last_insert_rowid() needs an earlier INSERT on its own stream, and changes() an earlier write. "+
	"Most clients take a new stream for each call. Use the result of the write itself, or RETURNING, or send both in one batch or transaction")

// Execute runs one statement to its end. A *sqlcall.Error is the statement's own failure; after any
// error, check Broken.
func (c *Conn) Execute(step *sqlcall.Step, rows Rows) (effect sqlcall.Effect, err error) {
	if step, err = c.judgeQuotes(c.spellDefault(step)); err != nil {
		return effect, err
	}
	err = c.safely(func() error {
		effect, err = c.execute(step, rows)
		if c.guard.selected = (Selection{}); c.guard.running != nil {
			c.guard.selected = c.guard.running.selects
		}
		c.finish()
		return err
	})
	if c.broken && c.committed {
		err = fmt.Errorf("%w: %s", ErrInDoubt, err) //nolint:errorlint // it must not pass for the statement's own
	} else if own, failed := errors.AsType[*sqlcall.Error](err); failed && c.committed && c.main.written > 0 {
		kept := *own
		kept.Kept, err = true, &kept
	}
	c.committed = false
	c.forgetArgs()
	return effect, err
}

// A Selection says what a statement has a SELECT from, its views and triggers included.
type Selection struct {
	Any    bool // table
	Opaque bool // sqlite_sequence, or a virtual table, where an UPDATE or a DELETE counts too
}

// Selected returns the last statement's.
func (c *Conn) Selected() Selection { return c.guard.selected }

func (c *Conn) execute(step *sqlcall.Step, rows Rows) (sqlcall.Effect, error) {
	if err := c.applySettings(); err != nil {
		return sqlcall.Effect{}, c.abort(err)
	}
	c.guard.ownsFixes, c.guard.tookRow = c.guard.ownsFixes && c.InTransaction(), false
	c.guard.editedStatistics = false
	s, args, err := c.statement(step)
	if err != nil {
		return sqlcall.Effect{}, c.runDumped(step.SQL.Text, rows, c.explainMismatch(err))
	}
	if err := c.admitUses(s); err != nil {
		return sqlcall.Effect{}, err
	}
	if s.pragma.name != "" {
		if query := c.pragmaQuery(s.pragma); query != "" {
			c.finish()
			return c.execute(&sqlcall.Step{SQL: sqlcall.SQL{Text: []byte(query)}, SkipRows: step.SkipRows}, rows)
		}
	}
	if args == nil {
		args, err = c.arguments(s, step)
	}
	text := s.text
	if err == nil {
		s, err = c.planned(s, args)
	}
	if err == nil {
		err = c.admitFixes(s, step.SQL.Text)
	}
	if err == nil {
		err = c.admitLikes(s, step.SQL.Text)
	}
	if err == nil {
		err = s.Bind(args)
	}
	if err != nil {
		return sqlcall.Effect{}, err
	}
	if s.kind == sqltext.Define {
		c.schema = Schema{}
	}
	c.guard.editedStatistics = s.editsStatistics
	c.main.adds = s.adds || c.main.adds && c.Writing()
	if s.checks && c.extended {
		if err := c.refreshVirtualTables(); err != nil {
			return sqlcall.Effect{}, err
		}
	}
	if s.vacuums {
		c.db.LimitAttached(1)
		defer c.db.LimitAttached(0)
		defer c.doubtAll()
	}
	s.BarKeyActions(c.on.Session.SparesChildren)
	s.CheckDecimals(c.on.ChecksDecimals, s.kind.Writes() && !s.adds)
	unknown, inserts := &c.on.Session.Unknown, s.kind == sqltext.Insert
	s.BarCounts(*unknown, inserts)
	before := c.progresses
	err = c.blameDoubts(s, c.run(s, rows, step.SkipRows))
	if s.Planned && c.progresses-before > longRun {
		c.schema.choices.noteLong(text.sum, args)
	}
	if s.TriedKeyAction() {
		c.broken, err = true, ErrKeyAction
	}
	s.BarKeyActions(false)
	s.CheckDecimals(false, false)
	if s.AskedUnknown() {
		err = errUnknownCount
	} else if s.changesRows() {
		*unknown = Unknown{LastRowID: unknown.LastRowID && (!inserts || err != nil)}
	}
	s.BarCounts(Unknown{}, false)
	if c.broken {
		return sqlcall.Effect{}, cmp.Or(err, c.cause)
	}
	if failure := c.settle(s); failure != nil {
		return sqlcall.Effect{}, c.abort(c.translate(failure))
	}
	c.count()
	if err == nil && s.pragma.switchIndex() >= 0 { // last, so that one which fails has no effect
		*c.on.Session = c.switched(s.pragma)
		if err := c.applySettings(); err != nil {
			return sqlcall.Effect{}, c.abort(err)
		}
	}
	if !s.changesRows() {
		return sqlcall.Effect{}, err
	}
	return sqlcall.Effect{Affected: c.on.Session.Changes, RowID: c.on.Session.LastRowID, Inserted: inserts}, err
}

// settle follows a statement, whether or not that failed.
func (c *Conn) settle(s *stmt) error {
	if !c.InTransaction() && c.Reading() {
		// After a rollback with an R*Tree's node open, SQLite keeps its snapshot until a statement ends.
		if err := c.exec(`SELECT 1 FROM main.sqlite_schema WHERE 0`); err != nil || c.Reading() {
			return cmp.Or(err, error(errBug))
		}
	}
	if s.kind == sqltext.Commit {
		if err := c.seeDeclared(); err != nil {
			return err
		}
	}
	if c.guard.usedTemp && s.kind != sqltext.Query {
		return c.checkTemp()
	}
	return nil
}

// run steps through s, and resets it unless that breaks the connection.
func (c *Conn) run(s *stmt, rows Rows, skipRows bool) error {
	more, err := c.step(s.Stmt)
	if s.width > 0 && s.Prepares() != s.prepares && c.fail(s.describe(&c.limits)) != nil {
		more = false
	}
	rows.Begin(s.columns)
	for more && (skipRows || c.fail(rows.Row(c.readRow(s))) == nil) {
		more, err = c.step(s.Stmt)
	}
	if c.cause != nil && s.kind.Writes() {
		// It may have made all its changes by now, and resetting it would keep them.
		c.broken = true
	}
	if c.broken {
		return c.cause
	}
	reset := s.Reset()
	return cmp.Or(c.cause, err, reset)
}

func (c *Conn) readRow(s *stmt) []sqlcall.Value {
	c.row = slices.Grow(c.row[:0], s.width)[:s.width]
	s.ReadRow(c.row)
	return c.row
}

// A Description takes what a statement's parameters and columns are.
type Description interface {
	Describe(params []string, columns sqlcall.Columns, explain, readOnly bool)
}

// Describe answers a request to describe sql, without running it.
func (c *Conn) Describe(sql []byte, answer Description) error {
	return c.safely(func() error {
		if c.whole { // its schema may have changed, which a statement notices only when it runs
			c.stmts.clear()
		}
		s, err := c.prepare(sql)
		if err == nil {
			err = c.admitUses(s)
		}
		if err == nil && s.pragma.name != "" {
			if query := c.pragmaQuery(s.pragma); query != "" {
				c.finish()
				s, err = c.prepare([]byte(query))
			}
		}
		if err == nil {
			err = s.describe(&c.limits)
		}
		if err == nil {
			answer.Describe(s.params, s.columns, s.kind == sqltext.Explain, s.ReadOnly())
		}
		c.finish()
		return err
	})
}
