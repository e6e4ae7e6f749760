package websocket

import (
	"cmp"
	"time"

	"paddock/internal/base/mux"
	"paddock/internal/base/patience"
	"paddock/internal/base/timing"
)

// A request may be kept waiting for [timing.Hold] in all, or its token's patience: behind the hello, in its stream's queue and in its own call together.
// The time for which the SQL of the calls before it has run is no wait.

const (
	// A call's wait counts from this length on. Less may be SQL whose progress hasn't been reported yet.
	leastWait = timing.Silence
	// A hello that is checked within promptly costs what follows it nothing.
	promptly = timing.Promise / 100
	// leastPatience lets a request finish whose writer has come back at the last moment.
	leastPatience = 250 * time.Millisecond
)

// A wait is how long a request, or a stream's close, has been kept behind calls that were themselves waiting.
type wait struct {
	arrived time.Time
	length  time.Duration
}

// beginWait returns the wait of what has just been read.
func (s *socket) beginWait() wait {
	now := time.Now()
	if s.unreadAt.IsZero() || now.Sub(s.unreadAt) < promptly {
		return wait{arrived: now}
	}
	return wait{arrived: s.unreadAt, length: now.Sub(s.unreadAt)}
}

func (w *wait) add(waited time.Duration, now time.Time) { w.length += min(waited, now.Sub(w.arrived)) }

// patience returns what is left for its own call, or 0 for the usual.
func (w *wait) patience(token []byte) time.Duration {
	if w.length == 0 {
		return 0
	}
	return max(cmp.Or(patience.OfToken(token), timing.Hold)-w.length, leastPatience)
}

// noteWait charges what is queued with the wait of the call whose answer has begun.
func (st *stream) noteWait(a *mux.Answer) {
	now := time.Now()
	waited := now.Sub(st.calledAt) - a.Ran
	if waited < leastWait {
		return
	}
	for i := range st.queue {
		st.queue[i].wait.add(waited, now)
	}
	if st.closing {
		st.closeWait.add(waited, now)
	}
}
