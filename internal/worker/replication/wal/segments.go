package wal

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/base/fsutil"
	"paddock/internal/base/pace"
	"paddock/internal/base/wire"
)

const (
	magic      = "paddock-log"
	format     = 1
	headerSize = 16
	nameFormat = "%016x.log"
	// Recycled segments are kept ready up to minRecycled, or a quarter of all. Segments are released in
	// bursts, and one that is removed must soon be written anew.
	minRecycled = 8
	// Segments are filled and erased in steps, none of which waits longer than fillPatience: the log may need it by then.
	fillStep     = 512 << 10
	fillPatience = 15 * time.Millisecond
	writeBlock   = 16 << 10
)

var fillLimits = pace.Limits{Floor: 1.0 / 16, Usual: 1.0 / 8, Ceiling: 1.0 / 8}

func segmentOf(offset uint64) uint64 { return offset - offset%SegmentSize }

func firstEntry(offset uint64) uint64 { return segmentOf(offset) + headerSize }

// segments keeps the log's files. Its goroutine stays a segment ahead of the writer, so that no
// commit waits for a file to grow: an fsync that changes no metadata takes half as long.
type segments struct {
	dir      string
	released atomic.Uint64
	position atomic.Uint64 // of the latest write
	closed   atomic.Bool
	current  *segment // the writer's own copy of files[writing]
	filling  *pace.Lane
	work     chan struct{}
	done     chan struct{}

	mu      sync.RWMutex // read-locked while a file is read, so that it isn't recycled meanwhile
	changed *sync.Cond
	files   map[uint64]*segment // by the offset at which they start
	writing uint64              // the segment that the writer is in
	next    uint64              // the first segment that isn't ready
	err     error
}

// openSegments replays the files. It returns the offset at which to go on, which is in a segment
// with no entry, so that a torn tail is never appended to.
func openSegments(dir string, replay func(uint64, []byte) error) (*segments, uint64, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, 0, err
	}
	names, err := os.ReadDir(dir) // sorted, and so by offset
	if err != nil {
		return nil, 0, err
	}
	s := &segments{dir: dir, files: map[uint64]*segment{}, work: make(chan struct{}, 1), done: make(chan struct{})}
	s.changed, s.filling = sync.NewCond(&s.mu), pace.NewLane(fillLimits, fillPatience)
	buf, spare := make([]byte, SegmentSize), make([]byte, SegmentSize)
	var last chunk // of the last segment that has entries
	for _, name := range names {
		var start uint64
		if _, err := fmt.Sscanf(name.Name(), nameFormat, &start); err != nil {
			continue
		}
		entries, err := s.replay(start, buf, replay)
		if err != nil {
			return nil, 0, errors.Join(fmt.Errorf("%s: %w", name.Name(), err), s.closeFiles())
		}
		if len(entries) > 0 {
			last, buf, spare = chunk{firstEntry(start), entries}, spare, buf
			s.files[start].stored.Store(last.offset + uint64(len(entries)))
		}
		s.next = start + SegmentSize
	}
	if err := s.writeAgain(last); err != nil {
		return nil, 0, errors.Join(err, s.closeFiles())
	}
	// Start past every existing name: a file whose first entry is damaged may hold sound ones further
	// on, which new entries must not lead into.
	s.writing = s.next
	s.position.Store(s.next)
	go s.maintain()
	s.signal()
	return s, firstEntry(s.writing), nil
}

func (s *segments) path(start uint64) string {
	return filepath.Join(s.dir, fmt.Sprintf(nameFormat, start))
}

// replay returns the part of buf that holds the segment's entries.
func (s *segments) replay(start uint64, buf []byte, replay func(uint64, []byte) error) (entries []byte, _ error) {
	f, err := os.OpenFile(s.path(start), os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	s.files[start] = &segment{File: f, written: SegmentSize}
	n, err := f.ReadAt(buf, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if n < headerSize {
		return nil, nil // damaged, which is no worse than an old disk
	}
	// A damaged header hides nothing, since each entry's checksum covers its offset.
	version, check := buf[len(magic)], buf[len(magic)+1]
	if bytes.HasPrefix(buf, []byte(magic)) && version != format && check == ^version {
		r := wire.NewReader([]byte{version})
		r.Version("the log", format)
		return nil, r.Err()
	}
	for at := uint64(headerSize); ; {
		content, ok := parse(buf[at:n], start+at)
		if !ok {
			return buf[headerSize:at], f.Sync() // a copy that was just restored may be only in the kernel's memory
		}
		if err := replay(start+at, content); err != nil {
			return nil, err
		}
		at += Overhead + uint64(len(content))
	}
}

// writeAgain puts entries that were read at a start on disk. After a failed fsync, Linux keeps the pages in its cache
// and calls them clean, so they can be read, and another fsync writes nothing. Only the last segment with entries can have
// such pages: a write begins once the one before is on disk, and a start comes here before it writes anything new.
func (s *segments) writeAgain(c chunk) error {
	if len(c.data) == 0 {
		return nil
	}
	f, at := s.files[segmentOf(c.offset)], int64(c.offset%SegmentSize)
	_, err := f.WriteAt(c.data, at)
	if err = cmp.Or(err, f.Sync(), fault.Disk(fault.Sync)); err == nil {
		fault.Wrote(f.File, at, int64(len(c.data)), true)
	}
	return err
}

func (s *segments) signal() {
	select {
	case s.work <- struct{}{}:
	default:
	}
}

func (s *segments) release(before uint64) {
	before = segmentOf(before)
	if s.released.Swap(before) != before {
		s.signal()
	}
}

func (s *segments) readAt(buf []byte, offset uint64) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	f := s.files[segmentOf(offset)]
	if f == nil {
		return ErrReleased
	}
	if err := fault.Disk(fault.Read); err != nil {
		return err
	}
	_, err := f.ReadAt(buf, int64(offset%SegmentSize))
	return err
}

// prepareWrite returns the file for so many bytes at offset. It may wait, unless that segment is entered.
func (s *segments) prepareWrite(offset uint64, size int) (*os.File, error) {
	s.position.Store(offset)
	f, err := s.enter(segmentOf(offset))
	if err != nil {
		return nil, err
	}
	f.written = int64(offset%SegmentSize) + int64(size)
	return f.File, fault.Disk(fault.Write)
}

func (s *segments) isEntered(offset uint64) bool {
	return segmentOf(offset) == s.writing && s.current != nil
}

// enter returns a segment for writing, and waits if it isn't ready yet.
func (s *segments) enter(start uint64) (*segment, error) {
	if s.isEntered(start) {
		return s.current, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writing = start
	s.signal()
	for s.next <= start && s.err == nil {
		s.changed.Wait()
	}
	s.current = s.files[start]
	if s.current == nil {
		return nil, s.err
	}
	return s.current, nil
}

func (s *segments) maintain() {
	defer close(s.done)
	erasing := time.Tick(eraseEvery)
	var err error
	for err == nil && !s.closed.Load() {
		select {
		case <-erasing:
			err = s.eraseLeftovers()
		case <-s.work:
			for more := !s.closed.Load(); more && err == nil; {
				more, err = s.step()
			}
		}
	}
	if err != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.err = err
		s.changed.Broadcast()
	}
}

// step recycles or removes the oldest released segment, or else creates the next one if it is due.
func (s *segments) step() (more bool, err error) {
	s.mu.Lock()
	oldest, next, ahead := s.writing, s.next, (s.next-min(s.next, s.writing))/SegmentSize
	for start := range s.files {
		oldest = min(oldest, start)
	}
	maxAhead := uint64(max(minRecycled, len(s.files)/4))
	var f *segment
	if oldest < min(s.released.Load(), s.writing) {
		f = s.files[oldest]
		delete(s.files, oldest)
	}
	s.mu.Unlock()

	from := filepath.Join(s.dir, "next")
	switch {
	case f != nil && (ahead >= maxAhead || !whole(f.File)):
		return true, errors.Join(f.Close(), os.Remove(s.path(oldest)))
	case f != nil:
		// What is left from the use before last could otherwise outlast any number of uses.
		if err := s.erase(oldest, f); err != nil {
			return false, errors.Join(err, f.Close())
		}
		from, f = s.path(oldest), &segment{File: f.File, written: headerSize, dirty: max(f.written, f.dirty), recycledAt: time.Now()}
	case ahead >= 2:
		return false, nil
	default:
		file, err := s.create(from, next)
		if err != nil {
			return false, err
		}
		f = &segment{File: file, written: headerSize}
	}
	if err := errors.Join(os.Rename(from, s.path(next)), fsutil.SyncDir(s.dir)); err != nil {
		return false, errors.Join(err, f.Close())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.files[next], s.next = f, next+SegmentSize
	s.changed.Broadcast()
	return true, nil
}

func header() []byte {
	b := make([]byte, headerSize)
	copy(b, append([]byte(magic), format, ^byte(format)))
	return b
}

// whole says whether a file is fit to be recycled.
func whole(f *os.File) bool {
	b := make([]byte, headerSize)
	_, errEnd := f.ReadAt(b, SegmentSize-headerSize)
	_, err := f.ReadAt(b, 0)
	return errEnd == nil && err == nil && bytes.Equal(b, header())
}

// create fills a file for the segment at start.
func (s *segments) create(path string, start uint64) (*os.File, error) {
	if err := fault.Disk(fault.Write); err != nil {
		return nil, err
	}
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	// Small writes keep the kernel's cached pages small: it writes back whole ones at each fsync.
	// Syncing along the way keeps commits from queueing behind one large write.
	block := append(header(), make([]byte, writeBlock-headerSize)...)
	for step := 0; step < SegmentSize/fillStep && err == nil; step++ {
		turn := s.awaitTurn(start)
		for i := 0; i < fillStep/writeBlock && err == nil; i++ {
			_, err = f.Write(block)
			clear(block[:headerSize])
		}
		err = cmp.Or(err, f.Sync())
		turn.Leave()
	}
	if err != nil {
		return nil, errors.Join(err, f.Close(), os.Remove(path))
	}
	return f, nil
}

// awaitTurn leaves the disk to commits for a moment, unless they will soon need the segment at start.
func (s *segments) awaitTurn(start uint64) (turn pace.Turn) {
	if s.position.Load()+SegmentSize/2 < start && !s.closed.Load() {
		turn, _ = s.filling.Enter(context.Background()) // it fails only when its context ends
	}
	return turn
}

func (s *segments) close() error {
	s.closed.Store(true)
	s.signal()
	<-s.done
	return s.closeFiles()
}

func (s *segments) closeFiles() (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.files {
		err = errors.Join(err, f.Close())
	}
	clear(s.files)
	return err
}
