package sqlitefile

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
)

// ErrDamaged means that a b-tree's page or one of its records makes no sense.
var ErrDamaged = errors.New("a b-tree is damaged")

// A Geometry is what a header says of the rest of its file.
type Geometry struct {
	PageSize, Usable int    // the second is without the reserved bytes
	SchemaCookie     uint32 // changes with the schema
	Freelist         uint32 // its first trunk page, or 0
}

// Geometry fails unless SQLite could use such pages.
func (h *Header) Geometry() (Geometry, error) {
	size := int(h.pageSize())
	g := Geometry{size, size - int(h[reservedAt]), h.field(schemaCookieAt), h.field(freelistAt)}
	if g.Usable < 480 || bits.OnesCount(uint(size)) != 1 {
		return Geometry{}, ErrDamaged
	}
	return g, nil
}

// A Node is one page of a b-tree.
type Node struct {
	page, header, pointers []byte
}

// ParseNode reads the page of that number, without its reserved bytes.
func ParseNode(page []byte, number uint32) (Node, error) {
	n, size := Node{page: page, header: page}, 8
	if number == 1 {
		n.header = page[len(Header{}):]
	}
	switch n.header[0] {
	case indexInterior, tableInterior:
		size += 4
	case indexLeaf, tableLeaf:
	default:
		return n, ErrDamaged
	}
	end := size + 2*int(binary.BigEndian.Uint16(n.header[3:]))
	if end > len(n.header) {
		return n, ErrDamaged
	}
	n.pointers = n.header[size:end]
	return n, nil
}

// Leaf says whether the node has no children.
func (n *Node) Leaf() bool { return n.header[0] >= indexLeaf }

// ByRowID says whether its tree is ordered by rowid. If not, interior cells are entries too.
func (n *Node) ByRowID() bool { return n.header[0] == tableInterior || n.header[0] == tableLeaf }

// Len returns the number of cells. An interior node has one more child.
func (n *Node) Len() int { return len(n.pointers) / 2 }

func (n *Node) from(cell int) []byte {
	return n.page[min(int(binary.BigEndian.Uint16(n.pointers[2*cell:])), len(n.page)):]
}

// Child returns the page to the left of a cell, or the last for i = Len(). It is 0, which is no page, if the node is damaged.
func (n *Node) Child(i int) uint32 {
	b := n.header[8:]
	if i < n.Len() {
		b = n.from(i)
	}
	if len(b) < 4 {
		return 0
	}
	return binary.BigEndian.Uint32(b)
}

// Cell reads one of the node's cells into c.
func (n *Node) Cell(i int, c *Cell) error {
	if _, ok := c.read(n.header[0], n.from(i), len(n.page)); !ok {
		return ErrDamaged
	}
	return nil
}

// A Cell is one entry of a b-tree.
type Cell struct {
	RowID    int64
	Size     int    // of its record
	Local    []byte // the start of that, which lies in the node
	Overflow uint32 // the first page of the rest
}

// read returns the size of the cell at the start of b.
func (c *Cell) read(kind byte, b []byte, usable int) (size int, ok bool) {
	*c = Cell{}
	if kind == indexInterior || kind == tableInterior {
		size = 4 // the child
	}
	payload, n := varint(b[min(size, len(b)):])
	size += n
	if kind == tableInterior {
		return size, size <= len(b) // that was the rowid
	}
	maxLocal := (usable-12)*64/255 - 23
	if kind == tableLeaf {
		id, n := varint(b[min(size, len(b)):])
		c.RowID, size, maxLocal = int64(id), size+n, usable-35
	}
	if payload > 1<<31 {
		return 0, false
	}
	local, link := int(payload), 0
	if local > maxLocal {
		minLocal := (usable-12)*32/255 - 23
		if local, link = minLocal+(local-minLocal)%(usable-4), 4; local > maxLocal {
			local = minLocal
		}
	}
	end := size + local
	if end+link > len(b) {
		return 0, false
	}
	if c.Size, c.Local = int(payload), b[size:end:end]; link > 0 {
		c.Overflow = binary.BigEndian.Uint32(b[end:])
	}
	return end + link, true
}

var numberWidths = [10]uint64{0, 1, 2, 3, 4, 6, 8, 8, 0, 0}

// AppendValues appends a record's values, up to so many, as they are stored: nil, int64, float64, string, or []byte within the record.
func AppendValues(values []any, record []byte, most int) ([]any, error) {
	size, n := varint(record)
	if size < uint64(n) || size > uint64(len(record)) {
		return nil, ErrDamaged
	}
	for types, body := record[n:size], record[size:]; len(types) > 0 && most > 0; most-- {
		serial, n := varint(types)
		width := (serial - 12) / 2 // which is huge for the reserved 10 and 11
		if serial < 10 {
			width = numberWidths[serial]
		}
		if n > len(types) || width > uint64(len(body)) {
			return nil, ErrDamaged
		}
		values, types, body = append(values, value(serial, body[:width])), types[n:], body[width:]
	}
	return values, nil
}

func value(serial uint64, b []byte) any {
	switch {
	case serial == 0:
		return nil
	case serial < 7:
		v := int64(int8(b[0]))
		for _, c := range b[1:] {
			v = v<<8 | int64(c)
		}
		return v
	case serial == 7:
		if f := math.Float64frombits(binary.BigEndian.Uint64(b)); !math.IsNaN(f) {
			return f
		}
		return nil
	case serial < 10:
		return int64(serial - 8)
	case serial%2 == 1:
		return string(b)
	}
	return b
}
