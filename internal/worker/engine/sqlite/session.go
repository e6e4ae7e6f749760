package sqlite

import (
	"encoding/binary"
	"fmt"
	"strconv"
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
	on     bool   // by default
	probe  string // tells its value, if it is no plain flag that the PRAGMA can read
}{
	{pragma: "foreign_keys", on: true},
	{pragma: "recursive_triggers"},
	{pragma: "query_only"},
	{pragma: "legacy_alter_table"},
	{pragma: "ignore_check_constraints"},
	{pragma: "reverse_unordered_selects"},
	{pragma: "automatic_index", on: true},
	{pragma: "case_sensitive_like", probe: `SELECT 'a' NOT LIKE 'A'`}, // replaces the function like
}

// flip gives a switch a value, in SQL.
func (c *Conn) flip(i int, value string) error {
	c.guard.marked = c.guard.marked || switches[i].probe != ""
	return c.exec(fmt.Sprintf("PRAGMA %s = %s", switches[i].pragma, value))
}

// applySettings makes the connection's switches the session's.
func (c *Conn) applySettings() error {
	want := c.on.Session.Settings
	for i := 0; i < len(switches) && c.settings != want; i++ {
		if bit := Settings(1) << i; (c.settings^want)&bit != 0 {
			if err := c.flip(i, strconv.FormatBool(switches[i].on == (want&bit == 0))); err != nil {
				return err
			}
			c.settings ^= bit
		}
	}
	return nil
}

// Where SQLite's connection keeps its counts of changed rows, which no call can set.
const changesAt, totalChangesAt = 104, 112

// adoptSession gives the connection the session's switches and counts.
func (c *Conn) adoptSession() error {
	session, fields := c.on.Session, c.memory.Bytes()[c.handle:]
	c.db.SetLastInsertRowID(session.LastRowID)
	binary.LittleEndian.PutUint64(fields[changesAt:], uint64(session.Changes))
	binary.LittleEndian.PutUint64(fields[totalChangesAt:], uint64(session.TotalChanges))
	return c.applySettings()
}

// count brings the session up to date after a statement.
func (c *Conn) count() {
	session := c.on.Session
	session.Changes, session.TotalChanges, session.LastRowID = c.db.Changes(), c.db.TotalChanges(), c.db.LastInsertRowID()
}
