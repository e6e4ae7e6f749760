package alter

import (
	"slices"

	"paddock/internal/base/sqltext"
)

// Drops watches the tables that a migration drops.
//
// With foreign keys on, DROP TABLE first deletes every row, and that cascades. Most tools run their
// files with them off, and rebuild a table by dropping it. So a table that others refer to is
// dropped with them off, and the migration fails if that has left new orphans at its end.
type Drops struct {
	steps
	untouched map[string]bool // the keys at the first drop, less those whose parent has been dropped
}

// WatchDrops returns the watch for a migration that runs on conn.
func WatchDrops(conn Conn) *Drops { return &Drops{steps: steps{conn: conn}} }

// Before is called before each statement. It says whether to turn foreign keys off for that one.
func (d *Drops) Before(stmt []byte) (unenforced bool, _ error) {
	if !sqltext.Starts(stmt, "drop", "table") || d.value("PRAGMA foreign_keys") != "1" {
		return false, d.err
	}
	table, keys := droppedTable(stmt), d.keys()
	refers := func(k key) bool { return sameName(k.parent, table) }
	if !slices.ContainsFunc(keys, refers) {
		return false, d.err
	}
	if d.untouched == nil {
		d.untouched = map[string]bool{}
		for _, k := range keys {
			d.untouched[k.id()] = true
		}
	}
	keys = slices.DeleteFunc(keys, func(k key) bool { return !refers(k) || !d.untouched[k.id()] })
	for _, k := range keys {
		delete(d.untouched, k.id())
	}
	d.noteOrphans(keys)
	return true, d.err
}

// Check is called after the migration's last statement.
func (d *Drops) Check() error {
	if d.untouched != nil {
		d.checkOrphans(slices.DeleteFunc(d.keys(), func(k key) bool { return d.untouched[k.id()] }),
			". DROP TABLE doesn't cascade in a migration: if those rows should go, delete them first")
	}
	return d.err
}

// droppedTable returns the last name in a DROP TABLE.
func droppedTable(stmt []byte) string {
	t := slices.DeleteFunc(lex(string(stmt)), func(t token) bool { return t.is(";") })
	return t[len(t)-1].name()
}
