// Package clock tells the time as several machines agree on it, so that one wrong clock can neither
// misdate what is stored nor make it expire.
package clock

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/fault"
)

const (
	// precision is how far this machine's clock may be from the agreed time and still be used.
	precision = time.Millisecond
	// tolerance is how far apart two clocks may be, with none to decide between them, before the time is in doubt.
	tolerance = time.Second
	// coast is how long after a vote its confirmed time keeps advancing.
	coast = 10 * time.Second
	// course is how long the monotonic clock can break a tie. It may drift by the tolerance in some hours.
	course = time.Hour
	// firstVote is long enough for a few tries at one.
	firstVote = 2 * time.Second
)

// A Clock follows the votes that it is given. Between votes it runs on the monotonic clock, so setting
// the machine's clock doesn't move it. Before the first vote it has this machine's time.
//
// It is safe for concurrent use. A nil Clock trusts this machine's clock in everything.
type Clock struct {
	latest atomic.Pointer[verdict]
	needed atomic.Pointer[time.Time] // since when a vote has been waited for
}

// AwaitVote returns once there has been a vote, or some caller has waited in vain. After a power cut a worker may
// reach the others a moment before it has asked them for the time, and its first commits would have no date.
func (c *Clock) AwaitVote(ctx context.Context) {
	for c != nil && c.latest.Load() == nil {
		c.needed.CompareAndSwap(nil, new(time.Now()))
		if time.Since(*c.needed.Load()) > firstVote || !ctxtime.Sleep(ctx, 10*time.Millisecond) {
			return
		}
	}
}

// A verdict is the outcome of the votes so far.
type verdict struct {
	now    reading
	passed reading // zero until two machines have voted
	// The right time is early or late, unless two clocks are wrong. Both are now, but in a tie.
	early, late reading
	settled     time.Time // when that was last known without the monotonic clock's help
	// These are like early and late, but don't prefer this machine's clock where it is nearly right.
	least, most reading
}

// A reading is a time of day, and when it held by the monotonic clock.
type reading struct{ wall, taken time.Time }

func (r reading) at(instant time.Time) time.Time { return r.wall.Add(instant.Sub(r.taken)) }

// Now returns the likeliest time. What is stored for long takes [Clock.Date].
func (c *Clock) Now() time.Time {
	if c == nil || c.latest.Load() == nil {
		return fault.Now()
	}
	return c.latest.Load().now.at(time.Now())
}

// Date returns the date of this moment, which is right even if one machine's clock isn't.
func (c *Clock) Date() Date {
	if c == nil {
		return At(fault.Now().UnixMicro())
	}
	v, instant := c.latest.Load(), time.Now()
	if v == nil {
		return Date{0, Unbounded}
	}
	return Date{v.early.at(instant).UnixMicro(), v.late.at(instant).UnixMicro()}
}

// Latest returns a time that isn't before this moment, or the zero Time until another machine has answered.
func (c *Clock) Latest() time.Time {
	if d := c.Date(); d.Latest != Unbounded {
		return time.UnixMicro(d.Latest)
	}
	return time.Time{}
}

// Between returns two times between which this moment lies, even if two clocks are less than a second apart, which
// [Clock.Date] lets pass. So they may be compared with another machine's. Both are zero until another machine has answered.
func (c *Clock) Between() (least, most time.Time) {
	if c == nil {
		return fault.Now(), fault.Now()
	}
	if v, instant := c.latest.Load(), time.Now(); v != nil {
		least, most = v.least.at(instant), v.most.at(instant)
	}
	return least, most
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

// Heard returns what another machine's clock says now, given that it told a time between so long ago and so long ago.
// Of the times that fit, it is the nearest to this machine's, so that a slow answer moves no right clock.
func Heard(own, told time.Time, atLeast, atMost time.Duration) time.Time {
	return told.Add(min(max(own.Sub(told), atLeast), atMost))
}

// Vote weighs what the clocks of different machines say at this moment, this machine's first.
func (c *Clock) Vote(own time.Time, others ...time.Time) {
	if len(others) == 0 {
		return
	}
	votes := append([]time.Time{own}, others...)
	slices.SortFunc(votes, time.Time.Compare)
	early, late := votes[(len(votes)-1)/2], votes[len(votes)/2] // the same, with an odd number

	before, taken := c.latest.Load(), time.Now()
	v := &verdict{settled: taken}
	passed := early

	if before != nil && !near(early, late) && taken.Sub(before.settled) < course {
		switch fitsEarly, fitsLate := before.allows(early, taken), before.allows(late, taken); {
		case fitsEarly && !fitsLate:
			late = early
		case fitsLate && !fitsEarly:
			early = late
		}
		if early.Equal(late) && before.early == before.late {
			v.settled = before.settled
		}
	}
	// In a tie that nothing breaks the clock keeps its course. With no course yet it takes the later time.
	now := late
	if before != nil && c.Now().Sub(early).Abs() < c.Now().Sub(late).Abs() {
		now = early
	}
	if own.Sub(now).Abs() < precision || before == nil && near(early, late) && len(votes) == 2 {
		now = own
	}
	likely := []time.Time{early, late, now}
	if near(early, late) {
		early, late = now, now
	}
	if now.Before(passed) {
		passed = now
	}
	read := func(wall time.Time) reading { return reading{wall.Round(0), taken} }
	v.now, v.passed, v.early, v.late = read(now), read(passed), read(early), read(late)
	v.least, v.most = read(slices.MinFunc(likely, time.Time.Compare)), read(slices.MaxFunc(likely, time.Time.Compare))
	c.latest.Store(v)
}

// allows says whether a time may be right at an instant, going by the verdict.
func (v *verdict) allows(wall, instant time.Time) bool {
	return near(wall, v.early.at(instant)) || near(wall, v.late.at(instant))
}

func near(a, b time.Time) bool { return a.Sub(b).Abs() < tolerance }
