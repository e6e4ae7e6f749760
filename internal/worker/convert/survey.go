package convert

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"math"
	"slices"
	"strings"

	"paddock/api"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/alter"
	"paddock/internal/worker/engine/sqlite"
	"paddock/internal/worker/engine/sqlite/core"
	"paddock/internal/worker/pages/sqlitefile"
)

// isContentsFault says whether a statement would fail again on the same content.
func isContentsFault(err error) bool {
	_, own := errors.AsType[*sqlcall.Error](err)
	return own || api.CodeOf(err) == api.TooLarge || errors.Is(err, sqlitefile.ErrDamaged)
}

const unordered = "row not in PRIMARY KEY order for "

// A mismatch is the first sign that a table and its indexes disagree. The zero one says that there is none.
type mismatch struct {
	evidence string
	index    []sqlite.Definition // the one that it concerns, if that was asked about. Other damage is beyond a rebuild, which might spread it
}

// suspects takes some indexes of one table, and returns the first that is shown to disagree with it.
// It doesn't go on, since SQLite's check reads a whole index on an expression for each row that it misses there.
func (c *check) suspects(indexes []sqlite.Definition) ([]sqlite.Definition, error) {
	if first := indexes[0]; core.IsVirtual(first.Kind, first.SQL) {
		return c.compareSearch(first)
	}
	usual, err := c.compareIndexes(indexes)
	if err != nil || usual.evidence == "" {
		return nil, err
	}
	if key := indexes[0]; key.Kind == "table" && len(usual.index) > 0 { // the other indexes take their order from it
		if finding, err := c.firstFinding(quickCheck, key.Table); finding == unordered+key.Name {
			return indexes[:1], nil
		} else if err != nil && !isContentsFault(err) {
			return nil, err
		}
	}
	return usual.index, nil
}

func (c *check) compareIndexes(indexes []sqlite.Definition) (mismatch, error) {
	compare := c.spareEntries
	switch finding, err := c.firstFinding(fullCheck, indexes[0].Table); {
	case isContentsFault(err): // which says nothing of any index
		compare = c.otherEntries
	case err != nil:
		return mismatch{}, err
	case finding != "":
		for i, index := range indexes {
			if name := index.Name; strings.HasSuffix(finding, " index "+name) || strings.HasPrefix(finding, "index "+name+" stores ") || finding == unordered+name {
				return mismatch{finding, indexes[i : i+1]}, nil
			}
		}
		return mismatch{evidence: finding}, nil
	}
	for i := 0; i < len(indexes) && !c.Conn().Broken(); i++ {
		if evidence, err := compare(indexes[i]); err == nil && evidence != "" {
			return mismatch{indexes[i].Name + " has " + evidence, indexes[i : i+1]}, nil
		} else if err != nil && !isContentsFault(err) {
			return mismatch{}, err
		}
	}
	return mismatch{}, nil
}

// otherEntries reads the values of an index from it and from its table, and describes any difference.
func (c *check) otherEntries(index sqlite.Definition) (string, error) {
	q, err := c.entryQueries(index)
	if q.kept == "" {
		return "", err
	}
	evidence, err := c.compareRows(q.kept, q.due, false)
	if err != nil || evidence != "" || q.fixedOrder {
		return evidence, err
	}
	return c.compareRows(q.kept+q.orderBy, q.due+q.orderBy, true)
}

// entryQueries give the entries that an index has kept, and those that are due.
type entryQueries struct {
	kept, due  string
	orderBy    string // the index's own order, to follow either
	order      []sortColumn
	fixedOrder bool // it has only the collations that are part of SQLite's file format
}

func (c *check) entryQueries(index sqlite.Definition) (q entryQueries, _ error) {
	columns, err := c.query(`SELECT cid, name, lower(coll), iif("desc", 'DESC', '') FROM pragma_index_xinfo(%s, 'main') WHERE key OR %t`,
		sqltext.QuoteText(index.Name), index.Kind == "index")
	if err != nil || len(columns) == 0 {
		return q, err
	}
	const rowID, expression = int64(-1), int64(-2)
	terms, order := make([]string, len(columns)), make([]string, len(columns))
	q.fixedOrder = true
	for i, column := range columns {
		switch column[0] {
		case rowID:
			terms[i] = "_rowid_"
		case expression:
			terms[i] = alter.Term(index.SQL, i)
		default:
			terms[i] = sqltext.QuoteName(fmt.Sprint(column[1]))
		}
		collation := fmt.Sprint(column[2])
		order[i] = fmt.Sprintf("%d COLLATE %s %s", i+1, sqltext.QuoteName(collation), column[3])
		q.order = append(q.order, sortColumn{collation, column[3] != ""})
		q.fixedOrder = q.fixedOrder && slices.Contains([]string{"binary", "nocase", "rtrim"}, collation)
	}
	by, condition := "NOT INDEXED", "1" // for the key of a table WITHOUT ROWID
	if index.Kind == "index" {
		by, condition = "INDEXED BY "+sqltext.QuoteName(index.Name), cmp.Or(alter.Condition(index.SQL), "1")
	}
	q.kept = fmt.Sprintf("SELECT %s FROM main.%s %s WHERE %s", strings.Join(terms, ", "), sqltext.QuoteName(index.Table), by, condition)
	q.due = fmt.Sprintf("SELECT +(%s) FROM main.%s NOT INDEXED WHERE CASE WHEN %s THEN 1 END", strings.Join(terms, "), +("), sqltext.QuoteName(index.Table), condition)
	q.orderBy = " ORDER BY " + strings.Join(order, ", ")
	return q, nil
}

const otherOrder = "the right entries in another order"

// compareRows describes any difference between the entries that an index has kept, and those that are due.
func (c *check) compareRows(kept, due string, ordered bool) (string, error) {
	sums := [2]rowSum{{ordered: ordered}, {ordered: ordered}}
	for i, sql := range []string{kept, due} {
		if err := c.scan(sql, &sums[i]); sql == due && codeOf(err) == "SQLITE_ERROR" {
			_, err = c.query("%s LIMIT 0", due) // which fails too if only a function is missing
			return "an entry that can no longer be computed", err
		} else if err != nil {
			return "", err
		}
	}
	if sums[0].sum == sums[1].sum {
		return "", nil
	} else if ordered {
		return otherOrder, nil
	}
	return fmt.Sprintf("entries whose sum is off by %d", sums[0].sum-sums[1].sum), nil
}

// A rowSum is a checksum of rows. A whole float counts as its integer, which is how SQLite may store it.
type rowSum struct {
	sum     uint64
	ordered bool
}

var rowSeed = maphash.MakeSeed()

func (*rowSum) Begin(sqlcall.Columns) {}

func (s *rowSum) Row(values []sqlcall.Value) error {
	var sum uint64
	for _, v := range values {
		kind, own := v.Type, uint64(0)
		switch {
		case kind == sqlcall.Integer:
			own = uint64(v.Int)
		case kind == sqlcall.Float && v.Float == math.Trunc(v.Float) && v.Float >= -1<<63 && v.Float < 1<<63:
			kind, own = sqlcall.Integer, uint64(int64(v.Float))
		case kind == sqlcall.Float:
			own = math.Float64bits(v.Float)
		case kind != sqlcall.Null:
			own = maphash.Bytes(rowSeed, v.Bytes)
		}
		sum = maphash.Comparable(rowSeed, [3]uint64{sum, uint64(kind), own})
	}
	if s.ordered {
		s.sum = maphash.Comparable(rowSeed, s.sum)
	}
	s.sum += sum
	return nil
}

// firstFinding returns the first damage that SQLite's check finds in a table or its indexes, or "".
func (c *check) firstFinding(pragma, table string) (string, error) {
	if _, err := c.query("PRAGMA ignore_check_constraints = ON"); err != nil {
		return "", err
	}
	var found countedFindings
	err := c.Execute(&sqlcall.Step{SQL: sqlcall.SQL{Text: fmt.Appendf(nil, "PRAGMA main.%s(%s)", pragma, sqltext.QuoteName(table))}}, &found)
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

func (f *countedFindings) Row(values []sqlcall.Value) error {
	f.count++
	return f.findings.Row(values)
}

// spareEntries says so if a partial index holds rows that don't meet its condition, which SQLite's check overlooks.
func (c *check) spareEntries(index sqlite.Definition) (string, error) {
	condition := alter.Condition(index.SQL)
	if condition == "" {
		return "", nil
	}
	rows, err := c.query("SELECT rootpage, (SELECT count(*) FROM main.%s NOT INDEXED WHERE CASE WHEN %s THEN 1 END) FROM main.sqlite_schema WHERE type = 'index' AND name = %s",
		sqltext.QuoteName(index.Table), condition, sqltext.QuoteText(index.Name))
	if err != nil {
		return "", err
	}
	header, err := headerOf(c.file)
	if err != nil {
		return "", err
	}
	geometry, err := header.Geometry()
	if err != nil {
		return "", err
	}
	root, _ := rows[0][0].(int64)
	entries, err := c.countEntries(geometry, uint32(root))
	if err != nil || rows[0][1] == entries {
		return "", err
	}
	return fmt.Sprintf("%d entries for %d rows", entries, rows[0][1]), nil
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

// compareSearch returns an FTS5 index if it disagrees with its content.
func (c *check) compareSearch(search sqlite.Definition) ([]sqlite.Definition, error) {
	_, err := c.query("INSERT INTO main.%s(%[1]s, rank) VALUES ('integrity-check', 1)", sqltext.QuoteName(search.Name))
	if codeOf(err) == "SQLITE_CORRUPT" {
		return []sqlite.Definition{search}, nil
	} else if isContentsFault(err) {
		return nil, nil
	}
	return nil, err
}
