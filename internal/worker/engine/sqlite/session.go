package sqlite

import (
	"errors"
	"fmt"

	"github.com/ncruces/go-sqlite3"
)

// A Session is what a stream remembers between statements, outside any transaction. It is small
// enough to travel in a baton.
type Session struct {
	Settings     Settings
	LastRowID    int64
	Changes      int64
	TotalChanges int64
}

// Settings has a bit for each of the switches that differs from its default. Batons hold it, so
// switches are only ever added at the end.
type Settings uint32

var switches = []struct {
	pragma string
	on     bool // by default
}{
	{"foreign_keys", true},
	{"recursive_triggers", false},
	{"query_only", false},
	{"legacy_alter_table", false},
	{"ignore_check_constraints", false},
	{"reverse_unordered_selects", false},
	{"automatic_index", true},
	{"case_sensitive_like", false},
}

// applySettings makes the connection's switches the session's.
func (c *Conn) applySettings() error {
	want := c.on.Session.Settings
	for i := 0; i < len(switches) && c.settings != want; i++ {
		if bit := Settings(1) << i; (c.settings^want)&bit != 0 {
			s := switches[i]
			if err := c.exec(fmt.Sprintf("PRAGMA %s = %t", s.pragma, s.on == (want&bit == 0))); err != nil {
				return err
			}
			c.settings ^= bit
		}
	}
	return nil
}

func (c *Conn) adoptSession() error {
	c.db.SetLastInsertRowID(c.on.Session.LastRowID)
	c.counters.total = c.db.TotalChanges()
	return c.applySettings()
}

// counters maps SQLite's counts of changed rows, which can't be set, onto the session's.
type counters struct {
	total int64         // sqlite3_total_changes, as far as the session includes it
	set   bool          // a statement has set sqlite3_changes since the connection left the pool
	last  *sqlite3.Stmt // the last cached statement that did
}

func (c *Conn) overrideCounters() error {
	changes := func(ctx sqlite3.Context, _ ...sqlite3.Value) {
		if s := c.guard.running; !c.counters.set && s != nil && (s.asksChanges || !s.kind.Writes()) {
			ctx.ResultInt64(c.on.Session.Changes)
		} else {
			ctx.ResultInt64(c.db.Changes()) // which inside a trigger is the trigger's own
		}
	}
	total := func(ctx sqlite3.Context, _ ...sqlite3.Value) {
		ctx.ResultInt64(c.on.Session.TotalChanges + c.db.TotalChanges() - c.counters.total)
	}
	return errors.Join(
		c.db.CreateFunction("changes", 0, sqlite3.INNOCUOUS, changes),
		c.db.CreateFunction("total_changes", 0, sqlite3.INNOCUOUS, total))
}

// count brings the session up to date after a statement.
func (c *Conn) count(s *stmt) {
	session, total := c.on.Session, c.db.TotalChanges()
	if s.changesRows() || total != c.counters.total { // virtual tables change rows in other statements too
		c.counters.set, session.Changes = true, c.db.Changes()
		if s.cached && s.changesRows() {
			c.counters.last = s.Stmt
		}
	}
	session.TotalChanges += total - c.counters.total
	c.counters.total, session.LastRowID = total, c.db.LastInsertRowID()
}

// forgetChanges zeroes sqlite3_changes, and says whether that worked. Only a statement sets it, so
// the last one runs again while the connection is detached: it gets no lock, and changes no row.
func (c *Conn) forgetChanges() bool {
	c.counters.set = false
	if c.db.Changes() != 0 && c.counters.last != nil {
		_ = c.counters.last.Exec()
	}
	return c.db.Changes() == 0
}
