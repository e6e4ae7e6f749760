package sqlite

import (
	"context"
	"encoding/binary"
	"io"
	"math"
	"unsafe"
)

// maxSchemaPages bounds the work of reading a schema or statistics. A larger schema isn't shared.
const maxSchemaPages = 2048

// btrees reads tables straight from a file, as https://sqlite.org/fileformat2.html describes them.
type btrees struct {
	ctx    context.Context
	pages  Pages
	layout layout
	budget int    // pages left to read
	room   []byte // for the first of them; may be nil

	unreadable bool  // the file made no sense, or the budget ran out
	err        error // from pages
}

const (
	interiorTablePage = 5
	leafTablePage     = 13
)

// page returns the usable bytes of a page, or nil.
func (t *btrees) page(number uint32) []byte {
	size := t.layout.pageSize
	t.budget--
	if t.budget < 0 || number == 0 || size < 512 || t.unreadable {
		t.unreadable = true
		return nil
	}
	if len(t.room) < size {
		t.room = make([]byte, size)
	}
	page := t.room[:size]
	t.room = t.room[size:]
	if n, err := t.pages.ReadAt(t.ctx, page, int64(number-1)*int64(size)); n < size {
		t.unreadable = true
		if err != io.EOF {
			t.err = err
		}
		return nil
	}
	return page[:size-int(t.layout.reserved)]
}

// rowids is a range of them, with both ends.
type rowids struct{ first, last int64 }

var allRowids = rowids{math.MinInt64, math.MaxInt64}

// scan visits the wanted rows under a page, in order. The rows stay valid.
func (t *btrees) scan(number uint32, wanted rowids, visit func(rowid int64, row []byte)) {
	page := t.page(number)
	if page == nil {
		return
	}
	head := page
	if number == 1 {
		head = page[headerBytes:]
	}
	kind, cells, pointers := head[0], int(binary.BigEndian.Uint16(head[3:])), head[8:]
	if kind == interiorTablePage {
		pointers = head[12:]
	}
	t.unreadable = kind != interiorTablePage && kind != leafTablePage || 2*cells > len(pointers)
	for i := 0; i < cells && !t.unreadable; i++ {
		at := int(binary.BigEndian.Uint16(pointers[2*i:]))
		if at+4 > len(page) {
			t.unreadable = true
			return
		}
		// A cell starts with a child page or the size of a row, and goes on with the last rowid in that.
		cell, start := page[at:], 4
		if kind == leafTablePage {
			_, start = varint(cell)
		}
		key, _ := varint(cell[start:])
		switch rowid := int64(key); {
		case rowid < wanted.first:
			continue
		case kind == interiorTablePage:
			t.scan(binary.BigEndian.Uint32(cell), wanted, visit)
		case rowid <= wanted.last:
			visit(rowid, t.payload(cell, uint64(len(page))))
		}
		if int64(key) >= wanted.last {
			return
		}
	}
	if kind == interiorTablePage {
		t.scan(binary.BigEndian.Uint32(head[8:]), wanted, visit)
	}
}

// A record is a row's first columns, each as the bytes that are stored. They are borrowed from the row.
type record [6]string

func decode(row []byte) (columns record) {
	headerSize, n := varint(row)
	if headerSize < uint64(n) || headerSize > uint64(len(row)) {
		return columns
	}
	types, body := row[n:headerSize], unsafe.String(unsafe.SliceData(row), len(row))[headerSize:]
	for i := range columns {
		serial, n := varint(types)
		size := min(serialSize(serial), uint64(len(body)))
		types, columns[i], body = types[n:], body[:size], body[size:]
	}
	return columns
}

// serialSize returns the bytes that a record's column of the given serial type takes.
func serialSize(serial uint64) uint64 {
	if serial >= 12 {
		return (serial - 12) / 2
	}
	return [12]uint64{1: 1, 2: 2, 3: 3, 4: 4, 5: 6, 6: 8, 7: 8}[serial]
}

// payload returns the row in a leaf's cell, with what overflowed to other pages.
func (t *btrees) payload(cell []byte, usable uint64) []byte {
	size, n := varint(cell)
	_, rowid := varint(cell[n:])
	cell = cell[n+rowid:]

	local, link := size, uint64(0)
	if most, least := usable-35, (usable-12)*32/255-23; size > most {
		local, link = least+(size-least)%(usable-4), 4
		if local > most {
			local = least
		}
	}
	if local+link > uint64(len(cell)) {
		t.unreadable = true
		return nil
	}
	row, next := cell[:local:local], cell[local:]
	for uint64(len(row)) < size {
		next = t.page(binary.BigEndian.Uint32(next))
		if next == nil {
			return nil
		}
		row = append(row, next[4:]...)
	}
	return row[:size]
}

// varint decodes SQLite's big-endian kind, and returns its length too.
func varint(b []byte) (v uint64, n int) {
	for n < len(b) {
		c := b[n]
		n++
		if n == 9 {
			return v<<8 | uint64(c), n
		}
		v = v<<7 | uint64(c&0x7f)
		if c < 0x80 {
			break
		}
	}
	return v, n
}

// roomPages is how many pages a table's statistics usually take to find and read.
const roomPages = 8

// btrees returns a reader of the attached database. What it reads is valid until the next call.
func (c *Conn) btrees() btrees {
	if c.pageRoom == nil {
		c.pageRoom = make([]byte, roomPages*4096)
	}
	return btrees{ctx: c.on.Ctx, pages: c.on.Pages, layout: c.layout, budget: maxSchemaPages, room: c.pageRoom}
}
