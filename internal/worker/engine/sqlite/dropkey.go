package sqlite

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/alter"
	"paddock/internal/worker/engine/sqlite/core"
)

// A key is the index of a UNIQUE or PRIMARY KEY constraint.
type key struct {
	name           string
	primary        bool
	columns, terms []string
}

// CopiedRows is the table in which a table's new tree grows. [Conn.DropKey] fills it, unless it is told that it is full.
const CopiedRows = "libsql_rows while Paddock mends a key"

// DropKey takes the constraint that made an index out of its table, and changes no value. SQL has no statement for that.
// It returns a unique index that would do the same job.
func (c *Conn) DropKey(table, index string, copied bool) (instead Definition, err error) {
	err = c.safely(func() error {
		keys, err := c.keysOf(table)
		if err != nil {
			return err
		}
		columns := keys[slices.IndexFunc(keys, func(k key) bool { return k.name == index })].columns
		instead = Definition{Kind: "index", Name: table + "_" + strings.Join(columns, "_") + "_key", Table: table}
		var edits, drops ownSQL
		var kept int
		var primary bool
		for i, k := range keys {
			if !slices.Equal(k.columns, columns) { // SQLite finds it by its number among those that are left
				kept++
				edits += ownf(`UPDATE main.sqlite_schema SET name = %s WHERE name = %s;`, fmt.Sprintf("sqlite_autoindex_%s_%d", table, kept), k.name)
				continue
			}
			on := " ON " + sqltext.QuoteName(table) + "(" + strings.Join(k.terms, ", ") + ")"
			instead.SQL += "CREATE UNIQUE INDEX " + sqltext.QuoteName(instead.Name+strings.Repeat("_", i-kept)) + on + ";"
			doomed := "libsql_" + k.name
			edits += ownf(`UPDATE main.sqlite_schema SET name = %s, sql = %s WHERE name = %s;`, doomed, "CREATE INDEX "+sqltext.QuoteName(doomed)+on, k.name)
			drops, primary = drops+ownf(`DROP INDEX IF EXISTS main.%s;`, doomed), primary || k.primary
		}
		return c.redefine(table, columns, primary, copied, edits, drops)
	})
	return instead, err
}

// redefine gives a table its SQL without some keys, along with other edits of sqlite_schema, and then runs the drops.
func (c *Conn) redefine(table string, columns []string, primary, copied bool, edits, drops ownSQL) error {
	found, err := c.query(ownf(`SELECT sql FROM main.sqlite_schema WHERE type = 'table' AND name = %s`, table))
	if err != nil {
		return err
	}
	create, gainsRowIDs := alter.WithoutKey(string(found[0].Bytes), columns, primary)
	var copying ownSQL
	if gainsRowIDs { // so it takes over the tree of a copy
		stored, err := c.query(ownf(`SELECT name FROM pragma_table_xinfo(%s, 'main') WHERE hidden <> 2`, table))
		if err != nil {
			return err
		}
		for _, name := range stored {
			copying += ownf(`,+t.%s`, string(name.Bytes))
		}
		copying = ownf(`CREATE TABLE main.%s AS SELECT `, CopiedRows) + copying[1:] + ownf(` FROM main.%s AS t NOT INDEXED;`, table)
		if copied {
			copying = ""
		}
		edits += swapTrees(table, CopiedRows)
		drops += ownf(`DROP TABLE main.%s; REINDEX main.%s;`, CopiedRows, table)
	}
	edits += ownf(`UPDATE main.sqlite_schema SET sql = %s WHERE type = 'table' AND name = %s;`, create, table)
	return c.define(copying + editingSchema(edits) + drops)
}

// keysOf returns a table's keys, in the order of their numbers.
func (c *Conn) keysOf(table string) (keys []key, err error) {
	defer c.trust()()
	err = c.eachRow(ownf(`SELECT l.name, l.origin = 'pk', x.name, x.coll FROM pragma_index_list(%s, 'main') AS l, pragma_index_xinfo(l.name, 'main') AS x
		WHERE l.origin <> 'c' AND x.key ORDER BY length(l.name), l.name, x.seqno`, table), 4, func(row []sqlcall.Value) {
		if name := string(row[0].Bytes); len(keys) == 0 || keys[len(keys)-1].name != name {
			keys = append(keys, key{name: name, primary: row[1].Int != 0})
		}
		k, column := &keys[len(keys)-1], string(row[2].Bytes)
		k.columns, k.terms = append(k.columns, column), append(k.terms, sqltext.QuoteName(column)+" COLLATE "+sqltext.QuoteName(string(row[3].Bytes)))
	})
	return keys, err
}

// StandIn names the trigger that refuses an event on a table while an index of it is set aside.
func StandIn(event, index string) string { return "libsql_no_" + event + "_without_" + index }

// explainMismatch adds the advice of a [StandIn] to the error of a foreign key that has lost its index.
func (c *Conn) explainMismatch(err error) error {
	own, is := errors.AsType[*core.Error](err)
	if !is || c.broken || !strings.HasPrefix(own.Message, "foreign key mismatch") {
		return err
	}
	found, _ := c.query(ownf(`SELECT sql FROM main.sqlite_schema WHERE type = 'trigger' AND name GLOB %s AND instr(lower(%s), lower(format(' referencing "%%w"', tbl_name)))`,
		StandIn("insert", "*"), own.Message))
	if len(found) == 0 {
		return err
	}
	_, advice, _ := strings.Cut(strings.TrimSuffix(string(found[0].Bytes), "'); END"), "RAISE(ABORT, '")
	return &core.Error{Code: own.Code, Message: own.Message + ", since " + strings.ReplaceAll(advice, "''", "'") + " (run PRAGMA foreign_keys = OFF before that transaction)"}
}
