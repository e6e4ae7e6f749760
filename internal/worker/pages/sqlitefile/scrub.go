package sqlitefile

import (
	"errors"
	"io"
)

// Scrubbed returns a database with zeros for every byte that SQLite has no use for: free pages, the
// free space in other pages, and the ends of overflow chains. SQLite leaves deleted rows in all three.
// Nothing moves, and a page that makes no sense is left as it is.
func Scrubbed(file io.ReaderAt, size int64) io.Reader {
	return &scrubber{layout: layout{file: io.NewSectionReader(file, 0, size)}}
}

// A scrubber reads the file in order. To find where an overflow chain ends it needs the cell that the
// chain belongs to, so its survey of the pages sometimes runs ahead.
type scrubber struct {
	layout
	marks bool // it notes the float digits in the header

	next    []uint32         // by surveyed page: what follows it, if it is an overflow page
	awaited map[uint32]int64 // unsurveyed overflow pages, and the bytes of their chains from there on
	ends    map[uint32]int   // last pages of chains, and the bytes that they use

	number uint32 // of the last page that was read
	page   []byte
	rest   []byte    // of the page, still to be returned
	plain  io.Reader // if the file is no database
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
	switch err := s.readHeader(); {
	case errors.Is(err, ErrInvalid):
		s.plain = s.file
		return nil
	case err != nil:
		return err
	}
	s.page = make([]byte, len(s.other))
	s.next, s.awaited, s.ends = []uint32{0}, map[uint32]int64{}, map[uint32]int{}
	return s.readFreelist()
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
	if err := s.scrub(number, page, s.chainEnd); err != nil {
		return err
	}
	if number == 1 && s.marks {
		s.header.mark(s.header.Marking())
		copy(page, s.header[:])
	}
	s.rest = page
	return nil
}

func (s *scrubber) chainEnd(number uint32) (int, error) {
	for s.ends[number] == 0 && len(s.next) <= int(s.count) {
		if err := s.read(uint32(len(s.next)), s.other); err != nil {
			return 0, err
		}
		s.survey(s.other)
	}
	defer delete(s.ends, number)
	return s.ends[number], nil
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
