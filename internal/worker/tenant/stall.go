package tenant

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"paddock/internal/worker/pages"
)

var (
	errStalled     = errors.New("storage didn't answer in time")
	errStorageDown = errors.New("storage doesn't answer, so the request has left the write turn to those that may not need it")
)

// A stallContext is the context of one request's SQL. It ends with the caller's, or when storage
// has kept it waiting too long. Few requests wait for anything, so until one does it costs nothing.
type stallContext struct {
	caller  context.Context
	request *attempt
	derived atomic.Pointer[cancellable]

	mu    sync.Mutex
	waits int         // for storage; a search of the receipts has several at once
	timer *time.Timer // runs while there are any
	since time.Time   // when the first of them began
	until time.Time   // when they must end
	over  bool        // the request is, and may have been reused
}

type cancellable struct {
	context.Context
	cancel context.CancelCauseFunc
}

func (s *stallContext) Deadline() (time.Time, bool) { return s.caller.Deadline() }
func (s *stallContext) Done() <-chan struct{}       { return s.derive().Done() }
func (s *stallContext) Err() error                  { return s.current().Err() }

// Value also asks for word of waits for storage.
func (s *stallContext) Value(key any) any { return pages.WithWait(s.current(), s.waiting).Value(key) }

func (s *stallContext) current() context.Context {
	if c := s.derived.Load(); c != nil {
		return c.Context
	}
	return s.caller
}

func (s *stallContext) derive() *cancellable {
	if s.derived.Load() == nil {
		ctx, cancel := context.WithCancelCause(s.caller)
		if !s.derived.CompareAndSwap(nil, &cancellable{ctx, cancel}) {
			cancel(nil)
		}
	}
	return s.derived.Load()
}

// shortWait is the longest wait for storage that counts as the SQL's own time, so that a long scan may take what it needs.
const shortWait = time.Second

// allowed returns how long the next wait may last. The long ones share the request's patience.
func (s *stallContext) allowed() time.Duration {
	patience := s.request.patience()
	return max(patience-s.request.sql.Delay(), min(patience, shortWait))
}

// waiting notes that a wait for storage begins or ends.
func (s *stallContext) waiting(begins bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if begins {
		s.waits++
		if s.waits == 1 {
			s.since = time.Now()
		}
		s.request.sql.Stalled()
	} else {
		s.waits--
	}
	if s.timer == nil {
		s.derive()
		s.timer = time.AfterFunc(lookEvery, s.look)
	}
	switch s.timer.Stop(); {
	case s.over:
	case s.waits == 0:
		s.noteWait()
	default:
		s.until = time.Now().Add(s.allowed())
		s.timer.Reset(lookEvery)
	}
}

const (
	// lookEvery is how often a wait is checked. Even storage that is down gets so long, since one store may serve a page.
	lookEvery = 100 * time.Millisecond
	// suspectAfter is longer than a usual wait, so that those cost no probe.
	suspectAfter = 300 * time.Millisecond
)

// look ends the wait if it has lasted too long, or if it holds up other writes in vain.
func (s *stallContext) look() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waits == 0 || s.over {
		return
	}
	a, left := s.request, time.Until(s.until)
	blocks := a.sql.HasTurn() && a.d.sql.Contended() || a.sql.HoldsUpRowIDs()
	switch {
	case left <= 0:
		s.derive().cancel(errStalled)
	case blocks && a.t.outage.down():
		s.derive().cancel(errStorageDown)
	default:
		if blocks && time.Since(s.since) >= suspectAfter {
			a.t.outage.suspect(a.t.probeStorage, a.t.tenure.Done())
		}
		s.timer.Reset(min(left, lookEvery))
	}
}

// sitOut does the rest of a wait for which the request has left the write turn. Its router would otherwise send it again at once.
func (s *stallContext) sitOut() {
	if errors.Is(context.Cause(s), errStorageDown) {
		s.mu.Lock()
		until := s.until
		s.mu.Unlock()
		s.request.t.outage.await(s.caller, until)
	}
}

func (s *stallContext) noteWait() {
	waited := time.Since(s.since)
	if waited > shortWait {
		s.request.sql.Delayed(waited)
	}
	s.request.sql.Waited(waited)
	s.request.trace.storage.Add(int64(waited))
}

// end stops whatever the SQL has left waiting.
func (s *stallContext) end() {
	if c := s.derived.Load(); c != nil {
		c.cancel(nil)
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.waits > 0 {
			s.noteWait()
		}
		s.over = true
	}
}
