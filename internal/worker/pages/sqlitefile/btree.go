package sqlitefile

import "encoding/binary"

// The first byte of a b-tree page's header. https://sqlite.org/fileformat2.html describes the pages.
const (
	indexInterior = 2
	tableInterior = 5
	indexLeaf     = 10
	tableLeaf     = 13
)

// A span is the bytes of a page from start up to end.
type span struct{ start, end int }

// An overflow is the part of a cell that lies in a chain of other pages.
type overflow struct {
	first uint32
	bytes int64
}

// A btreePage says what is in use in one page.
type btreePage struct {
	used      []span
	overflows []overflow
}

// parse reads a page, without its reserved bytes, whose header is at the given offset. It returns false
// unless this is a b-tree page whose cells and free space add up.
func (p *btreePage) parse(page []byte, header int) bool {
	u16 := func(at int) int { return int(binary.BigEndian.Uint16(page[at:])) }
	kind, pointers := page[header], header+8
	switch kind {
	case indexInterior, tableInterior:
		pointers += 4
	case indexLeaf, tableLeaf:
	default:
		return false
	}
	pointersEnd, content := pointers+2*u16(header+3), (u16(header+5)-1)&0xffff+1
	if pointersEnd > content || content > len(page) {
		return false
	}
	p.used, p.overflows = append(p.used[:0], span{0, pointersEnd}), p.overflows[:0]
	unexplained := len(page) - content - int(page[header+7]) // less the fragments
	for at := pointers; at < pointersEnd; at += 2 {
		start := u16(at)
		if start < content || start+4 > len(page) {
			return false
		}
		size, ok := p.cell(kind, page[start:], len(page))
		if !ok {
			return false
		}
		p.used = append(p.used, span{start, start + size})
		unexplained -= max(size, 4)
	}
	for free, least := u16(header+1), content; free != 0; free, least = u16(free), free+4 {
		if free < least || free+4 > len(page) {
			return false
		}
		p.used = append(p.used, span{free, free + 4})
		unexplained -= u16(free + 2)
	}
	return unexplained == 0
}

// cell returns the size of the cell at the start of b, and notes its overflow.
func (p *btreePage) cell(kind byte, b []byte, usable int) (size int, ok bool) {
	var c Cell
	if size, ok = c.read(kind, b, usable); c.Size > len(c.Local) {
		p.overflows = append(p.overflows, overflow{c.Overflow, int64(c.Size - len(c.Local))})
	}
	return size, ok
}

// varint reads one of SQLite's. If b ends first, n is beyond its length.
func varint(b []byte) (value uint64, n int) {
	for i, c := range b {
		if i == 8 {
			return value<<8 | uint64(c), 9
		}
		value = value<<7 | uint64(c&0x7f)
		if c < 0x80 {
			return value, i + 1
		}
	}
	return 0, len(b) + 1
}
