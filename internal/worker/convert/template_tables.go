package convert

import (
	"errors"
	"fmt"
	"strings"

	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/alter"
)

// These clean the kinds of virtual table for [Converter.Forget]. Each takes the table's quoted name.

// runAll runs a statement for each line of a script, up to the first error.
func runAll(run query, script string, args ...any) error {
	for format := range strings.Lines(script) {
		if _, err := run(format+"%.0[1]s", args...); err != nil { // so that no argument counts as left over
			return err
		}
	}
	return nil
}

// columnsOf returns a table's quoted columns as a list, and how many there are.
func columnsOf(run query, name string) (list string, count int, _ error) {
	rows, err := run("PRAGMA main.table_info(%s)", name)
	names := make([]string, len(rows))
	for i, row := range rows {
		names[i] = sqltext.QuoteName(fmt.Sprint(row[1]))
	}
	return strings.Join(names, ", "), len(names), err
}

// refill makes an R*Tree anew, since its nodes keep the cells that were deleted from their ends.
func refill(run query, name, create string) error {
	columns, _, err := columnsOf(run, name)
	if err != nil {
		return err
	}
	if module, _, _ := alter.VirtualTableOf(create); module == "geopoly" { // whose rowid is no column
		columns = "rowid, " + columns
	}
	return runAll(run, `CREATE TABLE temp.libsql_rows AS SELECT %[2]s FROM main.%[1]s
		DROP TABLE main.%[1]s
		%[3]s
		INSERT INTO main.%[1]s(%[2]s) SELECT * FROM temp.libsql_rows
		DROP TABLE temp.libsql_rows`, name, columns, create)
}

var errStaleWords = errors.New("it has words that the rows of its content table lack")

// checkWords fails unless each entry of an FTS5 index is one that its content table would give. The index isn't
// left rebuilt, since it may be meant to cover only some of those rows.
func checkWords(run query, name string) error {
	err := runAll(run, `CREATE VIRTUAL TABLE temp.libsql_words USING fts5vocab(main, %[1]s, instance)
		CREATE TABLE temp.libsql_found AS SELECT * FROM temp.libsql_words
		SAVEPOINT libsql_trial
		INSERT INTO main.%[1]s(%[1]s) VALUES ('rebuild')`, name)
	if err != nil {
		return err
	}
	switch stale, err := run("SELECT * FROM temp.libsql_found EXCEPT SELECT * FROM temp.libsql_words LIMIT 1"); {
	case err != nil:
		return err
	case len(stale) > 0:
		return errStaleWords
	}
	return runAll(run, `ROLLBACK TO libsql_trial
		RELEASE libsql_trial
		DROP TABLE temp.libsql_words
		DROP TABLE temp.libsql_found`, name)
}

// merge rewrites an FTS5 index from its live entries. FTS5 wouldn't if it had only one segment, though that may name
// deleted words. So a row comes and goes first.
func merge(run query, name string) error {
	columns, count, err := columnsOf(run, name)
	if err != nil {
		return err
	}
	const rowID = "-9223372036854775807"
	row := rowID + strings.Repeat(", 'passing'", count)
	if _, err := run("INSERT INTO main.%s(rowid, %s) VALUES (%s)", name, columns, row); err != nil {
		return err
	}
	if _, err := run("INSERT INTO main.%s(%[1]s, rowid, %s) VALUES ('delete', %s)", name, columns, row); err != nil {
		// A table with contentless_delete takes only this form, and no other without content does.
		if _, err := run("DELETE FROM main.%s WHERE rowid = %s", name, rowID); err != nil {
			return err
		}
	}
	_, err = run("INSERT INTO main.%s(%[1]s) VALUES ('optimize')", name)
	return err
}
