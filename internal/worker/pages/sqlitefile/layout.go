package sqlitefile

import (
	"encoding/binary"
	"io"

	"github.com/RoaringBitmap/roaring/v2"
)

const (
	freelistAt    = 32 // in the header: the first trunk page
	largestRootAt = 52 // not 0 if the file has pointer maps
	lockByte      = 1 << 30
	// maxScrubbed is the number of pages from which an overflow page may start like a b-tree page.
	maxScrubbed = indexInterior << 24
)

// A layout knows what each of a database's pages is for.
type layout struct {
	file   *io.SectionReader
	header Header
	usable int    // bytes in a page, without those reserved
	count  uint32 // of pages

	trunks, free *roaring.Bitmap // the freelist's own pages, and those that they list

	other  []byte // room for a page
	parsed btreePage
}

// readHeader fails with [ErrInvalid] if the file is no database.
func (l *layout) readHeader() error {
	n, err := l.file.ReadAt(l.header[:], 0)
	if err != nil && err != io.EOF {
		return err
	}
	if err := l.header.check(n); err != nil {
		return err
	}
	pageSize := l.header.pageSize()
	if l.file.Size()%pageSize != 0 {
		return invalid("it ends inside a page")
	}
	if len(l.other) != int(pageSize) {
		l.other = make([]byte, pageSize)
	}
	l.usable, l.count = int(pageSize)-int(l.header[reservedAt]), uint32(l.file.Size()/pageSize)
	return nil
}

func (l *layout) read(number uint32, dst []byte) error {
	if n, err := l.file.ReadAt(dst, int64(number-1)*int64(len(dst))); n < len(dst) {
		return err
	}
	return nil
}

func (l *layout) readFreelist() error {
	l.trunks, l.free = roaring.New(), roaring.New()
	for trunk := l.header.field(freelistAt); trunk > 1 && trunk <= l.count && l.trunks.CheckedAdd(trunk); trunk = link(l.other) {
		if err := l.read(trunk, l.other); err != nil {
			return err
		}
		for at := 8; at < l.trunkBytes(l.other); at += 4 {
			if leaf := link(l.other[at:]); leaf > 1 && leaf <= l.count {
				l.free.Add(leaf)
			}
		}
	}
	return nil
}

// link returns the page number at the start of b.
func link(b []byte) uint32 { return binary.BigEndian.Uint32(b) }

func (l *layout) trunkBytes(page []byte) int {
	return min(8+4*int(link(page[4:])), l.usable/4*4)
}

// holdsRows says whether a page is a b-tree's or an overflow page.
func (l *layout) holdsRows(number uint32) bool {
	lockPage := uint32(lockByte/len(l.other)) + 1
	if l.hasPointerMaps() && number > 1 {
		perMap := uint32(l.usable/5) + 1
		pointerMap := (number-2)/perMap*perMap + 2
		if pointerMap == lockPage {
			pointerMap++
		}
		if number == pointerMap {
			return false
		}
	}
	return !l.free.Contains(number) && !l.trunks.Contains(number) && number != lockPage && l.count < maxScrubbed
}

func (l *layout) parse(number uint32, page []byte) bool {
	if number == 1 {
		return l.parsed.parse(page[:l.usable], len(l.header))
	}
	return l.parsed.parse(page[:l.usable], 0)
}

// scrub zeroes what SQLite has no use for in a page. chainEnd returns how many bytes the last page of an overflow chain uses, or 0 if it is none.
func (l *layout) scrub(number uint32, page []byte, chainEnd func(uint32) (int, error)) error {
	switch {
	case l.trunks.Contains(number):
		clear(page[l.trunkBytes(page):])
	case l.free.Contains(number):
		clear(page)
	case !l.holdsRows(number):
	case l.parse(number, page):
		copy(l.other, page)
		clear(page[:l.usable])
		for _, used := range l.parsed.used {
			copy(page[used.start:used.end], l.other[used.start:])
		}
	case link(page) == 0:
		end, err := chainEnd(number)
		if end > 0 {
			clear(page[end:l.usable])
		}
		return err
	}
	return nil
}

func (l *layout) hasPointerMaps() bool { return l.header.field(largestRootAt) != 0 }

// pointers returns the chains of a b-tree page's cells, which last until the next is parsed, or else what follows an overflow page.
func (l *layout) pointers(number uint32) (chains []overflow, next uint32, _ error) {
	if number > l.count || !l.holdsRows(number) {
		return nil, 0, nil
	}
	if err := l.read(number, l.other); err != nil {
		return nil, 0, err
	}
	if l.parse(number, l.other) {
		return l.parsed.overflows, 0, nil
	}
	return nil, link(l.other), nil
}
