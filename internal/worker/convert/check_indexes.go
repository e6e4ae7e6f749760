package convert

import (
	"cmp"
	"fmt"
	"slices"

	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/sqlite"
	"paddock/internal/worker/engine/sqlite/core"
	"paddock/internal/worker/pages/sqlitefile"
)

// verifyIndexes follows one of SQLite's checks, and compares with their tables the indexes that it has passed over.
// Even the full one leaves a table at its first failing column.
func (c *check) verifyIndexes(pragma string) error {
	schema, err := c.definitions()
	for _, index := range schema {
		if index.Kind != "index" {
			continue
		}
		evidence, err := c.spareEntries(index)
		if err != nil && !failsOnContent(err) {
			return err
		}
		if evidence == "" && (pragma == quickCheck || c.uncomputed[core.Fold(index.Table)]) {
			evidence, err = c.judgeByScans(index)
		}
		if evidence != "" {
			return fmt.Errorf("the index %s disagrees with its table (%s): run REINDEX on the file", sqltext.QuoteName(index.Name), evidence)
		} else if err != nil && !failsOnContent(err) {
			return err
		}
	}
	return err
}

// failsOnContent says whether a query has failed on an expression, which tells nothing of any index.
func failsOnContent(err error) bool { return codeOf(err) == "SQLITE_ERROR" }

// judgeByScans describes what is wrong with an index. Where the scans leave a doubt, SQLite's own check has the last word if it can finish.
func (c *check) judgeByScans(index sqlite.Definition) (string, error) {
	evidence, err := c.scanIndex(index)
	if evidence == "" && !failsOnContent(err) {
		return "", err
	}
	finding, err := c.firstFinding(fullCheck, index.Table)
	if isContentsFault(err) {
		return evidence, nil
	}
	return finding, err
}

// scanIndex reads an index and its table once each, from end to end. It compares checksums of their entries, and each entry with the one before.
func (c *check) scanIndex(index sqlite.Definition) (string, error) {
	q, err := c.entryQueries(index)
	if err != nil || !q.fixedOrder {
		return c.otherEntries(index)
	}
	unique, err := c.query(`SELECT count(*) FROM pragma_index_list(%s, 'main') AS i, pragma_index_info(i.name, 'main') WHERE i.name = %s AND "unique"`,
		sqltext.QuoteText(index.Table), sqltext.QuoteText(index.Name))
	if err != nil {
		return "", err
	}
	keyColumns, _ := unique[0][0].(int64)
	kept, due := orderedEntries{order: q.order, uniqueColumns: int(keyColumns)}, rowSum{}
	if err := cmp.Or(c.scan(q.kept+q.orderBy, &kept), c.scan(q.due, &due)); err != nil {
		return "", err
	} else if kept.rowSum != due {
		return "it has other entries", nil
	}
	return kept.fault, nil
}

// A sortColumn says how one of an index's columns is ordered.
type sortColumn struct {
	collation  string // folded
	descending bool
}

// orderedEntries sums an index's entries, and notes if one doesn't follow the one before.
type orderedEntries struct {
	rowSum
	order         []sortColumn
	uniqueColumns int // 0 unless the index is unique
	rows          sqlite.Table
	fault         string
}

func (e *orderedEntries) Row(values []sqlcall.Value) error {
	if err := cmp.Or(e.rowSum.Row(values), e.rows.Row(values)); err != nil || len(e.rows) < 2 {
		return err
	}
	before, entry := e.rows[0], e.rows[1]
	e.rows = append(e.rows[:0], entry)
	for i, column := range e.order {
		order := sqlitefile.CompareValues(before[i], entry[i], column.collation)
		switch {
		case order == 0:
			continue
		case order > 0 != column.descending:
			e.fault = "its entries are out of order"
		case 0 < e.uniqueColumns && e.uniqueColumns <= i && !slices.Contains(entry[:e.uniqueColumns], nil):
			e.fault = "it is unique, and two rows have one key"
		}
		break
	}
	return nil
}
