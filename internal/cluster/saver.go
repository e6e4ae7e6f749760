package cluster

import (
	"context"
	"sync"
	"time"
)

// saveWait is how long anything waits for a node's own disk. One that takes longer is failing, and must hold up no failover.
const saveWait = 250 * time.Millisecond

// A saver runs one save at a time, for all who have asked since the last began.
type saver struct {
	save func()

	mu      sync.Mutex
	next    chan struct{} // closed by the save that hasn't begun yet
	began   time.Time     // of the one that runs, if any
	running sync.WaitGroup
	closed  bool
}

// ask returns a channel that is closed after a save that begins after the call, and how long that is worth waiting for.
func (s *saver) ask() (<-chan struct{}, time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return nil, 0
	}
	if s.next == nil {
		s.next = make(chan struct{})
	}
	if s.began.IsZero() {
		s.began = time.Now()
		s.running.Go(s.run)
	}
	if time.Since(s.began) >= saveWait {
		return s.next, 0
	}
	return s.next, saveWait
}

// await returns after such a save, unless the disk is failing.
func (s *saver) await(ctx context.Context) {
	saved, wait := s.ask()
	select {
	case <-saved:
	case <-time.After(wait):
	case <-ctx.Done():
	}
}

func (s *saver) run() {
	for saved := s.take(); saved != nil; saved = s.take() {
		s.save()
		close(saved)
	}
}

func (s *saver) take() (saved chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if saved, s.next, s.began = s.next, nil, time.Now(); saved == nil {
		s.began = time.Time{}
	}
	return saved
}

// close waits for the saves that were asked for, and allows no more.
func (s *saver) close() {
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	s.running.Wait()
}
