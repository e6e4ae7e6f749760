package sqlite

import (
	"cmp"
	"slices"
	"strings"

	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/sqlite/core"
)

// prepareLimited is the second try for a statement that SQLite has refused. If it is an UPDATE or a DELETE with a
// LIMIT, it is prepared as one that picks its rows by a subquery, as builds of SQLite that have this clause do.
func (c *Conn) prepareLimited(s *stmt, sql []byte, refusal error) (_ *core.Stmt, rest int, _ error) {
	limited, ok := sqltext.ParseLimited(sql)
	if !ok || c.broken || c.cause != nil {
		return nil, 0, refusal
	}
	// SQLite vouches for the statement that was sent, and names its columns.
	unlimited, _, err := c.prepareKillable(limited.Unlimited)
	if unlimited == nil {
		return nil, 0, cmp.Or(err, refusal)
	}
	s.named = unlimited.Columns()
	unlimited.Close()
	key, err := c.keyOf(limited.Schema, limited.Table)
	if err != nil {
		return nil, 0, err
	}
	s.limited = &limited
	return c.prepareKillable(limited.ByKey(key))
}

// keyOf returns what tells a table's rows apart: its primary key if it has no rowid, and else a name of that.
// It asks in the sandbox, as part of the tenant's statement.
func (c *Conn) keyOf(schema, table string) (_ string, err error) {
	if schema == "" {
		// Without one, index_xinfo would rather answer for another schema's index of that name.
		if schema, err = c.schemaOf(table); err != nil {
			return "", err
		}
	}
	const columnName, indexName, indexCollation, inKey = 1, 2, 4, 5
	var key []string
	err = c.eachRow(ownf("PRAGMA %s.index_xinfo(%s)", schema, table), inKey+1, func(row []sqlcall.Value) {
		if row[inKey].Int != 0 {
			key = append(key, sqltext.QuoteName(string(row[indexName].Bytes))+" COLLATE "+sqltext.QuoteName(string(row[indexCollation].Bytes)))
		}
	})
	if len(key) > 0 || err != nil {
		return strings.Join(key, ", "), err
	}
	names := []string{"_rowid_", "rowid", "oid", ""} // the last is a syntax error
	err = c.eachRow(ownf("PRAGMA %s.table_xinfo(%s)", schema, table), columnName+1, func(row []sqlcall.Value) {
		names = slices.DeleteFunc(names, func(name string) bool { return name != "" && name == core.Fold(string(row[columnName].Bytes)) })
	})
	return names[0], err
}

// schemaOf returns the schema in which SQLite finds a table or a view that is named without one.
func (c *Conn) schemaOf(table string) (schema string, err error) {
	if schema = "main"; c.guard.usedTemp {
		err = c.eachRow(ownf("SELECT 1 FROM temp.sqlite_schema WHERE type IN ('table', 'view') AND name = %s COLLATE NOCASE", table), 0,
			func([]sqlcall.Value) { schema = "temp" })
	}
	return schema, err
}
