package sqlite

import (
	"bytes"
	"regexp"

	"paddock/internal/base/rights"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/sqlite/core"
)

// The two statements for which sqlite3's .dump turns writable_schema on. The first declares a
// virtual table without creating the tables that hold its data, which come next.
var (
	dumpedVirtualTable = regexp.MustCompile(`^\s*INSERT INTO sqlite_(?:schema|master)\(type,name,tbl_name,rootpage,sql\)\s*` +
		`VALUES\('table','(?:[^']|'')*','(?:[^']|'')*',0,'(CREATE VIRTUAL TABLE (?:[^']|'')*)'\);?\s*$`)
	dumpedSequence = regexp.MustCompile(`^\s*CREATE TABLE IF NOT EXISTS sqlite_sequence\(name,seq\);?\s*$`)
)

// runDumped carries out a statement that the sandbox refused with err, if it is one of a dump's.
func (c *Conn) runDumped(sql []byte, rows Rows, err error) error {
	if c.broken || c.on.Rights != rights.Full {
		return err
	}
	if match := dumpedVirtualTable.FindSubmatch(sql); match != nil {
		c.guard.tookRow = true
		rows.Begin(sqlcall.NoColumns)
		return c.declareVirtualTable(match[1])
	}
	if dumpedSequence.Match(sql) {
		rows.Begin(sqlcall.NoColumns)
		return c.define(`CREATE TABLE libsql_sequence(id INTEGER PRIMARY KEY AUTOINCREMENT); DROP TABLE libsql_sequence`)
	}
	return err
}

// TookSchemaRow says whether the last statement was a dump's INSERT into sqlite_schema.
func (c *Conn) TookSchemaRow() bool { return c.guard.tookRow }

// define changes the schema outside the sandbox, whole or not at all.
func (c *Conn) define(sql ownSQL) error {
	c.main.adds = true
	c.schema = Schema{}
	c.broken = true // until the sandbox is whole again
	c.db.Set(core.Defensive, false)
	if err := c.exec(`SAVEPOINT define;` + sql + `; RELEASE define`); err != nil {
		return err
	}
	c.db.Set(core.Defensive, true)
	c.broken = false
	return nil
}

// declareVirtualTable adds the row to sqlite_schema, once SQLite has agreed that it would create
// such a table. As in SQLite, the connection doesn't see the table until it reloads the schema. If it did,
// it would refuse to create or fill the tables that hold its data.
func (c *Conn) declareVirtualTable(quoted []byte) error {
	sql := bytes.ReplaceAll(quoted, []byte("''"), []byte("'"))
	c.cause = nil
	s, err := c.prepare(sql)
	if err != nil {
		return err
	}
	if s.virtualTable == "" || c.guard.usedTemp {
		return NewError("SQLITE_ERROR", "this row of sqlite_schema declares no new virtual table")
	}
	if !sqltext.IsStoredVirtualTable(sql) {
		return NewError("SQLITE_ERROR", "a row of sqlite_schema must have just the table's name between CREATE VIRTUAL TABLE and USING")
	}
	if err := c.admitFixes(s, sql); err != nil {
		return err
	}
	if err := c.refuseTaken(ownf(`SELECT name FROM main.sqlite_schema WHERE type <> 'trigger' AND name = %s COLLATE NOCASE`, s.virtualTable)); err != nil {
		return err
	}
	c.guard.declared = c.guard.declared.With(s.virtualTable)
	// The view makes SQLite raise the schema's cookie.
	return c.define(ownf(`
		CREATE VIEW %[1]s AS SELECT 1; DROP VIEW %[1]s; PRAGMA writable_schema = ON;
		INSERT INTO sqlite_schema VALUES ('table', %[1]s, %[1]s, 0, %s); PRAGMA writable_schema = OFF`, s.virtualTable, string(sql)))
}

// refuseTaken fails if a query finds a name.
func (c *Conn) refuseTaken(query ownSQL) error {
	names, err := c.query(query)
	if len(names) > 0 {
		return NewError("SQLITE_ERROR", "table "+string(names[0].Bytes)+" already exists")
	}
	return err
}

// keepingDeclared wraps a statement that defines something, so that it can't take the name of a table which SQLite doesn't see yet.
func (c *Conn) keepingDeclared(sql []byte, run func() (sqlcall.Effect, error)) func() (sqlcall.Effect, error) {
	if c.guard.declared == nil || !c.guard.declared.MayTake(sqltext.First(sql)) {
		return run
	}
	return func() (sqlcall.Effect, error) {
		return sqlcall.Effect{}, c.asOne(func() error {
			if _, err := run(); err != nil {
				return err
			}
			return c.safely(func() error {
				return c.refuseTaken(`SELECT name FROM main.sqlite_schema WHERE type <> 'trigger' GROUP BY name COLLATE NOCASE HAVING count(*) > 1`)
			})
		})
	}
}

// seeDeclared follows a COMMIT, which ends a dump.
func (c *Conn) seeDeclared() error {
	if c.guard.declared == nil || c.InTransaction() {
		return nil
	}
	c.guard.declared = nil
	return c.exec(`PRAGMA writable_schema = RESET`)
}

// HasTables says whether the database has any but SQLite's own. Only a dump that finds none brings all of its content.
func (c *Conn) HasTables() (has bool, err error) {
	err = c.safely(func() error {
		has, err = c.hasTables()
		return err
	})
	return has, err
}

func (c *Conn) hasTables() (bool, error) {
	found, err := c.query(`SELECT 1 FROM main.sqlite_schema WHERE rootpage > 0 AND name NOT LIKE 'sqlite\_%' ESCAPE '\' LIMIT 1`)
	return len(found) > 0, err
}
