package sqlite

import (
	"strconv"

	"paddock/internal/worker/engine/sqlite/core"
)

// A Session is what a stream remembers between statements, outside any transaction. It is small
// enough to travel in a baton.
type Session struct {
	Settings     Settings
	LastRowID    int64
	Changes      int64
	TotalChanges int64
	// Unknown fails a statement that asks about a write which its stream hasn't run, and so means one of another stream.
	Unknown Unknown

	// SparesChildren fails a statement in which a foreign key's action would change a row. No baton has it.
	SparesChildren bool
	// AskedKeysOff is what the request's last PRAGMA foreign_keys said, even if that could change nothing.
	AskedKeysOff bool
}

// Unknown says which of a session's counts no statement has set.
type Unknown = core.Unknown

// Settings has a bit for each of the switches that differs from its default. Batons hold it, so
// switches are only ever added at the end.
type Settings uint32

var switches = []struct {
	pragma string
	bit    core.Switches
	on     bool // by default
	// Without it a statement gives the same rows, or fails. Tools send these by themselves.
	harmless bool
}{
	{pragma: "foreign_keys", bit: core.ChecksKeys, on: true},
	{pragma: "recursive_triggers", bit: core.RecursiveTriggers},
	{pragma: "query_only", bit: core.QueryOnly},
	{pragma: "legacy_alter_table", bit: core.LegacyAlter},
	{pragma: "ignore_check_constraints", bit: core.IgnoresChecks},
	{pragma: "reverse_unordered_selects", bit: core.ReversesOrder, harmless: true},
	{pragma: "automatic_index", bit: core.AutomaticIndexes, on: true, harmless: true},
	{pragma: "case_sensitive_like", bit: core.CaseSensitiveLike},
	{pragma: deferral, bit: core.DefersKeys, harmless: true},
}

const deferral = "defer_foreign_keys"

var defers = Settings(1) << pragma{name: deferral}.switchIndex()

// Defers says whether defer_foreign_keys is on.
func (s *Session) Defers() bool { return s.Settings&defers != 0 }

// StopDeferring turns off defer_foreign_keys, which lasts for one transaction, or outside any for one request.
func (s *Session) StopDeferring() { s.Settings &^= defers }

// Lasting returns the settings that no transaction's end changes.
func (s *Session) Lasting() Settings { return s.Settings &^ defers }

// Changed says whether the switch that a PRAGMA of this name sets differs from its default.
func (s *Session) Changed(name string) bool {
	return s.Settings&(1<<pragma{name: name}.switchIndex()) != 0
}

// ChecksKeys says whether foreign keys are on.
func (s *Session) ChecksKeys() bool { return s.Settings&foreignKeysOff == 0 }

// Matters says whether the PRAGMA of this name sets a switch that an application would miss if it ended with its stream.
func Matters(name string) bool {
	i := pragma{name: name}.switchIndex()
	return i >= 0 && !switches[i].harmless
}

// IsSwitch says whether a Session keeps what the PRAGMA of this name sets.
func IsSwitch(name string) bool { return pragma{name: name}.switchIndex() >= 0 }

// flip turns a switch on or off.
func (c *Conn) flip(pragma string, on bool) error {
	if pragma == "case_sensitive_like" {
		c.db.SetCaseSensitiveLike(on)
		return nil
	}
	return c.exec(ownf("PRAGMA %s = %s", pragma, strconv.FormatBool(on)))
}

// applySettings makes the connection's switches the session's. They shape what SQLite compiles, so no
// statement is kept through a change: SQLite would compile it again unseen, or not at all.
func (c *Conn) applySettings() error {
	want := c.on.Session.Settings
	for i := 0; i < len(switches) && c.settings != want; i++ {
		if bit := Settings(1) << i; (c.settings^want)&bit != 0 {
			on := switches[i].on == (want&bit == 0)
			if err := c.flip(switches[i].pragma, on); err != nil {
				return err
			}
			if on != (c.db.Switches()&switches[i].bit != 0) { // as with foreign_keys inside a transaction
				return NewError("SQLITE_MISUSE", "the stream's transaction began with another "+switches[i].pragma+" than its baton says; start a new stream")
			}
			c.settings, c.switches = c.settings^bit, c.switches^switches[i].bit
			c.chargeLoss()
			c.stmts.clear()
		}
	}
	if want&defers != 0 && !c.InTransaction() {
		return c.flip(deferral, true) // SQLite turns it off at each commit, even a query's
	}
	return nil
}

// asNoted says whether SQLite's switches are just as we have set them. Only the deferral of keys goes off by itself.
func (c *Conn) asNoted() bool { return c.db.Switches()|c.switches&core.DefersKeys == c.switches }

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
