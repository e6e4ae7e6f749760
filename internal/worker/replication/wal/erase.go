package wal

import (
	"errors"
	"os"
	"sync/atomic"
	"time"
)

// A released entry's bytes must not stay on the disk, since its tenant may have been deleted. A busy log
// soon overwrites them. A quiet one leaves each segment after a while, so that it can be released, and
// writes zeros over what its files hold from their earlier use.
const (
	segmentLife  = 5 * time.Minute // from a segment's first entry to its last
	recycledLife = 2 * time.Minute // from a segment's release to its erasure, unless it is used again
	eraseEvery   = time.Minute
)

// A segment is one file. Its bytes from written up to dirty may be left from an earlier use.
type segment struct {
	*os.File
	written    int64 // the writer's, until it has left the segment
	dirty      int64
	recycledAt time.Time
	key        uint64
	stored     atomic.Uint64 // the offset at which the entries that this start has put on disk end, or 0
	found      []span        // those of an earlier start
	flawed     bool          // part of the file is missing, or can't be read
}

var zeros [writeBlock]byte

// eraseLeftovers erases the old bytes in segments that the writer has left, or has long not reached.
func (s *segments) eraseLeftovers() error {
	due := map[uint64]*segment{}
	s.mu.RLock()
	for start, f := range s.files {
		if start < s.writing || start > s.writing && time.Since(f.recycledAt) >= recycledLife {
			due[start] = f
		}
	}
	s.mu.RUnlock()
	for start, f := range due {
		if err := s.erase(start, f); err != nil {
			return err
		}
	}
	return nil
}

// erase goes backwards in small steps, and stops if the writer enters the segment.
func (s *segments) erase(start uint64, f *segment) error {
	for {
		turn := s.awaitTurn(s.next)
		erased, err := s.eraseStep(start, f)
		if erased && err == nil {
			err = s.syncApart(start)
		}
		turn.Leave()
		if err != nil || !erased {
			return err
		}
	}
}

// syncApart syncs a segment through a descriptor of its own. The writer may have entered the segment by now, and Linux
// reports a failed write once to each descriptor: on the writer's, this fsync could take the error of a commit's.
func (s *segments) syncApart(start uint64) error {
	f, err := os.Open(s.path(start))
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

func (s *segments) eraseStep(start uint64, f *segment) (erased bool, err error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if start == s.writing || s.closed.Load() {
		return false, nil
	}
	for end := max(f.written, f.dirty-fillStep); f.dirty > end && err == nil; erased = true {
		from := max(f.written, (f.dirty-1)/writeBlock*writeBlock)
		_, err = f.WriteAt(zeros[:f.dirty-from], from)
		f.dirty = from
	}
	return erased, err
}
