package fair

import (
	"slices"
	"time"
)

// A Right is a waiter's right of way, in a queue of one holder.
type Right uint8

// The rights.
const (
	InOrder Right = iota // it passes nobody, and nobody passes it
	Yield                // it will hold its place for long, so brief jobs may pass it
	Pass                 // it is such a job
)

// An overtakingBudget is the time that jobs which overtake others may take. They get half as much as those who have come in order,
// so a waiter that yields waits half as long again at most, and for one more job.
type overtakingBudget struct {
	left   time.Duration // below 0, they have taken too much
	since  time.Time     // from when the holder has kept others waiting
	passed bool          // the holder has passed someone
}

// choose follows a holder's leaving, and returns the index of the next.
func (l *overtakingBudget) choose(waiting []*waiter, now time.Time) (next int) {
	if held := now.Sub(l.since); l.passed {
		l.left -= held
	} else {
		l.left = min(l.left, 0) + held/2
	}
	if i := slices.IndexFunc(waiting, func(w *waiter) bool { return w.right != Yield }); i > 0 && waiting[i].right == Pass && l.left > 0 {
		next = i
	}
	l.since, l.passed = now, next > 0
	return next
}
