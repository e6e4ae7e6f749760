package convert

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/alter"
	"paddock/internal/worker/engine/sqlite"
	"paddock/internal/worker/pages/sqlitefile"
)

// Below the fourth level an application may write its indexes with case_sensitive_like on, so an index that either setting explains
// isn't wrong. This file goes with the third level.

// verifyUnderEitherLike goes on with a check that has failed with the setting off.
func (c *check) verifyUnderEitherLike(failure error) error {
	if c.caseSensitively(c.verifyAll) == nil {
		return nil // its application sets that
	} else if c.mixesLikes() {
		return c.verify(quickCheck)
	}
	return failure
}

// mixesLikes says whether some indexes depend on case_sensitive_like, and all others agree with their tables. An application
// may set that while its migrations don't, and SQLite's check then fails with either setting.
func (c *check) mixesLikes() (some bool) {
	indexes, _ := c.query("SELECT name, tbl_name, coalesce(sql, '') FROM main.sqlite_schema WHERE type = 'index'")
	for _, row := range indexes {
		off, on, err := c.underBothSettings(sqlite.Definition{Kind: "index", Name: fmt.Sprint(row[0]), Table: fmt.Sprint(row[1]), SQL: fmt.Sprint(row[2])})
		if err != nil || off == on && off != "" {
			return false
		}
		some = some || off != on
	}
	return some
}

// suspectsUnderEitherLike goes on with [check.suspects], which has found a mismatch with the setting off.
func (c *check) suspectsUnderEitherLike(indexes []sqlite.Definition, usual mismatch) ([]sqlite.Definition, error) {
	var sensitive mismatch
	if err := c.caseSensitively(func() (err error) {
		sensitive, err = c.compareIndexes(indexes)
		return err
	}); err != nil || sensitive.evidence == "" || len(usual.index)+len(sensitive.index) == 0 {
		return nil, err
	}
	for _, index := range slices.Concat(usual.index, sensitive.index) {
		if likes, err := c.mayLike(index); !likes {
			return []sqlite.Definition{index}, err
		}
	}
	// Each stream has its own setting, so the application may have caused this mismatch, which hides any other.
	for i, index := range indexes {
		off, on, err := c.underBothSettings(index)
		wrong := off == on && (off != "" || sensitive.evidence == usual.evidence && slices.Contains(usual.index, index))
		// With the setting on, a LIKE on the first column reads only a range of the index, so the check may have found more.
		if err == nil && off != on && off != "" && (on != "" || slices.Contains(sensitive.index, index)) {
			var need remedy
			need, err = c.remedyFor(index)
			wrong = need != noRemedy
		}
		if err != nil || wrong {
			return indexes[i : i+1], err
		}
	}
	return nil, nil
}

// mayLike says whether an index may depend on how LIKE treats case.
func (c *check) mayLike(index sqlite.Definition) (bool, error) {
	schema, err := c.definitions()
	return err == nil && slices.Contains(sqlite.LikeIndexes(schema), index), err
}

// underBothSettings returns an index's [check.otherEntries] with case_sensitive_like off, and on.
func (c *check) underBothSettings(index sqlite.Definition) (off, on string, err error) {
	if c.Conn().Broken() {
		return "", "", nil
	}
	if off, err = c.otherEntries(index); off == otherOrder { // so it was written with that setting
		return off, off, nil
	} else if err == nil {
		err = c.caseSensitively(func() (err error) {
			on, err = c.otherEntries(index)
			return err
		})
	}
	if isContentsFault(err) {
		return "", "", nil
	}
	return off, on, err
}

func (c *check) caseSensitively(fn func() error) error {
	if _, err := c.query("PRAGMA case_sensitive_like = ON"); err != nil {
		return err
	}
	failure := fn()
	if c.Conn().Broken() {
		return failure
	}
	_, err := c.query("PRAGMA case_sensitive_like = OFF")
	return cmp.Or(failure, err)
}

// remedyUnderEitherLike returns that for an index which a survey has found wrong.
func (r *repair) remedyUnderEitherLike(d sqlitefile.Dialect, index sqlite.Definition) (need remedy, err error) {
	if need = rebuildUsually; r.fourth {
		return need, nil
	}
	err = r.examine(d, func(c *check) error {
		likes, err := c.mayLike(index)
		if !likes {
			return err
		}
		off, on, err := c.underBothSettings(index)
		if err == nil && off != on {
			need, err = c.remedyFor(index)
		}
		return err
	})
	return need, err
}

// A remedy is what a repair does to an index that disagrees with its table under both settings of case_sensitive_like.
type remedy uint8

const (
	noRemedy         remedy = iota // the application has made it so, by writing with both
	rebuildUsually                 // which only changes or takes out entries that neither setting gives
	rebuildSensitive               // likewise
	setItAside                     // no mix of the settings explains it, and only the application knows which it needs
)

// remedyFor compares each entry of such an index with those that either setting gives.
func (c *check) remedyFor(index sqlite.Definition) (remedy, error) {
	q, err := c.entryQueries(index)
	run := func(format string, args ...any) (rows sqlite.Table) {
		if err == nil {
			rows, err = c.query(format, args...)
		}
		return rows
	}
	fill := func(name, query string) error {
		run("DROP TABLE IF EXISTS temp.%s", name)
		run("CREATE TABLE temp.%s AS %s LIMIT 0", name, q.due) // whose columns have no affinity
		run("INSERT INTO temp.%s %s", name, query)
		return err
	}
	if fill("kept", q.kept) == nil && fill("usual", q.due) == nil {
		err = c.caseSensitively(func() error { return fill("sensitive", q.due) })
	}
	exceeds := func(a, operator, b, other string) bool {
		return len(run("SELECT * FROM temp.%s %s SELECT * FROM temp.%s EXCEPT SELECT * FROM temp.%s LIMIT 1", a, operator, b, other)) > 0
	}
	isJust := func(setting, other string) bool {
		return !exceeds(setting, "EXCEPT", "kept", "kept") && !exceeds("kept", "INTERSECT", other, setting)
	}
	var disorder string
	if err == nil && !q.fixedOrder {
		disorder, err = c.compareRows(q.kept+q.orderBy, "SELECT * FROM temp.kept"+q.orderBy, true)
	}
	need, partial := noRemedy, alter.Condition(index.SQL) != ""
	if err == nil && partial {
		need, err = c.remedyByRows(index)
	}
	switch {
	case disorder != "":
		need = setItAside
	case need != noRemedy:
	case isJust("usual", "sensitive"):
		need = rebuildUsually
	case isJust("sensitive", "usual"):
		need = rebuildSensitive
	// A partial index keeps the entry of a row that is deleted under the other setting.
	case exceeds("usual", "INTERSECT", "sensitive", "kept"), !partial && exceeds("kept", "EXCEPT", "usual", "sensitive"):
		need = setItAside
	}
	if codeOf(err) == "SQLITE_FULL" { // it is wrong either way, and the disk can't spare the room to learn why
		return setItAside, nil
	} else if isContentsFault(err) {
		return noRemedy, nil
	}
	return need, err
}

// remedyByRows goes by the copies of a partial index's entries, without their computed values. If it has just the rows that
// one setting chooses, a rebuild with that setting brings in no row and takes out none.
func (c *check) remedyByRows(index sqlite.Definition) (remedy, error) {
	columns, err := c.query(`SELECT cid = -1 OR cid IN (SELECT cid FROM pragma_table_xinfo(%s, 'main') WHERE hidden <> 2) FROM pragma_index_xinfo(%s, 'main')`,
		sqltext.QuoteText(index.Table), sqltext.QuoteText(index.Name))
	var all, stored []string
	for i, column := range columns {
		if all = append(all, fmt.Sprint("c", i)); column[0] == int64(1) {
			stored = append(stored, all[i])
		}
	}
	rowsOf := func(name string) string {
		return fmt.Sprintf("WITH e(%s) AS (SELECT * FROM temp.%s) SELECT %s FROM e", strings.Join(all, ", "), name, strings.Join(stored, ", "))
	}
	var off, on string
	if err == nil {
		off, err = c.compareRows(rowsOf("kept"), rowsOf("usual"), false)
	}
	if err == nil {
		on, err = c.compareRows(rowsOf("kept"), rowsOf("sensitive"), false)
	}
	switch {
	case err != nil, (off == "") == (on == ""):
		return noRemedy, err
	case off == "":
		return rebuildUsually, nil
	}
	return rebuildSensitive, nil
}
