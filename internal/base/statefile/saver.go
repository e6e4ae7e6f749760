package statefile

import (
	"context"
	"sync"
	"time"
)

// MaxWait is how long anything waits for a save. A disk that takes longer is failing, and must hold up no failover.
const MaxWait = 250 * time.Millisecond

const mostGaps = 3

// A Saver runs one save at a time, for all who have asked since the last began.
// Saves have a goroutine of their own, so a disk that hangs holds up nothing else.
type Saver struct {
	Save func()
	// Gap is the least time from the start of a save that several have asked for to the start of the next, so that more share that one.
	// It counts once for each two of them, up to mostGaps times. Whoever asks alone never waits for it.
	Gap time.Duration

	mu        sync.Mutex
	next      chan struct{} // closed by the save that hasn't begun yet
	askers    int           // of that save
	notBefore time.Time     // likewise
	began     time.Time     // of the one that runs, if any
	running   sync.WaitGroup
	closed    bool
}

// A Ticket stands for one save.
type Ticket struct {
	Done  <-chan struct{} // nil if the saver is closed
	until time.Time
}

// Ask returns the ticket of a save that begins after the call.
func (s *Saver) Ask() Ticket {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return Ticket{}
	}
	if s.askers++; s.next == nil {
		s.next = make(chan struct{})
	}
	now := time.Now()
	if s.began.IsZero() {
		s.began = now
		s.running.Go(s.run)
	}
	if now.Sub(s.began) >= MaxWait+s.Gap {
		return Ticket{Done: s.next}
	}
	return Ticket{s.next, now.Add(MaxWait + s.Gap)}
}

// Wait returns after the save, unless the disk is failing.
func (t Ticket) Wait(ctx context.Context) {
	select {
	case <-t.Done:
	case <-time.After(time.Until(t.until)):
	case <-ctx.Done():
	}
}

// Await is [Saver.Ask] and [Ticket.Wait].
func (s *Saver) Await(ctx context.Context) { s.Ask().Wait(ctx) }

func (s *Saver) run() {
	for saved := s.take(); saved != nil; saved = s.take() {
		s.Save()
		close(saved)
	}
}

// take returns nil if nobody has asked.
func (s *Saver) take() (saved chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next == nil {
		s.began = time.Time{}
		return nil
	}
	if pause := time.Until(s.notBefore); pause > 0 {
		s.mu.Unlock()
		time.Sleep(pause)
		s.mu.Lock()
	}
	s.began = time.Now()
	s.notBefore = s.began.Add(s.Gap * time.Duration(min(s.askers/2, mostGaps)))
	saved, s.next, s.askers = s.next, nil, 0
	return saved
}

// Close waits for the saves that were asked for, and allows no more.
func (s *Saver) Close() {
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	s.running.Wait()
}
