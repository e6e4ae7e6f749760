// Package alter keeps the rows safe when a table is rebuilt: by a migration that drops it, or by
// libSQL's ALTER TABLE ... ALTER COLUMN, which SQLite lacks.
//
// libSQL only replaces the column's text in the schema, which old rows and indexes may then
// contradict. Here the table is made again from the new text, in ordinary SQL, so SQLite itself
// checks and converts every row, within the tenant's limits.
//
// It also keeps a wrong name in a new definition from being read as text: see [JudgeQuotes].
package alter

import (
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
)

// Run changes the column. Foreign keys must be off, and after an error the caller undoes all that it did.
func (s Statement) Run(conn Conn) error {
	j := job{s, steps{conn: conn}, maphash.MakeSeed()}
	j.find()
	if s.name != s.column {
		j.run("ALTER TABLE main.%s RENAME COLUMN %s TO %s", name(j.table), name(s.column), name(s.name))
	}
	s.definition = j.judgeQuotes(s.definition, expressions(j.table, lex(s.definition)), everyWord)
	create, found := s.redefine(j.value("SELECT sql FROM main.sqlite_schema WHERE type = 'table' AND name = %s", text(j.table)))
	if !found {
		j.refuse("no such column: %s", name(s.column))
	}
	keys := j.ownKeys()
	const before orphanTable = "libsql_orphans_before_alter"
	j.noteOrphans(before, keys)
	links := j.noteLinks(keys)
	enforced := slices.DeleteFunc(keys, func(k key) bool { return !sameName(k.parent, j.table) || !j.enforceable(k) })
	j.rebuildWithSearches(create)
	keys = j.ownKeys()
	j.checkOrphans(before, keys, "")
	for _, k := range keys {
		if slices.ContainsFunc(enforced, func(was key) bool { return was.id() == k.id() }) && !j.enforceable(k) {
			j.violate("FOREIGNKEY", "a foreign key of %s needs what it refers to in %s to stay unique; repeat UNIQUE", k.child, k.parent)
		}
	}
	j.checkLinks(links, keys)
	return j.err
}

// A job is a statement under way.
type job struct {
	Statement
	steps
	seed maphash.Seed // of its tallies
}

// ownKeys returns the foreign keys from the table and to it.
func (j *job) ownKeys() []key {
	return slices.DeleteFunc(j.keys(), func(k key) bool { return !sameName(k.child, j.table) && !sameName(k.parent, j.table) })
}

// find checks that the table is an ordinary one, and spells its name as the schema does.
func (j *job) find() {
	found := j.run("SELECT name, type FROM pragma_table_list(%s) WHERE schema = 'main'", text(j.table))
	temporary := j.value("SELECT name FROM temp.sqlite_schema WHERE tbl_name = %s COLLATE NOCASE", text(j.table))
	switch {
	case temporary != "":
		j.refuse("ALTER COLUMN can't be used on a temporary table, or while a temporary trigger is on the table")
	case len(found) == 0 || j.schema != "" && !sameName(j.schema, "main"):
		j.refuse("no such table: %s", j.table)
	case found[0][1] != "table" || strings.HasPrefix(found[0][0], "sqlite_"):
		j.refuse("%s may not be altered, since it is no ordinary table", j.table)
	default:
		j.table = found[0][0]
	}
}

// A shape is what SQLite makes of the table's definition.
type shape struct {
	stored    []string // the columns that aren't generated, quoted
	rowid     string   // a name that reaches the rowid; "" if there is none, or a column is it
	isRowid   bool     // the altered column is
	typ       string   // the altered column's
	generated bool     // likewise
	identity  []string // what tells its rows apart: a name of the rowid, or else the primary key's columns, quoted
}

var rowidNames = []string{"rowid", "_rowid_", "oid"}

func (j *job) shape(table string) (s shape) {
	table = text(table)
	keyIsRowid := j.value("SELECT 1 FROM pragma_index_list(%s, 'main') WHERE origin = 'pk'", table) == ""
	hasRowid := j.value("SELECT wr FROM pragma_table_list(%s) WHERE schema = 'main'", table) == "0"
	rowids := slices.Clone(rowidNames)
	for _, c := range j.run("SELECT name, type, hidden, pk FROM pragma_table_xinfo(%s, 'main')", table) {
		generated, inKey := c[2] != "0", c[3] != "0"
		if !generated {
			s.stored = append(s.stored, name(c[0]))
		}
		if inKey {
			s.identity = append(s.identity, name(c[0]))
		}
		if sameName(c[0], j.name) {
			s.typ, s.generated, s.isRowid = c[1], generated, inKey && keyIsRowid
		}
		rowids = slices.DeleteFunc(rowids, func(rowid string) bool { return sameName(rowid, c[0]) })
	}
	if hasRowid && len(rowids) > 0 {
		if s.identity == nil || !keyIsRowid {
			s.rowid = rowids[0]
		}
		s.identity = rowids[:1]
	}
	return s
}

// rebuild drops the table and makes it again, with its rows, rowids, indexes, triggers and counters.
func (j *job) rebuild(create string) {
	const held = "temp.libsql_altered_rows"
	table, old := name(j.table), j.shape(j.table)
	dependents := j.values("SELECT sql FROM main.sqlite_schema WHERE type IN ('index', 'trigger') AND tbl_name = %s COLLATE NOCASE AND sql NOT NULL ORDER BY rowid", text(j.table))
	counters, kept := j.counters(), j.noteColumns(create)

	// Columns without a type keep each value as it is.
	holders := make([]string, len(old.stored))
	for i := range holders {
		holders[i] = fmt.Sprint("c", i)
	}
	rowid := "NULL"
	if old.isRowid {
		rowid = name(j.name)
	} else if old.rowid != "" {
		rowid = old.rowid
	}
	j.run("CREATE TABLE %s(id, %s)", held, strings.Join(holders, ", "))
	j.run("INSERT INTO %s SELECT %s, %s FROM main.%s", held, rowid, strings.Join(old.stored, ", "), table)
	j.run("DROP TABLE main.%s", table)
	j.run("%s", create)

	now := j.shape(j.table)
	if now.generated != old.generated {
		j.refuse("ALTER COLUMN can't make a column generated, or no longer so; drop it and add it again")
	}
	var values string
	if i := slices.IndexFunc(old.stored, func(c string) bool { return sameName(c, name(j.name)) }); i >= 0 {
		values = fmt.Sprintf("(SELECT id, %s AS old FROM %s)", holders[i], held)
		j.checkColumn(values, old, now)
	}
	columns := now.stored
	if now.rowid != "" {
		columns, holders = append(columns, now.rowid), append(holders, "id")
	}
	// OR ABORT, since a column's own ON CONFLICT could drop or replace rows.
	j.run("INSERT OR ABORT INTO main.%s(%s) SELECT %s FROM %s", table, strings.Join(columns, ", "), strings.Join(holders, ", "), held)
	if j.checkColumns(kept) && sameName(old.typ, now.typ) { // its values didn't fit the type that it had
		j.checkValues(values, now.typ)
	}
	j.run("DROP TABLE %s", held)
	for _, sql := range slices.Concat(dependents, counters) {
		j.run("%s", sql)
	}
}

// counters returns the statements that bring back the table's AUTOINCREMENT counter and statistics.
func (j *job) counters() (statements []string) {
	has := j.values("SELECT name FROM main.sqlite_schema WHERE name IN ('sqlite_sequence', 'sqlite_stat1')")
	table := text(j.table)
	if slices.Contains(has, "sqlite_sequence") {
		// Copying the rows sets it to their highest id, or 0. That stays if it is higher, as when AUTOINCREMENT is new.
		counter := "FROM main.sqlite_sequence WHERE name = " + table
		statements = append(statements, "DELETE "+counter+" AND seq = 0")
		for _, old := range j.values("SELECT quote(seq) %s", counter) {
			statements = append(statements, "DELETE "+counter+" AND seq < "+old,
				"INSERT INTO main.sqlite_sequence SELECT "+table+", "+old+" WHERE NOT EXISTS (SELECT 1 "+counter+")")
		}
	}
	if slices.Contains(has, "sqlite_stat1") {
		for _, row := range j.values("SELECT quote(idx) || ', ' || quote(stat) FROM main.sqlite_stat1 WHERE tbl = %s", table) {
			statements = append(statements, "INSERT INTO main.sqlite_stat1 VALUES ("+table+", "+row+")")
		}
	}
	return statements
}

// checkColumn refuses what SQLite would do to the column's old values without complaint: round a
// number, make up a key for a NULL, or give a row another rowid.
func (j *job) checkColumn(values string, old, now shape) {
	if !sameName(old.typ, now.typ) {
		j.checkValues(values, now.typ)
	}
	if !now.isRowid {
		return
	}
	if j.value("SELECT 1 FROM %s WHERE old IS NULL LIMIT 1", values) != "" {
		j.violate("NOTNULL", "NOT NULL constraint failed: %s.%s", j.table, j.name)
	}
	if id := j.value("SELECT id FROM %s WHERE id != CAST(old AS NUMERIC) LIMIT 1", values); id != "" {
		j.violate("ROWID", "as INTEGER PRIMARY KEY, %s.%s would become the rowid, and change the rowid %s; use INT, or rebuild the table", j.table, j.name, id)
	}
}
