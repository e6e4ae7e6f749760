package sqlite

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
)

// maxSchemaPages bounds the work of a fingerprint. A larger schema isn't shared.
const maxSchemaPages = 2048

// btrees reads tables straight from a file, as https://sqlite.org/fileformat2.html describes them.
type btrees struct {
	ctx    context.Context
	pages  Pages
	layout layout
	budget int // pages left to read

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
	if t.budget--; t.budget < 0 || number == 0 || size < 512 || t.unreadable {
		t.unreadable = true
		return nil
	}
	page := make([]byte, size)
	if n, err := t.pages.ReadAt(t.ctx, page, int64(number-1)*int64(size)); n < size {
		if t.unreadable = true; !errors.Is(err, io.EOF) {
			t.err = err
		}
		return nil
	}
	return page[:size-int(t.layout.reserved)]
}

// scan visits the rows under a page in order.
func (t *btrees) scan(number uint32, visit func(row []byte)) {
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
		switch at := int(binary.BigEndian.Uint16(pointers[2*i:])); {
		case at+4 > len(page):
			t.unreadable = true
		case kind == interiorTablePage:
			t.scan(binary.BigEndian.Uint32(page[at:]), visit)
		default:
			visit(t.payload(page[at:], uint64(len(page))))
		}
	}
	if kind == interiorTablePage {
		t.scan(binary.BigEndian.Uint32(head[8:]), visit)
	}
}

// payload returns the row in a leaf's cell, with what overflowed to other pages.
func (t *btrees) payload(cell []byte, usable uint64) []byte {
	size, n := varint(cell)
	_, rowid := varint(cell[n:])
	cell = cell[n+rowid:]

	local, link := size, uint64(0)
	if most, least := usable-35, (usable-12)*32/255-23; size > most {
		if local, link = least+(size-least)%(usable-4), 4; local > most {
			local = least
		}
	}
	if local+link > uint64(len(cell)) {
		t.unreadable = true
		return nil
	}
	row, next := cell[:local:local], cell[local:]
	for uint64(len(row)) < size {
		if next = t.page(binary.BigEndian.Uint32(next)); next == nil {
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
		if n++; n == 9 {
			return v<<8 | uint64(c), n
		}
		if v = v<<7 | uint64(c&0x7f); c < 0x80 {
			break
		}
	}
	return v, n
}
