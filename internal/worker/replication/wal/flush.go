package wal

import (
	"fmt"
	"slices"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/base/loop"
	"paddock/internal/base/rawfile"
)

type state byte

const (
	resting state = iota
	flushing
	stopped // closed, or failed
)

// A flush puts the sealed chunks on disk. It has no goroutine, since to wake one costs more than to start
// the write. It belongs to whoever set the log flushing, and then to whoever hears that a write has ended.
type flush struct {
	syncer *rawfile.Syncer
	pace   *pacer
	timer  *loop.Timer // nil until the pacer first delays one

	left  []*chunk // from the one that is being written
	end   uint64
	began time.Time

	segment uint64 // that the log's end was in at the last flush
	entered time.Time
}

// Sync starts to put all entries so far on disk, and doesn't wait.
func (l *Log) Sync() {
	l.mu.Lock()
	l.due = len(l.pending) > l.sealed
	l.unlockAndFlush()
}

// unlockAndFlush starts a flush, if one is due and none is under way.
func (l *Log) unlockAndFlush() {
	starts := l.due && l.state == resting
	if starts {
		l.state = flushing
	}
	l.mu.Unlock()
	if !starts {
		return
	}
	if wait := l.flush.pace.delay(time.Now(), l.entries.Load()); wait == 0 || !l.sealAfter(wait) {
		l.seal()
	}
}

// sealAfter says whether it has a timer for that. One of Go's would wake two threads for each fsync.
func (l *Log) sealAfter(wait time.Duration) bool {
	f := &l.flush
	if f.timer == nil {
		var err error
		if f.timer, err = loop.NewTimer(l.seal); err != nil {
			return false
		}
	}
	f.timer.Reset(wait)
	return true
}

func (l *Log) seal() {
	f, now := &l.flush, time.Now()
	l.mu.Lock()
	if segmentOf(l.end) != f.segment {
		f.segment, f.entered = segmentOf(l.end), now
	}
	l.aged = now.Sub(f.entered) >= segmentLife
	l.sealed, l.due = len(l.pending), false
	f.left, f.end, f.began = l.pending[:l.sealed:l.sealed], l.end, now
	l.mu.Unlock()
	if l.segments.isEntered(f.left[0].offset) {
		l.write()
	} else {
		go l.write() // which may have to wait for the segment
	}
}

func (l *Log) write() {
	c := l.flush.left[0]
	file, err := l.segments.prepareWrite(c.offset, len(c.data))
	if err != nil {
		go l.fail(err)
		return
	}
	l.flush.syncer.Start(file, c.data, int64(c.offset%SegmentSize))
}

// wrote hears that a chunk is on disk, or why not.
func (l *Log) wrote(err error) {
	f := &l.flush
	if err == nil {
		err = fault.Disk(fault.Sync)
		fault.Wrote(l.segments.current.File, int64(f.left[0].offset%SegmentSize), int64(len(f.left[0].data)), err == nil)
	}
	if err != nil {
		l.fail(err)
		return
	}
	l.segments.current.stored.Store(f.left[0].offset + uint64(len(f.left[0].data)))
	f.left = f.left[1:]
	if len(f.left) > 0 {
		l.write()
		return
	}
	end, took := f.end, time.Since(f.began)

	l.mu.Lock()
	l.recycleSealed()
	l.state = resting
	l.rested.Broadcast()
	closed := l.closed
	l.unlockAndFlush() // first, so that the disk works while the answers leave
	if l.cfg.Timed != nil {
		l.cfg.Timed(took)
	}
	if !closed {
		l.cfg.Synced(end)
	}
}

// recycleSealed is called with l.mu held.
func (l *Log) recycleSealed() {
	for _, c := range l.pending[:l.sealed] {
		if len(l.free) < 2 && cap(c.data) <= 4<<20 {
			l.free = append(l.free, c)
		}
	}
	l.pending, l.sealed = slices.Delete(l.pending, 0, l.sealed), 0
}

func (l *Log) fail(err error) {
	l.cfg.Failed(fmt.Errorf("write the log in %s: %w", l.cfg.Dir, err))
	l.mu.Lock()
	defer l.mu.Unlock()
	l.state = stopped
	l.rested.Broadcast()
}
