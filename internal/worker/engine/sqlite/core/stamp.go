package core

import "encoding/binary"

// Stamp is what this build writes into a file's header, where SQLite notes which version wrote last. Content with
// another stamp may have indexes of values that this build computes otherwise. The last digits are those of
// no release of SQLite. Raise them if a function's results change while SQLite's version stays.
const Stamp = sqliteVersion + 900

// StampAt is where the header has it.
const StampAt = 96

// stampHeader is called for the first page of each commit.
func (m *machine) stampHeader(page int32) {
	m._pager_write_changecounter(page)
	if page != 0 {
		binary.BigEndian.PutUint32(m.bytes(m.get32(page+pageData)+StampAt, 4), Stamp)
	}
}
