package pages

import (
	"context"
	"io"

	"paddock/internal/base/parallel"
	"paddock/internal/worker/pages/pagefile"
)

// Unpacking a page takes longer than whatever a stream's reader does with it. So a stream loads
// windowPages at a time, on streamWidth goroutines.
const (
	windowPages = 256
	streamWidth = 4
)

// Reader returns the whole file as a stream, which pushes no other page out of memory. One goroutine
// at a time may use it.
func (s *Snapshot) Reader(ctx context.Context) *io.SectionReader {
	return io.NewSectionReader(&stream{ctx: ctx, snapshot: s}, 0, s.state.size)
}

type stream struct {
	ctx      context.Context
	snapshot *Snapshot
	first    uint32 // the number of the window's first page
	window   []page
}

func (s *stream) ReadAt(p []byte, offset int64) (int, error) {
	return readAt(p, offset, s.snapshot.Size(), s.read)
}

// read moves the window on when a read follows it, and reads past it otherwise.
func (s *stream) read(number uint32, dst *page) error {
	if number == s.first+uint32(len(s.window)) {
		if err := s.fill(number); err != nil {
			s.window = s.window[:0]
			return err
		}
	}
	if number < s.first || number-s.first >= uint32(len(s.window)) {
		return s.snapshot.read(s.ctx, number, dst, false)
	}
	*dst = s.window[number-s.first]
	return nil
}

func (s *stream) fill(first uint32) error {
	db, image := s.snapshot.db, s.snapshot.base.image
	n := min(pagefile.Count(s.snapshot.Size())-first, windowPages)
	if s.window == nil {
		s.window = make([]page, n)
	}
	s.first, s.window = first, s.window[:n]

	var stored []uint32
	for i := range s.window {
		number := first + uint32(i)
		found, _, err := s.snapshot.readVersion(number, &s.window[i], false)
		if err != nil {
			return err
		}
		if !found {
			db.cache.loads.Inc()
			db.readAhead(image, number)
			stored = append(stored, number)
		}
	}

	defer pagefile.Waiting(s.ctx)()
	return parallel.Times(WithWait(s.ctx, nil), parallel.All, streamWidth, func(ctx context.Context, part int) error {
		for _, number := range stored[len(stored)*part/streamWidth : len(stored)*(part+1)/streamWidth] {
			if _, err := db.files.ReadPage(ctx, image, number, &s.window[number-first]); err != nil {
				return err
			}
		}
		return nil
	})
}
