package tenant

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

var errStalled = errors.New("storage didn't answer in time")

// A stallContext is the context of one request's SQL. It ends with the caller's, or when one wait for
// storage has lasted too long. Few requests wait for anything, so until one does it costs nothing.
type stallContext struct {
	caller  context.Context
	request *attempt
	derived atomic.Pointer[cancellable]

	mu    sync.Mutex
	waits int         // for storage; a search of the receipts has several at once
	timer *time.Timer // runs while there are any
	since time.Time   // when the first of them began
	over  bool        // the request is, and may have been reused
}

type cancellable struct {
	context.Context
	cancel context.CancelCauseFunc
}

func (s *stallContext) Deadline() (time.Time, bool) { return s.caller.Deadline() }
func (s *stallContext) Done() <-chan struct{}       { return s.derive().Done() }
func (s *stallContext) Err() error                  { return s.current().Err() }
func (s *stallContext) Value(key any) any           { return s.current().Value(key) }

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

// waiting gives each wait for storage the request's patience. Once the SQL has begun, waits that end
// count as its own time, so a long scan or upload may take what it needs.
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
	switch {
	case s.waits == 0:
		s.timer.Stop()
		if !s.over {
			s.noteWait()
		}
	case s.timer == nil:
		c := s.derive()
		s.timer = time.AfterFunc(s.request.patience(), func() { c.cancel(errStalled) })
	default:
		s.timer.Reset(s.request.patience())
	}
}

func (s *stallContext) noteWait() {
	waited := time.Since(s.since)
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
