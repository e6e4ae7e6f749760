package enginetest

import (
	"regexp"
	"strings"
)

// Paddock refuses last_insert_rowid() before its stream's first INSERT, and changes() before its first write, where SQLite gives 0.

const countRefusal = "last_insert_rowid() needs an earlier INSERT"

var (
	asksRowID   = regexp.MustCompile(`last_insert_rowid"?\(\)`)
	asksChanges = regexp.MustCompile(`\bchanges"?\(\)|FROM tally|INTO trail DEFAULT`)
	inserts     = regexp.MustCompile(`^\s*(WITH .*)?(INSERT|REPLACE) `)
	writes      = regexp.MustCompile(`^\s*((WITH .*)?(INSERT|REPLACE|UPDATE|DELETE) |CREATE|DROP|ALTER|ANALYZE|VACUUM|PRAGMA user_version =)`)
)

// A history is what a connection has run. A write that failed may not have got so far as to run.
type history struct{ inserted, wrote, triedToWrite bool }

func (h *history) add(sql string, err error) {
	write := writes.MatchString(sql)
	h.inserted = h.inserted || err == nil && inserts.MatchString(sql)
	h.wrote, h.triedToWrite = h.wrote || err == nil && write, h.triedToWrite || write
}

// refusesCount says whether sql may get that refusal, and whether it must, unless it has another error.
func (p *Plain) refusesCount(sql string) (may, must bool) {
	if strings.HasPrefix(sql, "CREATE") && !strings.HasPrefix(sql, "CREATE TABLE extra AS") {
		return false, false
	}
	rowID := !p.inserted && p.conn.LastInsertRowID() == 0 && asksRowID.MatchString(sql)
	changes := !p.wrote && p.conn.TotalChanges() == 0 && asksChanges.MatchString(sql)
	return rowID || changes, rowID || changes && !p.triedToWrite
}
