// Package wal is a worker's log: checksummed entries in pre-written segment files, with one fsync
// for however many entries were waiting.
//
// An entry's offset is its place in an endless stream. A segment holds a fixed span of that stream,
// and is named after where the span starts. Checksums cover the offset, so what a recycled segment
// held before is never mistaken for an entry.
package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"paddock/internal/base/threads"
)

const (
	// SegmentSize is the size of each file. An entry never spans two.
	SegmentSize = 16 << 20
	// Overhead is what an entry takes beside its content: four bytes of length and eight of checksum.
	Overhead = 12
)

var (
	// ErrReleased means that the entry was before an offset given to Release.
	ErrReleased = errors.New("the log entry was released")
	// ErrCorrupt means that the disk no longer holds what was written.
	ErrCorrupt = errors.New("the log is corrupt")
)

// Config says where a log is and who hears of its progress. The callbacks run on the log's goroutine.
type Config struct {
	Dir string
	// Synced reports that everything before the offset is on disk.
	Synced func(upTo uint64)
	// Timed, if set, hears how long each write took with its fsync.
	Timed func(time.Duration)
	// Failed reports that a write or an fsync has failed. Nothing is synced afterwards, since the
	// kernel may have dropped the data: the process should end.
	Failed func(error)
}

// A Log is safe for concurrent use.
type Log struct {
	cfg      Config
	segments *segments
	wake     chan struct{}
	done     chan struct{}
	entries  atomic.Uint64 // appended so far

	mu      sync.Mutex
	end     uint64   // the offset of the next entry
	pending []*chunk // entries that may not be in the files yet, in order
	sealed  int      // how many of those the flusher has taken
	due     bool     // the flusher has been asked to take the rest
	free    []*chunk
	aged    bool // the next entry begins a new segment
	closed  bool
}

// A chunk is a run of entries within one segment.
type chunk struct {
	offset uint64
	data   []byte
}

// Open reads the log in cfg.Dir, creating it if need be, and passes each entry to replay along with
// its offset. The entry is valid only during the call. A damaged entry hides the rest of its segment.
func Open(cfg Config, replay func(offset uint64, entry []byte) error) (*Log, error) {
	segments, end, err := openSegments(cfg.Dir, replay)
	if err != nil {
		return nil, fmt.Errorf("open the log in %s: %w", cfg.Dir, err)
	}
	l := &Log{cfg: cfg, segments: segments, end: end, wake: make(chan struct{}, 1), done: make(chan struct{})}
	go l.flush()
	return l, nil
}

// End returns the offset at or after which the next entry will go.
func (l *Log) End() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.end
}

// Append adds one entry, made of header and then payload, and returns its offset. The entry stays in
// memory until the next [Log.Sync], and the caller must bound how much is unsynced.
func (l *Log) Append(header, payload []byte) (offset uint64) {
	size := uint64(Overhead + len(header) + len(payload))
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.end%SegmentSize+size >= SegmentSize || l.aged {
		l.end, l.aged = firstEntry(l.end+SegmentSize), false
	}
	offset, l.end = l.end, l.end+size
	l.entries.Add(1)
	c := l.chunkAt(offset)
	start := len(c.data)
	c.data = append(append(append(c.data, make([]byte, Overhead)...), header...), payload...)
	entry := c.data[start:]
	binary.LittleEndian.PutUint32(entry, uint32(size-Overhead))
	binary.LittleEndian.PutUint64(entry[4:], xxh3.HashSeed(entry[Overhead:], offset))
	return offset
}

// chunkAt returns a chunk that ends at offset and may still grow.
func (l *Log) chunkAt(offset uint64) *chunk {
	if n := len(l.pending); n > l.sealed {
		if c := l.pending[n-1]; c.offset+uint64(len(c.data)) == offset {
			return c
		}
	}
	c := &chunk{}
	if n := len(l.free); n > 0 {
		c, l.free = l.free[n-1], l.free[:n-1]
	}
	c.offset, c.data = offset, c.data[:0]
	l.pending = append(l.pending, c)
	return c
}

// Sync starts to put all entries so far on disk, and doesn't wait.
func (l *Log) Sync() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.due && len(l.pending) > l.sealed {
		l.due = true
		l.signal()
	}
}

func (l *Log) signal() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// parse returns the content of the entry at the start of b, if a whole and sound one is there.
func parse(b []byte, offset uint64) (content []byte, ok bool) {
	if len(b) < Overhead {
		return nil, false
	}
	size := uint64(binary.LittleEndian.Uint32(b))
	if size > uint64(len(b)-Overhead) {
		return nil, false
	}
	content = b[Overhead : Overhead+size]
	return content, xxh3.HashSeed(content, offset) == binary.LittleEndian.Uint64(b[4:])
}

// Read returns the contents of the entries at the offsets, which rise within one segment. buf must
// reach from the first to the end of the last, and the results point into it.
func (l *Log) Read(offsets []uint64, buf []byte) ([][]byte, error) {
	first := offsets[0]
	if inFile := l.readPending(first, buf); len(inFile) > 0 {
		if err := l.segments.readAt(inFile, first); err != nil {
			return nil, err
		}
	}
	contents := make([][]byte, len(offsets))
	for i, offset := range offsets {
		content, ok := parse(buf[offset-first:], offset)
		if !ok {
			return nil, fmt.Errorf("%w at offset %d of %s", ErrCorrupt, offset, l.cfg.Dir)
		}
		contents[i] = content
	}
	return contents, nil
}

// readPending fills the end of buf with what may not be in the files yet, and returns the rest.
func (l *Log) readPending(offset uint64, buf []byte) (inFile []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	end := offset + uint64(len(buf))
	fileEnd := end
	for _, c := range l.pending {
		if from := max(offset, c.offset); from < min(end, c.offset+uint64(len(c.data))) {
			copy(buf[from-offset:], c.data[from-c.offset:])
			fileEnd = min(fileEnd, from)
		}
	}
	return buf[:fileEnd-offset]
}

// Release lets the log reuse the segments that end before the offset. It doesn't wait.
func (l *Log) Release(before uint64) { l.segments.release(before) }

func (l *Log) flush() {
	defer close(l.done)
	pace := newPacer(threads.Cores())
	segment, entered := segmentOf(l.End()), time.Now()
	for range l.wake {
		runtime.Gosched() // so that whoever is runnable joins the batch
		now := time.Now()
		time.Sleep(pace.delay(now, l.entries.Load()))
		l.mu.Lock()
		if segmentOf(l.end) != segment {
			segment, entered = segmentOf(l.end), now
		}
		l.aged = now.Sub(entered) >= segmentLife
		l.sealed, l.due = len(l.pending), false
		batch, end, closed := l.pending[:l.sealed:l.sealed], l.end, l.closed
		l.mu.Unlock()

		began := time.Now()
		for _, c := range batch {
			if err := l.segments.writeAndSync(c.data, c.offset); err != nil {
				l.cfg.Failed(fmt.Errorf("write the log in %s: %w", l.cfg.Dir, err))
				return
			}
		}
		if len(batch) > 0 && l.cfg.Timed != nil {
			l.cfg.Timed(time.Since(began))
		}
		l.recycle(batch)
		if closed {
			return
		}
		if len(batch) > 0 {
			l.cfg.Synced(end)
		}
	}
}

func (l *Log) recycle(batch []*chunk) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, c := range batch {
		if len(l.free) < 2 && cap(c.data) <= 4<<20 {
			l.free = append(l.free, c)
		}
	}
	l.pending, l.sealed = slices.Delete(l.pending, 0, l.sealed), 0
}

// Close syncs what was appended, and closes the files.
func (l *Log) Close() error {
	l.mu.Lock()
	l.closed = true
	l.mu.Unlock()
	l.signal()
	<-l.done
	return l.segments.close()
}
