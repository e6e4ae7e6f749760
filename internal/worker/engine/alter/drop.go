package alter

import (
	"slices"

	"paddock/internal/base/sqltext"
)

// JudgeDrop says whether to turn foreign keys off for a DROP TABLE that would have them on.
//
// With them on it first deletes every row, and in plain SQLite that cascades. But tools rebuild a table by dropping it,
// and count on their being off. So where that is expected, a table that others refer to is dropped with them off.
// Elsewhere nobody knows whether the other tables' rows should go or stay, and a drop that would touch them is refused.
// A table's keys to itself don't matter, since package core runs no key's action in a drop.
func JudgeDrop(conn Conn, stmt []byte, expectedOff bool) (unenforced bool, _ error) {
	s := steps{conn: conn}
	keys := s.keysToDropped(stmt)
	if expectedOff {
		return len(keys) > 0, s.err
	}
	for _, k := range keys {
		if k.acts && !sameName(k.child, k.parent) && s.used(k) {
			s.violate("FOREIGNKEY", "FOREIGN KEY constraint failed: dropping %s would delete or change rows of %s. If it should, delete the rows of %[1]s first. "+
				"To rebuild it and keep them, send PRAGMA foreign_keys=OFF before, outside any transaction. "+
				"A schema tool needs a token from `paddock tenant token TENANT --rebuild`", k.parent, k.child)
		}
	}
	return false, s.err
}

// IsDrop says whether a statement is a DROP TABLE.
func IsDrop(stmt []byte) bool { return sqltext.Starts(stmt, "drop", "table") }

// keysToDropped returns the keys that refer to the table in a DROP TABLE, unless that is a temporary one.
func (s *steps) keysToDropped(stmt []byte) []key {
	table, inMain := s.lastTable(words(stmt))
	if !inMain {
		return nil
	}
	return slices.DeleteFunc(s.keys(), func(k key) bool { return !sameName(k.parent, table) })
}

// lastTable returns the table whose name ends t, and whether that means one of the main database.
func (s *steps) lastTable(t []token) (table string, inMain bool) {
	table = t[len(t)-1].name()
	if t[len(t)-2].is(".") {
		return table, sameName(t[len(t)-3].name(), "main")
	}
	return table, s.value("SELECT 1 FROM temp.sqlite_schema WHERE type = 'table' AND name = %s COLLATE NOCASE", text(table)) == ""
}

// Drops watches the tables that a migration drops. It expects foreign keys off for that, as [JudgeDrop] has it,
// and fails if that has left new orphans at its end.
//
// Every key is checked then. SQLite keeps one count of broken keys, and putting the dropped rows back
// takes their children off it, though they were never on it. That hides any other key's.
type Drops struct {
	steps
	drops   bool // the migration has a DROP TABLE
	noted   bool // its orphans, before it first wrote with foreign keys on
	dropped bool // a table, with them turned off for that
}

const beforeDrops orphanTable = "libsql_orphans_before_migration"

// WatchDrops returns the watch for a migration that runs on conn.
func WatchDrops(conn Conn, script []byte) *Drops {
	d := &Drops{steps: steps{conn: conn}}
	for stmt, rest := sqltext.Cut(script); stmt != nil && !d.drops; stmt, rest = sqltext.Cut(rest) {
		d.drops = IsDrop(stmt)
	}
	return d
}

// Before is called before each statement.
func (d *Drops) Before(stmt []byte) error {
	matters := IsDrop(stmt) || d.drops && !d.noted && sqltext.Classify(stmt).Writes()
	if !matters || d.value("PRAGMA foreign_keys") != "1" {
		return d.err
	}
	if !d.noted {
		d.noteOrphans(beforeDrops, d.keys())
		d.noted = true
	}
	d.dropped = d.dropped || IsDrop(stmt) && len(d.keysToDropped(stmt)) > 0
	return d.err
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
