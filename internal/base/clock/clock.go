// Package clock tells the time as several machines agree on it, so that one wrong clock can neither
// misdate what is stored nor make it expire.
package clock

import (
	"slices"
	"sync/atomic"
	"time"

	"paddock/internal/base/fault"
)

const (
	// tolerance is how far this machine's clock may be from the agreed time and still be used.
	tolerance = time.Second
	// coast is how long after a vote its confirmed time keeps advancing.
	coast = 10 * time.Second
)

// A Clock follows the votes that it is given. Between votes it runs on the monotonic clock, so setting
// the machine's clock doesn't move it. Before the first vote it has this machine's time.
//
// It is safe for concurrent use. A nil Clock trusts this machine's clock in everything.
type Clock struct{ latest atomic.Pointer[verdict] }

// A verdict is the outcome of the votes so far.
type verdict struct {
	now    reading
	passed reading // zero until two machines have voted
}

// A reading is a time of day, and when it held by the monotonic clock.
type reading struct{ wall, taken time.Time }

// Now returns the time with which to stamp what is stored.
func (c *Clock) Now() time.Time {
	if c == nil || c.latest.Load() == nil {
		return fault.Now()
	}
	now := c.latest.Load().now
	return now.wall.Add(time.Since(now.taken))
}

// Passed returns a time that has come by at least two machines' clocks, and that is not after
// [Clock.Now]. Only what ended before it may be destroyed. It is the zero Time until another machine
// has answered, and it stands still while none does.
func (c *Clock) Passed() time.Time {
	if c == nil {
		return fault.Now()
	}
	v := c.latest.Load()
	if v == nil || v.passed.wall.IsZero() {
		return time.Time{}
	}
	return v.passed.wall.Add(min(time.Since(v.passed.taken), coast))
}

// Vote weighs what the clocks of different machines say at this moment, this machine's first.
func (c *Clock) Vote(own time.Time, others ...time.Time) {
	if len(others) == 0 {
		return
	}
	votes := append([]time.Time{own}, others...)
	slices.SortFunc(votes, time.Time.Compare)
	early, late := votes[(len(votes)-1)/2], votes[len(votes)/2] // the same, with an odd number

	// In a tie the clock keeps its course. With no course yet it takes the later time, since a late
	// stamp only keeps things longer.
	now := late
	if c.latest.Load() != nil && c.Now().Sub(early).Abs() < c.Now().Sub(late).Abs() {
		now = early
	}
	if own.Sub(now).Abs() < tolerance {
		now = own
	}
	passed := slices.MinFunc([]time.Time{early, now}, time.Time.Compare)
	taken := time.Now()
	c.latest.Store(&verdict{now: reading{now.Round(0), taken}, passed: reading{passed.Round(0), taken}})
}
