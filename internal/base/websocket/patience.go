package websocket

import (
	"time"

	"paddock/internal/base/mux"
	"paddock/internal/base/timing"
)

// A request may be kept waiting for [timing.Hold] in all, in its stream's queue and in its own call together.
// The time for which the SQL of the calls before it has run is no wait.

const (
	// A call's wait counts from this length on. Less may be SQL whose progress hasn't been reported yet.
	leastWait = timing.Silence
	// leastPatience lets a request finish whose writer has come back at the last moment.
	leastPatience = 250 * time.Millisecond
)

// A wait is how long a request, or a stream's close, has been kept behind calls that were themselves waiting.
type wait struct {
	arrived time.Time
	length  time.Duration
}

func (w *wait) add(waited time.Duration, now time.Time) { w.length += min(waited, now.Sub(w.arrived)) }

// patience returns what is left for its own call, or 0 for the usual.
func (w *wait) patience() time.Duration {
	if w.length == 0 {
		return 0
	}
	return max(timing.Hold-w.length, leastPatience)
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
