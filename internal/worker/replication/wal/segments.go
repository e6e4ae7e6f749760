package wal

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/base/fsutil"
	"paddock/internal/base/pace"
	"paddock/internal/base/parallel"
	"paddock/internal/base/room"
)

const (
	magic      = "paddock-log"
	format     = 3
	headerSize = 16
	nameFormat = "%016x.log"
	// Recycled segments are kept ready up to minRecycled, or a quarter of all. Segments are released in
	// bursts, and one that is removed must soon be written anew.
	minRecycled = 8
	// Segments are filled and erased in steps, none of which waits longer than fillPatience: the log may need it by then.
	fillStep     = 512 << 10
	fillPatience = 15 * time.Millisecond
	writeBlock   = 16 << 10
	// fullRetry is how often a full disk is tried for a segment that isn't needed yet.
	fullRetry = time.Second
)

var fillLimits = pace.Limits{Floor: 1.0 / 16, Usual: 1.0 / 8, Ceiling: 1.0 / 8}

func segmentOf(offset uint64) uint64 { return offset - offset%SegmentSize }

func firstEntry(offset uint64) uint64 { return segmentOf(offset) + headerSize }

// segments keeps the log's files. Its goroutine stays a segment ahead of the writer, so that no
// commit waits for a file to grow: an fsync that changes no metadata takes half as long.
type segments struct {
	dir      string
	folder   *os.File          // dir, as it was at the start
	key      uint64            // of what this start writes
	keys     map[uint64]uint64 // of the segments that it found
	front    uint64            // as noted on disk; the goroutine's own
	stuck    func(error)
	released atomic.Uint64
	position atomic.Uint64 // of the latest write
	closed   atomic.Bool
	current  *segment // the writer's own copy of files[writing]
	filling  *pace.Gate
	work     chan struct{}
	done     chan struct{}

	mu      sync.RWMutex // read-locked while a file is read, so that it isn't recycled meanwhile
	changed *sync.Cond
	files   map[uint64]*segment // by the offset at which they start
	writing uint64              // the segment that the writer is in
	next    uint64              // the first segment that isn't ready
	err     error
}

// openSegments replays the files, and returns where their last write ended. The next goes to a new segment, so that a
// torn tail is never appended to.
func openSegments(cfg Config, replay Replay) (_ *segments, end uint64, err error) {
	s := &segments{
		dir: cfg.Dir, key: keyOf(cfg.Secret), keys: map[uint64]uint64{}, stuck: cfg.Stuck,
		files: map[uint64]*segment{}, work: make(chan struct{}, 1), done: make(chan struct{}),
	}
	s.changed, s.filling = sync.NewCond(&s.mu), pace.NewGate(pace.Config{Limits: fillLimits, Overdue: fillPatience})
	if err := os.MkdirAll(s.dir, 0o700); err != nil {
		return nil, 0, err
	}
	if s.folder, err = os.Open(s.dir); err != nil {
		return nil, 0, err
	}
	if end, err = s.recover(replay); err != nil {
		return nil, 0, errors.Join(err, s.closeFiles())
	}
	s.writing = s.next
	s.position.Store(s.next)
	go s.maintain()
	s.signal()
	return s, end, nil
}

func (s *segments) recover(replay Replay) (end uint64, _ error) {
	starts, err := s.offsetsIn(nameFormat)
	if err != nil {
		return 0, err
	}
	if err := s.findFront(starts); err != nil {
		return 0, err
	}
	if end, err = (&reader{Replay: replay, segments: s}).read(starts); err != nil {
		return 0, err
	}
	// The segments that lay ready are made anew, since one may hold parts of a torn write. To skip them instead would
	// count them toward the log's limit, which they can fill.
	s.next = segmentOf(end + SegmentSize - 1)
	for _, start := range slices.Backward(starts) {
		f := s.files[start]
		if start < s.next {
			s.keys[start] = f.key
			continue
		}
		delete(s.files, start)
		if err := s.remove(start, f); err != nil {
			return 0, err
		}
	}
	return end, nil
}

func (s *segments) path(start uint64) string {
	return filepath.Join(s.dir, fmt.Sprintf(nameFormat, start))
}

func (s *segments) keyAt(offset uint64) uint64 {
	if key, found := s.keys[segmentOf(offset)]; found {
		return key
	}
	return s.key
}

// remove syncs each time, since a file that came back after a power cut would make those next to it seem lost.
func (s *segments) remove(start uint64, f *segment) error {
	return errors.Join(f.Close(), os.Remove(s.path(start)), fsutil.SyncDir(s.dir))
}

func (s *segments) signal() {
	parallel.Signal(s.work)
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
	defer room.Local().Begin().End()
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
		if !s.closed.Load() {
			go s.stuck(fmt.Errorf("keep up the log in %s: %w", s.dir, err))
		}
	}
}

// step recycles or removes the oldest released segment, or else creates the next one if it is due.
func (s *segments) step() (more bool, err error) {
	s.mu.Lock()
	needed := s.next <= s.writing
	oldest, next, ahead := s.writing, s.next, (s.next-min(s.next, s.writing))/SegmentSize
	for start := range s.files {
		oldest = min(oldest, start)
	}
	maxAhead := uint64(max(minRecycled, len(s.files)/4))
	var f *segment
	front := min(s.released.Load(), s.writing)
	if oldest < min(front, s.front) {
		f = s.files[oldest]
		delete(s.files, oldest)
	}
	s.mu.Unlock()

	from := filepath.Join(s.dir, "next")
	switch {
	case f == nil && oldest < front:
		return true, s.moveFront(front)
	case f != nil && (ahead >= maxAhead || f.flawed || !whole(f.File)):
		return true, s.remove(oldest, f)
	case f != nil:
		// What is left from the use before last could otherwise outlast any number of uses.
		if err := s.erase(oldest, f); err != nil {
			return false, errors.Join(err, f.Close())
		}
		from, f = s.path(oldest), &segment{File: f.File, key: s.key, written: headerSize, dirty: max(f.written, f.dirty), recycledAt: time.Now()}
	case ahead >= 2:
		return false, nil
	default:
		file, err := s.create(from, next)
		if (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)) && !needed {
			time.AfterFunc(fullRetry, s.signal)
			return false, nil
		}
		if err != nil {
			return false, err
		}
		f = &segment{File: file, key: s.key, written: headerSize}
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
	return errors.Join(s.putBack(), s.closeFiles())
}

func (s *segments) closeFiles() (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.files {
		err = errors.Join(err, f.Close())
	}
	clear(s.files)
	return errors.Join(err, s.folder.Close())
}
