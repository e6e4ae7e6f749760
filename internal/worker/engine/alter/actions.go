package alter

import (
	"slices"

	"paddock/internal/base/sqltext"
)

// Actions says where the ON DELETE and ON UPDATE of foreign keys must not run in a migration. Many tools run their files
// with foreign keys off, and some with them on. A file for the first kind may replace a parent, or delete it and then
// mend its children, and a cascade would take those rows. So where that could be meant, the file must say which it wants.
type Actions struct {
	steps
	lastWrite map[string]int // for each name, the last INSERT or UPDATE that has it, counted from 1
	last      int            // of all those
	done      int            // statements
	linked    []string       // the tables at either end of a key; nil if they must be read again
	said      bool           // the migration has set PRAGMA foreign_keys
	saidOff   bool           // which does nothing inside its own transaction
}

// WatchActions returns the watch for a migration that runs on conn.
func WatchActions(conn Conn, script []byte) *Actions {
	a, n := &Actions{steps: steps{conn: conn}, lastWrite: map[string]int{}}, 0
	for stmt, rest := sqltext.Cut(script); stmt != nil; stmt, rest = sqltext.Cut(rest) {
		if n++; !changesRows(stmt) || sqltext.Removes(stmt) {
			continue
		}
		a.last = n
		words := lex(string(stmt))
		for i, t := range words {
			if t.text[0] != '\'' || i > 0 && words[i-1].is("into", "update", "from", "join", ".") { // where a string is a name
				a.lastWrite[fold(t.name())] = n
			}
		}
	}
	return a
}

func changesRows(stmt []byte) bool {
	kind := sqltext.Classify(stmt)
	return kind == sqltext.Insert || kind == sqltext.Modify
}

// Barred is called before each statement, and says whether that must fail if a key's action would change a row.
func (a *Actions) Barred(stmt []byte) (bool, error) {
	a.done++
	if pragma, sets := sqltext.PragmaOf(stmt); sets && pragma == "foreign_keys" {
		a.said = true
		a.saidOff = slices.ContainsFunc(lex(string(stmt)), func(t token) bool { return slices.Contains(off, fold(t.name())) })
	}
	switch {
	case !changesRows(stmt):
		a.linked = nil
		return false, nil
	case a.said:
		return a.saidOff, nil
	case sqltext.Classify(stmt) == sqltext.Insert || sqltext.Starts(stmt, "update", "or", "replace"): // which deletes a row only to replace it
		return true, nil
	case a.last <= a.done:
		return false, nil
	case a.linked == nil:
		a.linked = []string{}
		for _, k := range a.keys() {
			a.linked = append(a.linked, fold(k.child), fold(k.parent))
		}
	}
	return slices.ContainsFunc(a.linked, func(table string) bool { return a.lastWrite[table] > a.done }), a.err
}

var off = []string{"0", "off", "no", "false"}
