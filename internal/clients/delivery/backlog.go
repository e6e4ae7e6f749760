package delivery

import (
	"sync/atomic"
	"time"

	"paddock/internal/base/pace"
)

// floodAt is how many requests overload must hold up at once before waiting is taken to be of no use.
const floodAt = 4096

var epoch = time.Now()

// A backlog tells callers that wait for their answers, such as a batch job's, from a flood that comes however it
// is answered. Waiting slows the first down to what the cluster serves. Only refusing bounds the second.
type backlog struct {
	tallies      *pace.Tallies // of all its gates, so that a tenant is known for heavy wherever it turns up
	requests     atomic.Int64
	floodedUntil atomic.Int64 // since epoch
	fullUntil    atomic.Int64 // likewise
}

// join counts a request that overload has held up, until [backlog.leave].
func (b *backlog) join(r *Request) {
	if r.heldUp {
		return
	}
	r.heldUp = true
	if b.requests.Add(1) > floodAt {
		b.prolong()
	}
}

func (b *backlog) leave(r *Request) {
	if r.heldUp {
		r.heldUp = false
		b.requests.Add(-1)
	}
}

// floodedSince says whether there has been a flood at any time from then on. A request that was part of one
// stays so, or what a flood leaves behind would keep the cluster overloaded for all of RetryFor.
func (b *backlog) floodedSince(t time.Time) bool {
	return t.Sub(epoch) < time.Duration(b.floodedUntil.Load())
}

// prolong notes a sign of a flood. Once there is one, each refusal is such a sign, since refusals keep the backlog short.
func (b *backlog) prolong() { b.floodedUntil.Store(int64(time.Since(epoch) + pace.MaxWait/2)) }

// overflow notes that a flood's request got no place.
func (b *backlog) overflow() {
	b.prolong()
	b.fullUntil.Store(int64(time.Since(epoch) + pace.MaxWait))
}

func (b *backlog) overflows() bool { return time.Since(epoch) < time.Duration(b.fullUntil.Load()) }
