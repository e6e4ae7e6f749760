package sqlitefile

import (
	"encoding/binary"
	"io"
)

const (
	freelistAt    = 32 // in the header: the first trunk page
	largestRootAt = 52 // not 0 if the file has pointer maps
	lockByte      = 1 << 30
	// maxScrubbed is the number of pages from which an overflow page may start like a b-tree page.
	maxScrubbed = indexInterior << 24
)

// Scrubbed returns a database with zeros for every byte that SQLite has no use for: free pages, the
// free space in other pages, and the ends of overflow chains. SQLite leaves deleted rows in all three.
// Nothing moves, and a page that makes no sense is left as it is.
func Scrubbed(file io.ReaderAt, size int64) io.Reader {
	return &scrubber{file: file, size: size}
}

// A scrubber reads the file in order. To find where an overflow chain ends it needs the cell that the
// chain belongs to, so its survey of the pages sometimes runs ahead.
type scrubber struct {
	file  io.ReaderAt
	size  int64
	marks bool // it notes the float digits in the header

	header Header
	usable int    // bytes in a page, without those reserved
	count  uint32 // of pages
	trunks map[uint32]bool
	free   []bool // by page

	next    []uint32         // by surveyed page: what follows it, if it is an overflow page
	awaited map[uint32]int64 // unsurveyed overflow pages, and the bytes of their chains from there on
	ends    map[uint32]int   // last pages of chains, and the bytes that they use

	number      uint32 // of the last page that was read
	page, other []byte
	parsed      btreePage
	rest        []byte    // of the page, still to be returned
	plain       io.Reader // if the file is no database
}

func (s *scrubber) Read(p []byte) (n int, err error) {
	if s.page == nil && s.plain == nil {
		if err := s.start(); err != nil {
			return 0, err
		}
	}
	if s.plain != nil {
		return s.plain.Read(p)
	}
	for n < len(p) && err == nil {
		if len(s.rest) == 0 {
			err = s.advance()
		}
		copied := copy(p[n:], s.rest)
		n, s.rest = n+copied, s.rest[copied:]
	}
	return n, err
}

func (s *scrubber) start() error {
	n, err := io.NewSectionReader(s.file, 0, s.size).ReadAt(s.header[:], 0)
	if err != nil && err != io.EOF {
		return err
	}
	pageSize := s.header.pageSize()
	isDatabase := s.header.check(n) == nil && s.size%pageSize == 0
	if !isDatabase {
		s.plain = io.NewSectionReader(s.file, 0, s.size)
		return nil
	}
	s.usable, s.count = int(pageSize)-int(s.header[reservedAt]), uint32(s.size/pageSize)
	s.page, s.other = make([]byte, pageSize), make([]byte, pageSize)
	s.next, s.awaited, s.ends = []uint32{0}, map[uint32]int64{}, map[uint32]int{}
	return s.readFreelist()
}

func (s *scrubber) read(number uint32, dst []byte) error {
	if n, err := s.file.ReadAt(dst, int64(number-1)*int64(len(dst))); n < len(dst) {
		return err
	}
	return nil
}

func (s *scrubber) readFreelist() error {
	s.trunks, s.free = map[uint32]bool{}, make([]bool, s.count+1)
	for trunk := s.header.field(freelistAt); trunk > 1 && trunk <= s.count && !s.trunks[trunk]; trunk = link(s.other) {
		if err := s.read(trunk, s.other); err != nil {
			return err
		}
		s.trunks[trunk] = true
		for at := 8; at < s.trunkBytes(s.other); at += 4 {
			if leaf := link(s.other[at:]); leaf > 1 && leaf <= s.count {
				s.free[leaf] = true
			}
		}
	}
	return nil
}

// link returns the page number at the start of b.
func link(b []byte) uint32 { return binary.BigEndian.Uint32(b) }

func (s *scrubber) trunkBytes(page []byte) int {
	return min(8+4*int(link(page[4:])), s.usable/4*4)
}

// holdsRows says whether a page is a b-tree's or an overflow page.
func (s *scrubber) holdsRows(number uint32) bool {
	lockPage := uint32(lockByte/len(s.page)) + 1
	if s.header.field(largestRootAt) != 0 && number > 1 {
		perMap := uint32(s.usable/5) + 1
		pointerMap := (number-2)/perMap*perMap + 2
		if pointerMap == lockPage {
			pointerMap++
		}
		if number == pointerMap {
			return false
		}
	}
	return !s.free[number] && !s.trunks[number] && number != lockPage && s.count < maxScrubbed
}

func (s *scrubber) parse(number uint32, page []byte) bool {
	if number == 1 {
		return s.parsed.parse(page[:s.usable], len(s.header))
	}
	return s.parsed.parse(page[:s.usable], 0)
}

// advance reads and scrubs the next page.
func (s *scrubber) advance() error {
	if s.number == s.count {
		return io.EOF
	}
	s.number++
	number, page := s.number, s.page
	if err := s.read(number, page); err != nil {
		return err
	}
	if int(number) == len(s.next) {
		s.survey(page)
	}
	switch {
	case s.trunks[number]:
		clear(page[s.trunkBytes(page):])
	case s.free[number]:
		clear(page)
	case !s.holdsRows(number):
	case s.parse(number, page):
		copy(s.other, page)
		clear(page[:s.usable])
		for _, used := range s.parsed.used {
			copy(page[used.start:used.end], s.other[used.start:])
		}
	case link(page) == 0:
		if err := s.scrubChainEnd(number, page); err != nil {
			return err
		}
	}
	if number == 1 && s.marks {
		s.header.markDigits(s.header.FloatDigits())
		copy(page, s.header[:])
	}
	s.rest = page
	return nil
}

func (s *scrubber) scrubChainEnd(number uint32, page []byte) error {
	for s.ends[number] == 0 && len(s.next) <= int(s.count) {
		if err := s.read(uint32(len(s.next)), s.other); err != nil {
			return err
		}
		s.survey(s.other)
	}
	if end, found := s.ends[number]; found {
		clear(page[end:s.usable])
		delete(s.ends, number)
	}
	return nil
}

// survey notes the overflow chains that start in, or lead through, the first page not yet surveyed.
func (s *scrubber) survey(page []byte) {
	number := uint32(len(s.next))
	s.next = append(s.next, link(page))
	if left, found := s.awaited[number]; found {
		delete(s.awaited, number)
		s.follow(overflow{number, left})
	} else if s.holdsRows(number) && s.parse(number, page) {
		for _, chain := range s.parsed.overflows {
			s.follow(chain)
		}
	}
}

func (s *scrubber) follow(chain overflow) {
	for room := int64(s.usable - 4); chain.bytes > room; chain = (overflow{s.next[chain.first], chain.bytes - room}) {
		if chain.first == 0 {
			return
		}
		if int(chain.first) >= len(s.next) {
			s.awaited[chain.first] = chain.bytes
			return
		}
	}
	s.ends[chain.first] = 4 + int(chain.bytes)
}
