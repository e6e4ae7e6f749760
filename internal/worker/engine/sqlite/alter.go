package sqlite

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/alter"
	"paddock/internal/worker/engine/sqlite/core"
)

// AlterColumn runs the many statements of an ALTER COLUMN as one.
func (c *Conn) AlterColumn(s alter.Statement) error {
	defer c.AllowQuoted(TextInDefinitions)() // it makes the stored ones again
	return c.asOne(func() error {
		// The PRAGMA does nothing inside a transaction, and dropping the table would delete its children.
		if err := c.enforceForeignKeys(false); err != nil {
			return err
		}
		return s.Run(c.runText)
	})
}

// asOne runs statements, and undoes them all unless they succeed. They leave no trace in
// changes(), in last_insert_rowid(), or in whether foreign keys are enforced.
func (c *Conn) asOne(statements func() error) error {
	session := *c.on.Session
	if err := c.runText("SAVEPOINT libsql_alter", nil); err != nil {
		return err
	}
	failure := statements()
	if c.broken {
		return failure
	}
	err := c.enforceForeignKeys(session.Settings&foreignKeysOff == 0)
	if err == nil && failure != nil {
		err = c.runText("ROLLBACK TO libsql_alter", nil)
	}
	if err == nil {
		err = c.runText("RELEASE libsql_alter", nil)
	}
	*c.on.Session = session
	c.broken = c.broken || err != nil || c.safely(c.adoptSession) != nil
	return cmp.Or(failure, err)
}

// DropTable runs a DROP TABLE, and changes no row of another table: see [alter.JudgeDrop].
func (c *Conn) DropTable(step *sqlcall.Step, rows Rows, keysExpectedOff bool) (sqlcall.Effect, error) {
	stmt, rest := sqltext.Cut(step.SQL.Text)
	effect, err := c.dropTable(step, stmt, rows, keysExpectedOff)
	if failure, own := errors.AsType[*sqlcall.Error](err); own && !c.broken {
		if i := slices.Index(errDropFixes, failure); i >= 0 && sqltext.Classify(rest) == sqltext.Empty {
			rows.Begin(sqlcall.NoColumns)
			return effect, c.moveFixes(FixTables[i], FixTables[1-i])
		}
		if _, module, missing := strings.Cut(failure.Message, "no such module: "); missing {
			return effect, c.dropModuleless(stmt, module, rows, err)
		}
	}
	return effect, err
}

// dropModuleless drops an imported virtual table, such as FTS4's, which SQLite would ask its module to do.
func (c *Conn) dropModuleless(stmt []byte, module string, rows Rows, refusal error) error {
	table, shadows, err := alter.Moduleless(c.runText, stmt, module)
	if err != nil || table == "" {
		return cmp.Or(err, refusal)
	}
	// The view makes SQLite raise the schema's cookie.
	sql := ownf(`PRAGMA writable_schema = ON; DELETE FROM main.sqlite_schema WHERE type = 'table' AND name = %s COLLATE NOCASE;
		PRAGMA writable_schema = RESET; CREATE VIEW main.%[1]s AS SELECT 1; DROP VIEW main.%[1]s`, table)
	for _, shadow := range shadows {
		sql += ownf("; DROP TABLE IF EXISTS main.%s", shadow)
	}
	rows.Begin(sqlcall.NoColumns)
	return c.asOne(func() error {
		return c.safely(func() error { return c.define(sql) })
	})
}

func (c *Conn) dropTable(step *sqlcall.Step, stmt []byte, rows Rows, keysExpectedOff bool) (effect sqlcall.Effect, err error) {
	if !c.on.Session.ChecksKeys() {
		return c.Execute(step, rows)
	}
	unenforced, err := alter.JudgeDrop(c.runText, stmt, keysExpectedOff)
	if err != nil {
		return effect, err
	}
	if !unenforced {
		return c.Execute(step, rows)
	}
	if err = c.enforceForeignKeys(false); err == nil {
		effect, err = c.Execute(step, rows)
	}
	c.broken = c.broken || c.enforceForeignKeys(true) != nil
	return effect, err
}

// foreignKeysOff is the bit of the first of the switches.
const foreignKeysOff Settings = 1

// enforceForeignKeys turns them on or off, inside a transaction too. The session doesn't learn of
// it, so the caller puts them back.
func (c *Conn) enforceForeignKeys(on bool) error {
	return c.safely(func() error {
		c.db.Set(core.ForeignKeys, on)
		return nil
	})
}

// runText is an [alter.Conn].
func (c *Conn) runText(sql string, each alter.EachRow) error {
	_, err := c.Execute(&sqlcall.Step{SQL: sqlcall.SQL{Text: []byte(sql), HasText: true}}, each)
	return err
}
