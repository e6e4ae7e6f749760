package core

import (
	"encoding/binary"

	"paddock/internal/worker/pages/sqlitefile"
)

// These are what this build writes into a file's header, where SQLite notes which version wrote last. Content with
// another stamp may have indexes of values that this build computes otherwise. Take new ones if a function's results
// change while SQLite's version stays.
const (
	UnsettledStamp   = sqliteVersion + sqlitefile.Unsettled
	RepairingStamp   = sqliteVersion + sqlitefile.Repairing
	CheckedStamp     = sqliteVersion + sqlitefile.Checked
	RecheckedStamp   = sqliteVersion + sqlitefile.Rechecked
	WithholdingStamp = sqliteVersion + sqlitefile.Withholding
)

// IsOwnStamp says whether a stamp is one of those.
func IsOwnStamp(stamp uint32) bool { return UnsettledStamp <= stamp && stamp <= WithholdingStamp }

// StampAt is where the header has it.
const StampAt = 96

// SetStamp chooses that of the connection's commits.
func (c *Conn) SetStamp(stamp uint32) { c.m.stamp = stamp }

// stampHeader is called for the first page of each commit.
func (m *machine) stampHeader(page int32) {
	m._pager_write_changecounter(page)
	if page != 0 {
		binary.BigEndian.PutUint32(m.bytes(m.get32(page+pageData)+StampAt, 4), m.stamp)
	}
}
