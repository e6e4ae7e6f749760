package core

import (
	"crypto/rand"
	"time"
)

// A Chance decides what would otherwise differ between two runs of the same statements.
type Chance interface {
	// Now is the time for the date functions.
	Now() time.Time
	// Random fills p for random(), randomblob() and new UUIDs.
	Random(p []byte)
	// NewRowID may replace the rowid that SQLite proposes for a new row of the table with this root
	// page in the main database. SQLite's own stands if a row has the other already. With
	// AUTOINCREMENT, the table is counted.
	NewRowID(root uint32, proposed int64, counted bool) int64
	// Inserted hears of each new row that has a rowid in the main database, whoever chose that.
	Inserted(root uint32, rowID int64)
	// Wrote hears of each row or index entry that is put into a table or deleted from it, but for SQLite's own
	// counters and whole tables that are copied. The root of a temporary one has all its bits flipped.
	// Of an index entry, key is the size. The content may be cut short.
	Wrote(root uint32, key int64, content []byte)
	// Order returns what follows the transaction's walks, or nil.
	Order() *Order
}

// seed starts SQLite's own generator.
func (m *machine) seed(_, size, out int32) int32 {
	_, _ = rand.Read(m.bytes(out, size)) // never fails
	return size
}

func (m *machine) random(size, out int32) {
	if chance := m.host.Chance(); chance != nil {
		chance.Random(m.bytes(out, size))
		return
	}
	m.Xsqlite3_randomness(size, out)
}

func (m *machine) currentTime(_, out int32) int32 {
	const unixEpoch = 210_866_760_000_000 // in milliseconds from the first Julian day
	m.set64(out, unixEpoch+m.now().UnixMilli())
	return ok
}

func (m *machine) now() time.Time {
	if chance := m.host.Chance(); chance != nil {
		return chance.Now()
	}
	return time.Now()
}

// localTime stands for C's localtime_r, which would ask the host, and so change when a tenant moves.
func (m *machine) localTime(seconds, out int32) int32 {
	_storetime_r(m.memory[uint32(out):], time.Unix(m.get64(seconds), 0).UTC())
	return out
}

// newRowID ends OP_NewRowid. With AUTOINCREMENT, sequence is the register that counts for the table,
// and m.lastSequence what it held before.
func (m *machine) newRowID(op, cursor, sequence int32, proposed int64) int64 {
	chance, btCursor := m.host.Chance(), m.get32(cursor+cursorBtCursor)
	if chance == nil || m.get32(btCursor+btCursorBtree) != m.mainBtree() {
		return proposed
	}
	counted := m.get32(op+opP3) != 0
	chosen := chance.NewRowID(uint32(m.get32(btCursor+btCursorRoot)), proposed, counted)
	if chosen == proposed {
		return proposed
	}
	m.set32(cursor+cursorSeekResult, 0)
	distance := m.push()
	code := m._sqlite3BtreeTableMoveto(btCursor, chosen, 0, distance)
	free := code == ok && m.get32(distance) != 0
	m.pop()
	if !free {
		return proposed // the insert seeks again, and meets the error if there was one
	}
	if counted {
		m.set64(sequence, max(m.lastSequence, chosen))
	}
	return chosen
}

// preformatted is the flag of an insert that copies a whole table. Its payload is not set.
const preformatted = 0x80

// insertRow is OP_Insert's call of sqlite3BtreeInsert. Only a statement's own rows name their table.
func (m *machine) insertRow(op, btCursor, payload, flags, seekResult int32) int32 {
	if m.actionBarred() {
		return failedKey
	}
	m.beforeInsert(btCursor)
	if chance := m.host.Chance(); chance != nil && m.get16(op+opP5)&p5Updates == 0 && m.get32(btCursor+btCursorBtree) == m.mainBtree() {
		chance.Inserted(uint32(m.get32(btCursor+btCursorRoot)), m.get64(payload+payloadKeySize))
		if m.memory[uint32(op+opP4Type)] == p4Table {
			m.addedRow(btCursor, m.get32(op+opP4), m.get64(payload+payloadKeySize))
		}
	}
	if m.memory[uint32(op+opP4Type)] == p4Table && flags&preformatted == 0 {
		m.wrote(btCursor, m.get64(payload+payloadKeySize), m.get32(payload+payloadData), m.get32(payload+payloadDataSize))
	}
	return m._sqlite3BtreeInsert(btCursor, payload, flags, seekResult)
}

// insertKey is OP_IdxInsert's, which also makes the rows of a table WITHOUT ROWID.
func (m *machine) insertKey(op, btCursor, payload, flags, seekResult int32) int32 {
	if m.actionBarred() {
		return failedKey
	}
	m.beforeInsert(btCursor)
	if size := m.get64(payload + payloadKeySize); flags&preformatted == 0 {
		m.wrote(btCursor, size, m.get32(payload+payloadKey), int32(size))
		if m.get16(op+opP5)&p5AddsKey != 0 {
			m.addedKey(btCursor, m.bytes(m.get32(payload+payloadKey), int32(size)))
		}
	}
	return m._sqlite3BtreeInsert(btCursor, payload, flags, seekResult)
}

// deleteRow is OP_Delete's call of sqlite3BtreeDelete.
func (m *machine) deleteRow(btCursor, flags int32) int32 {
	if m.actionBarred() {
		return failedKey
	}
	if m.host.Chance() != nil && m.memory[uint32(btCursor+btCursorState)] == cursorValid {
		key := m._sqlite3BtreeIntegerKey(btCursor) // which parses the cell
		m.wrote(btCursor, key, m.get32(btCursor+btCursorPayload), m.get32(btCursor+btCursorLocalSize)&0xffff)
	}
	return m._sqlite3BtreeDelete(btCursor, flags)
}

func (m *machine) wrote(btCursor int32, key int64, content, size int32) {
	chance := m.host.Chance()
	if chance == nil {
		return
	}
	switch root := uint32(m.get32(btCursor + btCursorRoot)); m.get32(btCursor + btCursorBtree) {
	case m.mainBtree():
		chance.Wrote(root, key, m.bytes(content, size))
	case m.tempBtree():
		chance.Wrote(^root, key, m.bytes(content, size))
	}
}
