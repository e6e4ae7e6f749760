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
//
// Every key is checked then. SQLite keeps one count of broken keys, and putting the dropped rows back
// takes their children off it, though they were never on it. That hides any other key's.
type Drops struct {
	steps
	drops   bool // the migration has a DROP TABLE
	noted   bool // its orphans, before it first wrote with foreign keys on
	dropped bool // a table, with them turned off for that
}

const beforeDrops census = "libsql_orphans_before_migration"

// WatchDrops returns the watch for a migration that runs on conn.
func WatchDrops(conn Conn, script []byte) *Drops {
	d := &Drops{steps: steps{conn: conn}}
	for stmt, rest := sqltext.Cut(script); stmt != nil && !d.drops; stmt, rest = sqltext.Cut(rest) {
		d.drops = isDrop(stmt)
	}
	return d
}

func isDrop(stmt []byte) bool { return sqltext.Starts(stmt, "drop", "table") }

// Before is called before each statement. It says whether to turn foreign keys off for that one.
func (d *Drops) Before(stmt []byte) (unenforced bool, _ error) {
	matters := isDrop(stmt) || d.drops && !d.noted && sqltext.Classify(stmt).Writes()
	if !matters || d.value("PRAGMA foreign_keys") != "1" {
		return false, d.err
	}
	keys := d.keys()
	if !d.noted {
		d.noteOrphans(beforeDrops, keys)
		d.noted = true
	}
	unenforced = isDrop(stmt) && slices.ContainsFunc(keys, func(k key) bool { return sameName(k.parent, droppedTable(stmt)) })
	d.dropped = d.dropped || unenforced
	return unenforced, d.err
}

// Check is called after the migration's last statement.
func (d *Drops) Check() error {
	if d.dropped {
		d.checkOrphans(beforeDrops, d.keys(), ". DROP TABLE doesn't cascade in a migration: if those rows should go, delete them first")
	} else if d.noted {
		d.run("DROP TABLE IF EXISTS temp.%s", beforeDrops)
	}
	return d.err
}

// droppedTable returns the last name in a DROP TABLE.
func droppedTable(stmt []byte) string {
	t := slices.DeleteFunc(lex(string(stmt)), func(t token) bool { return t.is(";") })
	return t[len(t)-1].name()
}
