package core

import (
	"encoding/binary"
	"math"

	"github.com/zeebo/xxh3"
)

// An Order follows a transaction whose new rowids were chosen ahead of time. SQLite would put its rows behind
// all others. Once one is below another transaction's, a statement can tell the difference by walking along
// a table or an index that has such rows, or copies of their ids. It can't by looking up a key.
type Order struct {
	// Fresh has, for tables by their root pages, the rowid from which rows are newer than the transaction's snapshot.
	Fresh map[uint32]int64
	// Lost says that a row has got a rowid out of order. The caller sets it.
	Lost bool
	// Mattered says that a statement may since have done otherwise for that.
	Mattered bool

	grown  map[uint32]int64 // the b-trees that it has added to, each with its table's Fresh
	own    map[uint64]bool  // hashes of its index entries
	probed int
}

const (
	allFresh = math.MinInt64 // stands for a Fresh that isn't known

	// maxEntries bounds the index entries that an Order keeps, and those it looks at. Beyond that it assumes the worst.
	maxEntries = 1 << 16
)

// order returns the Order that follows a cursor's b-tree, or nil, and the root page.
func (m *machine) order(btCursor int32) (*Order, uint32) {
	chance := m.host.Chance()
	if chance == nil || m.get32(btCursor+btCursorBtree) != m.mainBtree() {
		return nil, 0
	}
	return chance.Order(), uint32(m.get32(btCursor + btCursorRoot))
}

func (o *Order) grow(root uint32, fresh int64) {
	if o.grown == nil {
		o.grown = map[uint32]int64{}
	}
	o.grown[root] = fresh
}

// addedRow notes a new row of a table with rowids.
func (m *machine) addedRow(btCursor, table int32) {
	o, root := m.order(btCursor)
	if o == nil {
		return
	}
	fresh, known := o.Fresh[root]
	if !known {
		fresh = allFresh
	}
	o.grow(root, fresh)
	for index := m.get32(table + tableIndexes); index != 0; index = m.get32(index + indexNext) {
		o.grow(uint32(m.rootPage(m.mainBtree(), m.get32(index+indexRoot))), fresh)
	}
}

// addedKey notes an entry of an index, or of a table WITHOUT ROWID. That of an UPDATE is no growth.
func (m *machine) addedKey(btCursor int32, entry []byte, newRow bool) {
	o, root := m.order(btCursor)
	if o == nil {
		return
	}
	if _, known := o.grown[root]; !known && newRow {
		o.grow(root, allFresh)
	}
	if o.own == nil {
		o.own = map[uint64]bool{}
	}
	if len(o.own) < maxEntries {
		o.own[xxh3.HashSeed(entry, uint64(root))] = true
	}
}

// disordered returns the Order, if a walk of the cursor could show that it is lost.
func (m *machine) disordered(btCursor int32) *Order {
	o, root := m.order(btCursor)
	if o == nil || !o.Lost {
		return nil
	}
	// A virtual table walks along its own structures whenever it is written to.
	if fresh, grown := o.grown[root]; !grown || m.nested > 0 && fresh == allFresh {
		return nil
	}
	return o
}

// walk is told of a cursor that a statement puts at an end of its b-tree, or at a bound of a range. It returns the cursor.
func (m *machine) walk(btCursor int32) int32 {
	if o := m.disordered(btCursor); o != nil {
		o.Mattered = true
	}
	return btCursor
}

// scan is walk for OP_Rewind. A loop that ends by counting for a foreign key is SQLite's own search for a
// row's children, which comes to the same in any order.
func (m *machine) scan(stmt, op, btCursor int32) int32 {
	// The loop's last step comes before its OP_Next, behind which an empty table jumps.
	if end := m.get32(op + opP2); end >= 2 && m.memory[uint32(m.get32(stmt+stmtOps)+(end-2)*opSize)] == opFkCounter {
		return btCursor
	}
	return m.walk(btCursor)
}

// seekKey is the call of sqlite3BtreeIndexMoveto by OP_SeekGE and its kin.
func (m *machine) seekKey(btCursor, key, result int32) int32 {
	if o := m.disordered(btCursor); o != nil && !o.Mattered {
		equality := m.memory[uint32(btCursor+btCursorHints)]&seeksEqual != 0
		bias := m.memory[uint32(key+unpackedBias)]
		o.Mattered = !equality || m.meetsOthers(o, btCursor, key, result)
		m.memory[uint32(key+unpackedBias)], m.memory[uint32(key+unpackedSawEqual)] = bias, 0
	}
	return m._sqlite3BtreeIndexMoveto(btCursor, key, result)
}

// meetsOthers says whether the index's entries with a key may include one that another transaction has added
// since the snapshot. It moves the cursor and changes the key's bias. An error counts as yes.
func (m *machine) meetsOthers(o *Order, btCursor, key, result int32) bool {
	root := uint32(m.get32(btCursor + btCursorRoot))
	fresh := o.grown[root]
	m.memory[uint32(key+unpackedBias)] = 1 // to before the first
	code := m._sqlite3BtreeIndexMoveto(btCursor, key, result)
	if code == ok && m.get32(result) < 0 {
		code = m._sqlite3BtreeNext(btCursor)
	}
	m.memory[uint32(key+unpackedBias)] = 0
	found, foreign := 0, false
	for ; code == ok; code = m._sqlite3BtreeNext(btCursor) {
		size := m._sqlite3BtreePayloadSize(btCursor)
		at := m.get32(btCursor + btCursorPayload)
		if o.probed++; o.probed > maxEntries || size > int32(m.get16(btCursor+btCursorLocalSize)) {
			return true
		}
		if m._sqlite3VdbeRecordCompareWithSkip(size, at, key, 0) != 0 {
			code = done
			break
		}
		entry := m.bytes(at, size)
		found++
		foreign = foreign || !o.own[xxh3.HashSeed(entry, uint64(root))] && (fresh == allFresh || rowIDOf(entry) >= fresh)
	}
	// Where old rows can't be told from new ones, a key with one row passes for a unique one.
	return code != done || foreign && (fresh != allFresh || found > 1)
}

// rowIDOf returns the integer that ends an index entry, or the highest if it can't tell.
func rowIDOf(entry []byte) int64 {
	if len(entry) == 0 || entry[0] < 2 || entry[0] >= 0x80 || int(entry[0]) > len(entry) {
		return math.MaxInt64
	}
	const zero, one = 8, 9 // types of value that take no room
	sizes := [...]int{1: 1, 2, 3, 4, 6, 8}
	switch kind := int(entry[entry[0]-1]); {
	case kind == zero, kind == one:
		return int64(kind - zero)
	case kind > 0 && kind < len(sizes) && sizes[kind] < len(entry):
		var word [8]byte
		copy(word[:], entry[len(entry)-sizes[kind]:])
		return int64(binary.BigEndian.Uint64(word[:])) >> (64 - 8*sizes[kind])
	}
	return math.MaxInt64
}
