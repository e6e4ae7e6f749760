package disk

import (
	"sync"
	"time"
)

// StallAfter is how long a disk may finish no fsync. A worker gives up a call about a head by then.
const StallAfter = 3 * time.Second

// A stall watches one kind of fsync.
type stall struct {
	mu         sync.Mutex
	running    int
	progressAt time.Time
	lateUntil  time.Time // so that a disk whose every fsync is late doesn't seem well between two
}

func (s *stall) begin(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.running++; s.running == 1 {
		s.progressAt = now
	}
}

func (s *stall) end(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now.Sub(s.progressAt) > StallAfter {
		s.lateUntil = now.Add(2 * StallAfter)
	}
	s.running, s.progressAt = s.running-1, now
}

func (s *stall) late(now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.running > 0 && now.Sub(s.progressAt) > StallAfter || now.Before(s.lateUntil)
}

// watch is for use as `defer s.watch()()`.
func (s *stall) watch() (end func()) {
	s.begin(time.Now())
	return func() { s.end(time.Now()) }
}

// Stalled says whether the fsyncs of the database, or those of the packs, are late.
func (d *Disk) Stalled() bool {
	now := time.Now()
	return d.indexSyncs.late(now) || d.packSyncs.late(now)
}
