package convert

import (
	"errors"
	"fmt"
	"slices"

	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/sqlite"
	"paddock/internal/worker/engine/sqlite/core"
)

// verifyEachTable goes on with a check that failed, if the cause is a virtual column that can't be computed for some row.
// That is no damage, since SQLite adds such a column without a look at the rows. The check had passed the pages by then.
func (c *check) verifyEachTable(pragma string, failure error) error {
	tables, err := c.query("SELECT name FROM main.sqlite_schema WHERE type = 'table'")
	if err != nil || !slices.ContainsFunc(tables, func(row []any) bool { return c.failsToCompute(fmt.Sprint(row[0]), failure) }) {
		return failure
	}
	c.uncomputed = map[string]bool{}
	for _, row := range tables {
		table := fmt.Sprint(row[0])
		if damage, err := c.firstFinding(pragma, table); damage != "" {
			return fmt.Errorf("PRAGMA %s says: %s", pragma, damage)
		} else if err != nil && !c.failsToCompute(table, err) {
			return fmt.Errorf("check the table %s: %w", sqltext.QuoteName(table), err)
		} else if err != nil {
			c.uncomputed[core.Fold(table)] = true
		}
	}
	return nil
}

// definitions returns the rows of sqlite_schema.
func (c *check) definitions() ([]sqlite.Definition, error) {
	rows, err := c.query("SELECT type, name, tbl_name, coalesce(sql, '') FROM main.sqlite_schema")
	schema := make([]sqlite.Definition, len(rows))
	for i, row := range rows {
		schema[i] = sqlite.Definition{Kind: fmt.Sprint(row[0]), Name: fmt.Sprint(row[1]), Table: fmt.Sprint(row[2]), SQL: fmt.Sprint(row[3])}
	}
	return schema, err
}

// failsToCompute says whether a table has a virtual column that compiles, but gives this failure for some row.
func (c *check) failsToCompute(table string, failure error) bool {
	if own, is := errors.AsType[*sqlcall.Error](failure); !is || own.Code != "SQLITE_ERROR" {
		return false
	}
	columns, _ := c.query("SELECT name FROM pragma_table_xinfo(%s, 'main') WHERE hidden = 2", sqltext.QuoteText(table))
	return slices.ContainsFunc(columns, func(column []any) bool {
		read := func(limit int) error {
			_, err := c.query("SELECT count(typeof(%s)) FROM main.%s NOT INDEXED LIMIT %d", sqltext.QuoteName(fmt.Sprint(column[0])), sqltext.QuoteName(table), limit)
			return err
		}
		err := read(1)
		return err != nil && err.Error() == failure.Error() && read(0) == nil
	})
}
