package engine

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"sync/atomic"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/loop"
	"paddock/internal/worker/engine/baton"
)

const maxReplayBytes = 1 << 20

// A stream holds a session between two requests, with what Hrana adds to that.
type stream struct {
	id        uint64
	opener    []byte // the key of the request that opened it, if that can write
	access    access
	timer     *time.Timer
	status                // guarded by its table's mutex too
	cancelled atomic.Bool // an operator has ended its transaction, which is yet to be rolled back
	surplus   atomic.Bool // it is one repeat too many

	sending atomic.Bool // its request is a cursor that has begun to leave, and so commits nothing

	mu      latch // held by the request that runs on it, which has the session meanwhile
	session session
	stored  baton.StoredSQL
	seq     uint64
	last    exchange
	gone    bool
	// lateCopy says that the only request that it has had is one whose answer a client has already followed up. A slow
	// worker may pass such a copy on long after the client has left it.
	lateCopy bool
	// claimed says that it has had another request, or its first one again.
	claimed  bool
	disowned atomic.Bool // see [hrana.Disown]

	offered    *offered // while it may be lent
	lent       *lending
	returnedAt uint64 // its seq when its loan ended, or 0
}

// A latch is a mutex for which one can give up waiting. It has room for one.
type latch chan struct{}

func (l latch) Lock()   { l <- struct{}{} }
func (l latch) Unlock() { <-l }

func (l latch) TryLock() bool {
	select {
	case l <- struct{}{}:
		return true
	default:
		return false
	}
}

// A status is how a stream's last request left it.
type status struct {
	lastAt        time.Duration
	inTransaction bool
	writing       bool // it has the turn for that
	repeatOnly    bool // see [checkout.owesRepeat]
	committing    bool // the present request has come to a COMMIT, so it is too late to cancel
}

// An exchange is a stream's last request and its answer, kept in case it is sent again.
type exchange struct {
	request [sha256.Size]byte // of the body
	answer  []byte            // nil if it was too large, or is spilled
	spilled *spilled
	shown   lease.TXID // the last commit that the answer shows
}

var errCursorUnread = fmt.Errorf("%w: the request waited too long for its stream, whose cursor is still being read; "+
	"read or close a cursor before the stream's next request", ErrOverloaded)

func (s *stream) lockBy(ctx context.Context, deadline time.Time) error {
	if s.mu.TryLock() {
		return nil
	}
	loop.Block()
	for wait := time.Until(deadline); ; wait = time.Second {
		select {
		case s.mu <- struct{}{}:
			return nil
		case <-time.After(wait):
		}
		if s.sending.Load() {
			return cmp.Or(ctx.Err(), errCursorUnread)
		}
	}
}

func (s *stream) lockWhile(ctx context.Context) error {
	select {
	case s.mu <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
