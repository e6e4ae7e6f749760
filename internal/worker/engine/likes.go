package engine

import (
	"fmt"
	"strings"

	"paddock/internal/worker/engine/alter"
	"paddock/internal/worker/engine/sqlite"
)

// A remedy is what a mend does to an index that disagrees with its table under both settings of case_sensitive_like.
type remedy uint8

const (
	noRemedy         remedy = iota // the application has made it so, by writing with both
	rebuildUsually                 // which only changes or takes out entries that neither setting gives
	rebuildSensitive               // likewise
	setItAside                     // no mix of the settings explains it, and only the application knows which it needs
)

// remedyFor compares each entry of such an index with those that either setting gives.
func (c *check) remedyFor(index sqlite.Definition) (remedy, error) {
	kept, due, sorted, err := c.entryQueries(index)
	run := func(format string, args ...any) (rows table) {
		if err == nil {
			rows, err = c.query(format, args...)
		}
		return rows
	}
	fill := func(name, query string) error {
		run("DROP TABLE IF EXISTS temp.%s", name)
		run("CREATE TABLE temp.%s AS %s LIMIT 0", name, due) // whose columns have no affinity
		run("INSERT INTO temp.%s %s", name, query)
		return err
	}
	if fill("kept", kept) == nil && fill("usual", due) == nil {
		err = c.caseSensitively(func() error { return fill("sensitive", due) })
	}
	exceeds := func(a, operator, b, other string) bool {
		return len(run("SELECT * FROM temp.%s %s SELECT * FROM temp.%s EXCEPT SELECT * FROM temp.%s LIMIT 1", a, operator, b, other)) > 0
	}
	isJust := func(setting, other string) bool {
		return !exceeds(setting, "EXCEPT", "kept", "kept") && !exceeds("kept", "INTERSECT", other, setting)
	}
	var disorder string
	if err == nil && sorted != "" {
		disorder, err = c.compareRows(kept+sorted, "SELECT * FROM temp.kept"+sorted, true)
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
		quoteText(index.Table), quoteText(index.Name))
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
