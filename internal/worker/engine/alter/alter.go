// Package alter carries out libSQL's ALTER TABLE ... ALTER COLUMN, which SQLite lacks.
//
// libSQL only replaces the column's text in the schema, which old rows and indexes may then
// contradict. Here the table is made again from the new text, in ordinary SQL, so SQLite itself
// checks and converts every row, within the tenant's limits.
package alter

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"paddock/internal/base/hrana"
)

// A Conn runs one statement as the tenant's own, and returns its rows' values as text.
type Conn func(sql string) ([][]string, error)

// Run changes the column. Foreign keys must be off, and after an error the caller undoes all that it did.
func (s Statement) Run(conn Conn) error {
	j := job{Statement: s, conn: conn}
	j.find()
	if s.name != s.column {
		j.run("ALTER TABLE main.%s RENAME COLUMN %s TO %s", name(j.table), name(s.column), name(s.name))
	}
	create, found := s.redefine(j.value("SELECT sql FROM main.sqlite_schema WHERE type = 'table' AND name = %s", text(j.table)))
	if !found {
		j.refuse("no such column: %s", name(s.column))
	}
	orphans := j.orphans()
	j.rebuild(create)
	for table, count := range j.orphans() {
		if before, known := orphans[table]; known && count > before {
			j.violate("FOREIGNKEY", "FOREIGN KEY constraint failed: rows of %s would refer to no row", table)
		}
	}
	return j.err
}

// A job is a statement under way. After an error, its further steps do nothing.
type job struct {
	Statement
	conn Conn
	err  error
}

func (j *job) run(format string, args ...any) (rows [][]string) {
	if j.err == nil {
		rows, j.err = j.conn(fmt.Sprintf(format, args...))
	}
	return rows
}

// values returns the first value of each row.
func (j *job) values(format string, args ...any) (values []string) {
	for _, row := range j.run(format, args...) {
		values = append(values, row[0])
	}
	return values
}

// value returns the first value, or "".
func (j *job) value(format string, args ...any) string {
	return append(j.values(format, args...), "")[0]
}

func (j *job) refuse(format string, args ...any) {
	if j.err == nil {
		j.err = &hrana.Error{Code: "SQLITE_ERROR", Message: fmt.Sprintf(format, args...)}
	}
}

func (j *job) violate(constraint, format string, args ...any) {
	if j.err == nil {
		j.err = &hrana.Error{Code: "SQLITE_CONSTRAINT", Extended: "SQLITE_CONSTRAINT_" + constraint, Message: fmt.Sprintf(format, args...)}
	}
}

func name(s string) string { return `"` + strings.ReplaceAll(s, `"`, `""`) + `"` }
func text(s string) string { return `'` + strings.ReplaceAll(s, `'`, `''`) + `'` }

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
}

func (j *job) shape() (s shape) {
	table := text(j.table)
	keyIsRowid := j.value("SELECT 1 FROM pragma_index_list(%s, 'main') WHERE origin = 'pk'", table) == ""
	hasRowid := j.value("SELECT wr FROM pragma_table_list(%s) WHERE schema = 'main'", table) == "0"
	rowids := []string{"rowid", "_rowid_", "oid"}
	for _, c := range j.run("SELECT name, type, hidden, pk FROM pragma_table_xinfo(%s, 'main')", table) {
		generated, isRowid := c[2] != "0", c[3] != "0" && keyIsRowid
		if !generated {
			s.stored = append(s.stored, name(c[0]))
		}
		if sameName(c[0], j.name) {
			s.typ, s.generated, s.isRowid = c[1], generated, isRowid
		}
		hasRowid = hasRowid && !isRowid
		rowids = slices.DeleteFunc(rowids, func(rowid string) bool { return sameName(rowid, c[0]) })
	}
	if hasRowid && len(rowids) > 0 {
		s.rowid = rowids[0]
	}
	return s
}

// rebuild drops the table and makes it again, with its rows, rowids, indexes, triggers and counters.
func (j *job) rebuild(create string) {
	const held = "temp.libsql_altered_rows"
	table, old := name(j.table), j.shape()
	dependents := j.values("SELECT sql FROM main.sqlite_schema WHERE type IN ('index', 'trigger') AND tbl_name = %s COLLATE NOCASE AND sql NOT NULL ORDER BY rowid", text(j.table))
	counters := j.counters()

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

	now := j.shape()
	if now.generated != old.generated {
		j.refuse("ALTER COLUMN can't make a column generated, or no longer so; drop it and add it again")
	}
	if i := slices.IndexFunc(old.stored, func(c string) bool { return sameName(c, name(j.name)) }); i >= 0 {
		j.checkValues(fmt.Sprintf("(SELECT %s AS old FROM %s)", holders[i], held), old, now)
	}
	columns := now.stored
	if now.rowid != "" {
		columns, holders = append(columns, now.rowid), append(holders, "id")
	}
	// OR ABORT, since a column's own ON CONFLICT could drop or replace rows.
	j.run("INSERT OR ABORT INTO main.%s(%s) SELECT %s FROM %s", table, strings.Join(columns, ", "), strings.Join(holders, ", "), held)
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
		for _, row := range j.values("SELECT quote(seq) FROM main.sqlite_sequence WHERE name = %s", table) {
			statements = append(statements, "DELETE FROM main.sqlite_sequence WHERE name = "+table,
				"INSERT INTO main.sqlite_sequence VALUES ("+table+", "+row+")")
		}
	}
	if slices.Contains(has, "sqlite_stat1") {
		for _, row := range j.values("SELECT quote(idx) || ', ' || quote(stat) FROM main.sqlite_stat1 WHERE tbl = %s", table) {
			statements = append(statements, "INSERT INTO main.sqlite_stat1 VALUES ("+table+", "+row+")")
		}
	}
	return statements
}

// checkValues refuses what SQLite would do to the column's old values without complaint: make up a
// key for a NULL, or round a number.
func (j *job) checkValues(values string, old, now shape) {
	if now.isRowid && j.value("SELECT 1 FROM %s WHERE old IS NULL LIMIT 1", values) != "" {
		j.violate("NOTNULL", "NOT NULL constraint failed: %s.%s", j.table, j.name)
	}
	if sameName(old.typ, now.typ) || now.typ == "" || sameName(now.typ, "any") {
		return
	}
	const trial = "temp.libsql_altered_values"
	j.run("CREATE TABLE %s(old, new %s)", trial, name(now.typ))
	j.run("INSERT INTO %s SELECT old, old FROM %s", trial, values)
	rounded := j.value(`SELECT quote(old) FROM %s WHERE typeof(old) != typeof(new) AND CASE typeof(old)
		WHEN 'integer' THEN typeof(new) = 'real' AND +new != +old
		WHEN 'real' THEN CAST(new AS REAL) != +old
		ELSE typeof(new) = 'real' AND length(ltrim(old, '+-0')) > 15 AND ltrim(old, '+-') NOT GLOB '*[^0-9]*'
			AND ltrim(CAST(new AS INTEGER), '-') != ltrim(old, '+-0') END LIMIT 1`, trial)
	if rounded != "" {
		j.violate("DATATYPE", "as %s, the value %.60s in %s.%s would be rounded", now.typ, rounded, j.table, j.name)
	}
	j.run("DROP TABLE %s", trial)
}

// orphans counts the rows that refer to no row, in the table and in each that refers to it. It leaves
// out a table that SQLite can't check, as when drizzle-kit has dropped the index of its parent's key.
func (j *job) orphans() map[string]int {
	counts := map[string]int{}
	for _, table := range j.values(`SELECT name FROM main.sqlite_schema AS s WHERE type = 'table' AND rootpage > 0 AND (name = %[1]s
		OR EXISTS (SELECT 1 FROM pragma_foreign_key_list(s.name, 'main') WHERE "table" = %[1]s COLLATE NOCASE))`, text(j.table)) {
		count := j.value("SELECT count(*) FROM pragma_foreign_key_check(%s, 'main')", text(table))
		if failure, ok := errors.AsType[*hrana.Error](j.err); ok && strings.HasPrefix(failure.Message, "foreign key mismatch") {
			j.err = nil
			continue
		}
		counts[table], _ = strconv.Atoi(count) // "" only after an error
	}
	return counts
}
