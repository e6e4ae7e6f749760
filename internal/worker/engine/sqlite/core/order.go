package core

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
)

// An Order follows a transaction whose new rowids were chosen ahead of time. SQLite would put its rows behind
// all others. Once one is below another transaction's, a statement can tell the difference by walking along
// a table or an index that has such rows, or copies of their ids. Or it can find another's new row by a key,
// and compare the rowids. It can't by looking up its own rows, or its snapshot's.
type Order struct {
	// Fresh has, for tables by their root pages, the rowid from which rows are newer than the transaction's snapshot.
	Fresh map[uint32]int64
	// Lost says that a row has got a rowid out of order. The caller sets it.
	Lost bool
	// Mattered says that a statement may since have done otherwise for that.
	Mattered bool

	grown  map[uint32]*growth // the b-trees that it has added to
	probed int
}

const (
	allFresh = math.MinInt64 // stands for a Fresh that isn't known

	// maxEntries bounds the rows that an Order keeps of a table, and the index entries that it looks at. Beyond that it assumes the worst.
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

// A growth is what a transaction has added to a table. The table's indexes share it.
type growth struct {
	fresh int64 // the table's Fresh
	// The rows that the transaction has inserted itself, and that have no later one of its own below them. Only
	// these are known to stand to each other, and to the snapshot's, as they would in SQLite. No UPDATE adds to them.
	rowIDs  []int64                    // ascending
	entries map[[sha256.Size]byte]bool // hashes, in their place, of a b-tree of a table WITHOUT ROWID
}

// doubts says whether a row may be out of order with the transaction's own.
func (g *growth) doubts(rowID int64) bool {
	_, own := slices.BinarySearch(g.rowIDs, rowID)
	return !own && rowID >= g.fresh
}

func (g *growth) doubtsEntry(entry []byte) bool {
	if g.entries != nil {
		return !g.entries[sha256.Sum256(entry)]
	}
	return g.doubts(rowIDOf(entry))
}

func (o *Order) grow(root uint32, g *growth) {
	if o.grown == nil {
		o.grown = map[uint32]*growth{}
	}
	o.grown[root] = g
}

// addedRow notes a new row of a table with rowids.
func (m *machine) addedRow(btCursor, table int32, rowID int64) {
	o, root := m.order(btCursor)
	if o == nil {
		return
	}
	g := o.grown[root]
	if g == nil {
		g = &growth{fresh: allFresh}
		if fresh, known := o.Fresh[root]; known {
			g.fresh = fresh
		}
		o.grow(root, g)
	}
	for index := m.get32(table + tableIndexes); index != 0; index = m.get32(index + indexNext) {
		o.grow(uint32(m.rootPage(m.mainBtree(), m.get32(index+indexRoot))), g)
	}
	if below, _ := slices.BinarySearch(g.rowIDs, rowID); below < maxEntries {
		g.rowIDs = append(g.rowIDs[:below], rowID)
	}
}

// completeInsertion compiles the writing of a row. It marks the entries that an INSERT puts into a table WITHOUT ROWID.
func (m *machine) completeInsertion(parse, table, cursor, indexCursor, row, entries, updates, appends, usesSeek int32) {
	stmt := m.get32(parse + parseStmt)
	first := m.get32(stmt + stmtOpCount)
	m._sqlite3CompleteInsertion(parse, table, cursor, indexCursor, row, entries, updates, appends, usesSeek)
	if updates != 0 || m.get32(table+tableFlags)&withoutRowID == 0 {
		return
	}
	for i := first; i < m.get32(stmt+stmtOpCount); i++ {
		if op := m.get32(stmt+stmtOps) + i*opSize; m.memory[uint32(op)] == opIdxInsert {
			m.set16(op+opP5, m.get16(op+opP5)|p5AddsKey)
		}
	}
}

// addedKey notes an entry that is so marked.
func (m *machine) addedKey(btCursor int32, entry []byte) {
	o, root := m.order(btCursor)
	if o == nil {
		return
	}
	g := o.grown[root]
	if g == nil || g.entries == nil {
		g = &growth{fresh: allFresh, entries: map[[sha256.Size]byte]bool{}}
		o.grow(root, g)
	}
	if len(g.entries) < maxEntries {
		g.entries[sha256.Sum256(entry)] = true
	}
}

// disordered returns the Order and the cursor's growth, if a use of the cursor could show that the order is lost.
func (m *machine) disordered(btCursor int32) (*Order, *growth) {
	o, root := m.order(btCursor)
	if o == nil || !o.Lost {
		return nil, nil
	}
	// A virtual table walks along its own structures whenever it is written to.
	g := o.grown[root]
	if g == nil || m.nested > 0 && g.fresh == allFresh {
		return nil, nil
	}
	return o, g
}

// walk is told of a cursor that a statement puts at an end of its b-tree, or at a bound of a range.
func (m *machine) walk(btCursor int32) {
	if o, _ := m.disordered(btCursor); o != nil {
		o.Mattered = true
	}
}

func (m *machine) walkFromLast(btCursor, result int32) int32 {
	m.walk(btCursor)
	return m._sqlite3BtreeLast(btCursor, result)
}

func (m *machine) walkFromRow(btCursor int32, rowID int64, bias, result int32) int32 {
	m.walk(btCursor)
	return m._sqlite3BtreeTableMoveto(btCursor, rowID, bias, result)
}

// scanFromFirst is OP_Rewind's call of sqlite3BtreeFirst. A loop that ends by counting for a foreign key is SQLite's
// own search for a row's children, which comes to the same in any order.
func (m *machine) scanFromFirst(stmt, op, btCursor, result int32) int32 {
	// The loop's last step comes before its OP_Next, behind which an empty table jumps.
	if end := m.get32(op + opP2); end < 2 || m.memory[uint32(m.get32(stmt+stmtOps)+(end-2)*opSize)] != opFkCounter {
		m.walk(btCursor)
	}
	return m._sqlite3BtreeFirst(btCursor, result)
}

// seekRow is the call of sqlite3BtreeTableMoveto by OP_SeekRowid and OP_NotExists. That is also how an upsert or a REPLACE
// comes to the row that is in its way. A virtual table looks up others' rows to keep its own structures.
func (m *machine) seekRow(btCursor int32, rowID int64, bias, result int32) int32 {
	code := m._sqlite3BtreeTableMoveto(btCursor, rowID, bias, result)
	if o, g := m.disordered(btCursor); o != nil && m.nested == 0 && g.fresh != allFresh && m.get32(result) == 0 && g.doubts(rowID) {
		o.Mattered = true
	}
	return code
}

// seekKey is the call of sqlite3BtreeIndexMoveto by OP_SeekGE and its kin.
func (m *machine) seekKey(btCursor, key, result int32) int32 {
	if o, g := m.disordered(btCursor); o != nil && !o.Mattered {
		equality := m.memory[uint32(btCursor+btCursorHints)]&seeksEqual != 0
		bias := m.memory[uint32(key+unpackedBias)]
		o.Mattered = !equality || m.meetsOthers(o, g, btCursor, key, result)
		m.memory[uint32(key+unpackedBias)], m.memory[uint32(key+unpackedSawEqual)] = bias, 0
	}
	return m._sqlite3BtreeIndexMoveto(btCursor, key, result)
}

// meetsOthers says whether the index's entries with a key may include one that is in doubt.
// It moves the cursor and changes the key's bias. An error counts as yes.
func (m *machine) meetsOthers(o *Order, g *growth, btCursor, key, result int32) bool {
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
		found++
		foreign = foreign || g.doubtsEntry(m.bytes(at, size))
	}
	// Where old rows can't be told from new ones, a key with one row passes for a unique one.
	return code != done || foreign && (g.fresh != allFresh || found > 1)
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
