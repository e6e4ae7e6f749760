package router

import (
	"sync/atomic"
	"time"

	"paddock/internal/base/pace"
)

const (
	// While no search for a successor succeeds, a worker makes one every searchGap.
	searchGap = 2 * time.Millisecond
	// For leavingFor after an attempt has left a silent worker, the next goes on leavingGap later. The line
	// doubles that pace for such old requests, which is a little faster than standbys take tenants over.
	leavingGap = 500 * time.Microsecond
	leavingFor = 100 * time.Millisecond
)

// A crowd is the attempts that wait for silent workers. When one worker holds thousands, they would all
// search at once, and then all go on at once, and keep other tenants' requests from the cores. So they take
// turns, the oldest request first.
type crowd struct {
	pace.Line
	leftAt atomic.Pointer[time.Time]
}

func newCrowd() *crowd {
	c := new(crowd)
	c.leftAt.Store(new(time.Time))
	c.Gap = c.gap
	return c
}

func (c *crowd) gap() time.Duration {
	if time.Since(*c.leftAt.Load()) < leavingFor {
		return leavingGap
	}
	return searchGap
}

// noteLeaving says that an attempt is going elsewhere, so that the others most likely can too.
func (c *crowd) noteLeaving() { c.leftAt.Store(new(time.Now())) }
