package engine

import (
	"paddock/internal/worker/engine/alter"
	"paddock/internal/worker/engine/sqlite"
)

// A remedy is what a mend does to an index that disagrees with its table under both settings of case_sensitive_like.
type remedy uint8

const (
	noRemedy         remedy = iota // the application has made it so, by writing with both
	rebuildUsually                 // which only takes out entries that neither setting gives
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
	need := noRemedy
	switch partial := alter.Condition(index.SQL) != ""; {
	case disorder != "":
		need = setItAside
	case isJust("usual", "sensitive"):
		need = rebuildUsually
	case isJust("sensitive", "usual"):
		need = rebuildSensitive
	// A partial index keeps the entry of a row that is deleted under the other setting.
	case exceeds("usual", "INTERSECT", "sensitive", "kept"), !partial && exceeds("kept", "EXCEPT", "usual", "sensitive"):
		need = setItAside
	}
	if isContentsFault(err) {
		return noRemedy, nil
	}
	return need, err
}
