package core

import "encoding/binary"

// When a leaf is full, SQLite deals its entries and both its neighbours' out afresh. That keeps an index 88% full. But with random keys
// a leaf is full again a dozen inserts later, and each time three pages are read, logged and stored. In a large database hardly any two
// of those changes share a checkpoint. So there such a leaf is split in two, as PostgreSQL does it, which leaves the index 69% full.
// The file is as valid as any other. journal/stored-bytes.md has the figures.
const (
	splitFromBytes = 32 << 20

	indexLeaf      = 10 // a page's first byte
	leafHeaderSize = 8
)

// splitsAlone says whether the cursor's page is to be balanced without its neighbours. It is the child of parent at the given place.
func (m *machine) splitsAlone(cursor, parent, place int32) bool {
	page, shared := m.get32(cursor+btCursorPage), m.get32(cursor+btCursorShared)
	data, usable := m.get32(page+nodeData), m.get32(shared+sharedUsableSize)
	content := m.memory[uint32(data):][:usable]
	if content[0] != indexLeaf || m.memory[page+nodeOverflows] != 1 || m.memory[parent+nodeOverflows] != 0 || m.get32(cursor+btCursorBtree) != m.mainBtree() ||
		int64(uint32(m.get32(shared+sharedPages)))*int64(usable) < splitFromBytes {
		return false
	}
	// Keys that rise or fall go to an end of their leaf or of the index. Half of a split leaf would never get another.
	at := int(m.get16(page + nodeOverflowPlace))
	if at == 0 || at >= int(m.get16(page+nodeCells)) || place == int32(m.get16(parent+nodeCells)) {
		return false
	}
	before := content[min(int(binary.BigEndian.Uint16(content[leafHeaderSize+2*(at-1):])), len(content)):]
	return scattered(firstColumn(before), firstColumn(m.memory[uint32(m.get32(page+nodeOverflowCell)):]))
}

// firstColumn returns that of an index leaf's cell, or nothing if the entry has 128 bytes or more.
func firstColumn(cell []byte) []byte {
	if len(cell) < 3 || cell[0]|cell[1]|cell[2] >= 0x80 {
		return nil
	}
	header, kind := int(cell[1]), int(cell[2])
	size := (kind - 12) / 2
	if kind < 12 {
		size = [12]int{0, 1, 2, 3, 4, 6, 8, 8}[kind]
	}
	if 1+header+size > len(cell) {
		return nil
	}
	return cell[1+header:][:size]
}

// scattered says whether two neighbours in an index differ within their first half, as random keys do. Those that don't
// may be the end of a run, such as an account's lines.
func scattered(a, b []byte) bool {
	half := min(len(a), len(b)) / 2
	return string(a[:half]) != string(b[:half])
}
