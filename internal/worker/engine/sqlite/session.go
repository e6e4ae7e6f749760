package sqlite

import (
	"fmt"

	"paddock/internal/worker/engine/sqlite/core"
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
	{pragma: "foreign_keys", on: true},
	{pragma: "recursive_triggers"},
	{pragma: "query_only"},
	{pragma: "legacy_alter_table"},
	{pragma: "ignore_check_constraints"},
	{pragma: "reverse_unordered_selects"},
	{pragma: "automatic_index", on: true},
	{pragma: "case_sensitive_like"},
	{pragma: deferral},
}

const deferral = "defer_foreign_keys"

var defers = Settings(1) << pragma{name: deferral}.switchIndex()

// StopDeferring turns off defer_foreign_keys, which lasts for one transaction, or outside any for one request.
func (s *Session) StopDeferring() { s.Settings &^= defers }

// ChecksKeys says whether foreign keys are on.
func (s *Session) ChecksKeys() bool {
	return s.Settings&(1<<pragma{name: "foreign_keys"}.switchIndex()) == 0
}

// AltersAsLegacy says whether legacy_alter_table is on.
func (s *Session) AltersAsLegacy() bool {
	return s.Settings&(1<<pragma{name: "legacy_alter_table"}.switchIndex()) != 0
}

// IsSwitch says whether a Session keeps what the PRAGMA of this name sets.
func IsSwitch(name string) bool { return pragma{name: name}.switchIndex() >= 0 }

// flip turns a switch on or off.
func (c *Conn) flip(pragma string, on bool) error {
	if pragma == "case_sensitive_like" {
		c.db.SetCaseSensitiveLike(on)
		return nil
	}
	return c.exec(fmt.Sprintf("PRAGMA %s = %t", pragma, on))
}

// applySettings makes the connection's switches the session's. They shape what SQLite compiles, so no
// statement is kept through a change: SQLite would compile it again unseen, or not at all.
func (c *Conn) applySettings() error {
	want := c.on.Session.Settings
	for i := 0; i < len(switches) && c.settings != want; i++ {
		if bit := Settings(1) << i; (c.settings^want)&bit != 0 {
			if err := c.flip(switches[i].pragma, switches[i].on == (want&bit == 0)); err != nil {
				return err
			}
			c.settings ^= bit
			c.stmts.clear()
		}
	}
	if want&defers != 0 && !c.InTransaction() {
		return c.flip(deferral, true) // SQLite turns it off at each commit, even a query's
	}
	return nil
}

// adoptSession gives the connection the session's switches and counts.
func (c *Conn) adoptSession() error {
	s := c.on.Session
	c.db.SetCounts(core.Counts{LastRowID: s.LastRowID, Changes: s.Changes, TotalChanges: s.TotalChanges})
	return c.applySettings()
}

// count brings the session up to date after a statement.
func (c *Conn) count() {
	s, counts := c.on.Session, c.db.Counts()
	s.LastRowID, s.Changes, s.TotalChanges = counts.LastRowID, counts.Changes, counts.TotalChanges
}
