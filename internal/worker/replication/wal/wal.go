// Package wal is a worker's log: checksummed entries in pre-written segment files, with one fsync
// for however many entries were waiting.
//
// An entry's offset is its place in an endless stream. A segment holds a fixed span of that stream,
// and is named after where the span starts. Checksums cover the offset, so what a recycled segment
// held before is never mistaken for an entry.
package wal

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"paddock/internal/base/loop"
	"paddock/internal/base/rawfile"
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

// Config says where a log is and who hears of its progress. Synced and Timed run on the loop.
type Config struct {
	Dir string
	// Secret is the same at each start, and unknown to whoever chooses the entries' bytes. With another, damage hides more.
	Secret uint64
	// Synced reports that everything before the offset is on disk.
	Synced func(upTo uint64)
	// Timed, if set, hears how long each write took with its fsync.
	Timed func(time.Duration)
	// Failed reports that a write or an fsync has failed. Nothing is synced afterwards, since the
	// kernel may have dropped the data: the process should end.
	Failed func(error)
	// Stuck reports that segments can't be made, recycled or erased any more. The process should close the log, and end.
	Stuck func(error)

	watch rawfile.Watch // in place of the loop, for tests on a clock of their own
}

// A Log is safe for concurrent use.
type Log struct {
	cfg      Config
	segments *segments
	entries  atomic.Uint64 // appended so far
	flush    flush

	mu      sync.Mutex
	end     uint64   // the offset of the next entry, or of its beacon
	before  uint64   // where the last entry ended
	pending []*chunk // entries that may not be in the files yet, in order
	sealed  int      // how many of those are in the flush
	due     bool     // the rest is wanted on disk
	state   state
	rested  sync.Cond // once the state is no longer flushing
	free    []*chunk
	aged    bool // the next entry begins a new segment
	closed  bool
}

// A chunk is a run of entries within one segment.
type chunk struct {
	offset uint64
	data   []byte
}

// Open reads the log in cfg.Dir, creating it if need be. It finds every sound entry that a later write has followed, whatever
// is damaged around it. Of the last write, which a power cut may have torn, it finds those before the first bad one.
func Open(cfg Config, replay Replay) (*Log, error) {
	segments, before, err := openSegments(cfg, replay)
	if err != nil {
		return nil, fmt.Errorf("open the log in %s: %w", cfg.Dir, err)
	}
	end := firstEntry(segments.position.Load())
	l := &Log{cfg: cfg, segments: segments, end: end, before: before}
	l.rested.L = &l.mu
	l.flush = flush{pace: newPacer(threads.Cores()), segment: segmentOf(end), entered: time.Now()}
	if cfg.watch == nil {
		cfg.watch = loop.Watch
	}
	if l.flush.syncer, err = rawfile.NewSyncer(cfg.watch, l.wrote); err != nil {
		return nil, errors.Join(err, segments.close())
	}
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
	if l.end%SegmentSize+beaconSize+size >= SegmentSize || l.aged {
		l.end, l.aged = firstEntry(l.end+SegmentSize), false
	}
	c := l.lastChunk()
	offset = c.offset + uint64(len(c.data))
	c.data = appendEntry(c.data, header, payload, offset, l.segments.key)
	l.end, l.before = offset+size, offset+size
	l.entries.Add(1)
	return offset
}

// lastChunk returns a chunk that may still grow at the log's end. Each is a write of its own, so a new one gets a beacon.
func (l *Log) lastChunk() *chunk {
	if n := len(l.pending); n > l.sealed {
		if c := l.pending[n-1]; c.offset+uint64(len(c.data)) == l.end {
			return c
		}
	}
	c := &chunk{}
	if n := len(l.free); n > 0 {
		c, l.free = l.free[n-1], l.free[:n-1]
	}
	c.offset, c.data = l.end, beacon{l.segments.key, l.before}.append(c.data[:0], l.end)
	l.pending = append(l.pending, c)
	return c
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
	contents, key := make([][]byte, len(offsets)), l.segments.keyAt(first)
	for i, offset := range offsets {
		content, ok := parse(buf[offset-first:], offset, key)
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

// Close syncs what was appended, puts back the files that were deleted beneath it, and closes them.
func (l *Log) Close() error {
	l.mu.Lock()
	l.closed = true
	l.mu.Unlock()
	l.Sync()
	l.mu.Lock()
	for l.state == flushing {
		l.rested.Wait()
	}
	l.state = stopped
	l.mu.Unlock()
	if l.flush.timer != nil {
		_ = l.flush.timer.Close() // it holds no data
	}
	return errors.Join(l.flush.syncer.Close(), l.segments.close())
}
