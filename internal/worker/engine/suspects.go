package engine

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"paddock/api"
	"paddock/internal/base/hrana"
	"paddock/internal/worker/engine/alter"
	"paddock/internal/worker/engine/sqlite"
	"paddock/internal/worker/engine/sqlite/core"
	"paddock/internal/worker/pages/sqlitefile"
)

// isContentsFault says whether a statement would fail again on the same content.
func isContentsFault(err error) bool {
	_, own := errors.AsType[*hrana.Error](err)
	return own || api.CodeOf(err) == api.TooLarge || errors.Is(err, sqlitefile.ErrDamaged)
}

// suspects takes some indexes of one table, and returns the first that disagrees with it, or all if it can't tell.
// It doesn't go on, since SQLite's check reads a whole index on an expression for each row that it misses there.
func (c *check) suspects(indexes []sqlite.Definition) (found []sqlite.Definition, err error) {
	if first := indexes[0]; !core.IsVirtual(first.Kind, first.SQL) {
		found, err = c.compareIndexes(indexes)
	} else {
		err = c.compareSearch(first)
	}
	if isContentsFault(err) {
		return indexes, nil
	}
	return found, err
}

func (c *check) compareIndexes(indexes []sqlite.Definition) ([]sqlite.Definition, error) {
	finding, err := c.firstFinding(fullCheck, indexes[0].Table)
	for i := 0; i < len(indexes) && err == nil; i++ {
		name := indexes[i].Name
		wrong := strings.HasSuffix(finding, " index "+name) || strings.HasPrefix(finding, "index "+name+" stores ") || finding == "row not in PRIMARY KEY order for "+name
		if finding == "" {
			wrong, err = c.hasSpareEntries(indexes[i])
		}
		if wrong {
			return indexes[i : i+1], err
		}
	}
	return nil, err // any other damage is beyond a rebuild, which might spread it
}

// firstFinding returns the first damage that SQLite's check finds in a table or its indexes, or "".
func (c *check) firstFinding(pragma, table string) (string, error) {
	if _, err := c.query("PRAGMA ignore_check_constraints = ON"); err != nil {
		return "", err
	}
	var found countedFindings
	err := c.execute(&hrana.Step{SQL: hrana.SQL{Text: fmt.Appendf(nil, "PRAGMA main.%s(%s)", pragma, quoteName(table))}}, &found)
	const most = 100 // after which the check of one table ends
	if found.damage != "" {
		return found.damage, nil
	} else if found.count >= most {
		return "", sqlitefile.ErrDamaged
	}
	return "", err
}

type countedFindings struct {
	findings
	count int
}

func (f *countedFindings) Row(values []hrana.Value) error {
	f.count++
	return f.findings.Row(values)
}

// hasSpareEntries says whether a partial index holds rows that don't meet its condition, which SQLite's check overlooks.
func (c *check) hasSpareEntries(index sqlite.Definition) (bool, error) {
	condition := alter.Condition(index.SQL)
	if condition == "" {
		return false, nil
	}
	rows, err := c.query("SELECT rootpage, (SELECT count(*) FROM main.%s NOT INDEXED WHERE CASE WHEN %s THEN 1 END) FROM main.sqlite_schema WHERE type = 'index' AND name = %s",
		quoteName(index.Table), condition, quoteText(index.Name))
	if err != nil {
		return false, err
	}
	header, err := headerOf(c.file)
	if err != nil {
		return false, err
	}
	geometry, err := header.Geometry()
	if err != nil {
		return false, err
	}
	root, _ := rows[0][0].(int64)
	entries, err := c.countEntries(geometry, uint32(root))
	return rows[0][1] != entries, err
}

// countEntries counts those of an index beneath a page. SQLite's check must have passed the tree.
func (c *check) countEntries(g sqlitefile.Geometry, number uint32) (int64, error) {
	page := make([]byte, g.Usable)
	if _, err := c.file.ReadAt(page, int64(number-1)*int64(g.PageSize)); err != nil {
		return 0, err
	}
	node, err := sqlitefile.ParseNode(page, number)
	entries := int64(node.Len())
	for i := 0; err == nil && !node.Leaf() && i <= node.Len(); i++ {
		var more int64
		more, err = c.countEntries(g, node.Child(i))
		entries += more
	}
	return entries, cmp.Or(err, c.Tick())
}

// compareSearch fails if an FTS5 index disagrees with its content. One with only some of another table's rows passes, since that may be meant.
func (c *check) compareSearch(search sqlite.Definition) error {
	_, content, _ := sqlite.VirtualTableOf(search.SQL)
	if content != "" {
		whole, err := c.query("SELECT (SELECT count(*) FROM main.%s) = (SELECT count(*) FROM main.%s)", quoteName(search.Name+"_docsize"), quoteName(content))
		if isContentsFault(err) {
			return nil
		} else if err != nil || whole[0][0] != int64(1) {
			return err
		}
	}
	_, err := c.query("INSERT INTO main.%s(%[1]s, rank) VALUES ('integrity-check', 1)", quoteName(search.Name))
	return err
}
