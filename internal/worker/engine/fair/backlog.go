package fair

import "time"

const (
	// longestMove is the most that one holder counts for, so that a stall doesn't pass for a slow queue.
	longestMove = 100 * time.Millisecond
	// leastProof is for how long a queue must have moved at a pace before anyone is refused for that. A tenant is slow just after a failover.
	leastProof = 3 * time.Second
	// leastWait keeps one impatient caller from making a queue count as swamped for all.
	leastWait = 6 * time.Second
	// leastRoom is how many may always wait.
	leastRoom = 8
	// While a queue is swamped, a caller waits for only this part of its patience.
	swampedPart = 16
	// swampedFor is how long that lasts after a refusal.
	swampedFor = time.Second
)

// A backlog tells a queue that is offered more than it can take from one that is only long. It refuses nobody until a caller comes
// who would time out anyway. From then on it keeps the queue short, so that the excess learns at once, and the rest is served soon.
// Each right of way has a lane of its own, since brief jobs may get through while long ones don't.
type backlog struct {
	moving  time.Duration // a clock that stands still while the queue does
	movedAt time.Time
	lanes   [Pass + 1]lane
}

type lane struct {
	waiting      int
	waited, each time.Duration // how long the last to be served had waited: in all, and for each that was ahead
	refusedAt    time.Time
}

// A ticket is what a waiter found when it came.
type ticket struct {
	right Right
	at    time.Duration
	ahead int
}

// refuses says whether a caller that would wait until deadline should be turned away now.
func (b *backlog) refuses(right Right, now, deadline time.Time) bool {
	l := &b.lanes[right]
	wait, patience := l.each*time.Duration(l.waiting+1), deadline.Sub(now)
	swamped := now.Sub(l.refusedAt) < swampedFor || wait > max(patience, leastWait) && l.waited >= leastProof
	if !swamped || l.waiting < leastRoom || wait <= patience/swampedPart {
		return false
	}
	l.refusedAt = now
	return true
}

func (b *backlog) join(right Right) ticket {
	l := &b.lanes[right]
	l.waiting++
	return ticket{right, b.moving, l.waiting - 1}
}

func (b *backlog) leave(t ticket) { b.lanes[t.right].waiting-- }

func (b *backlog) serve(t ticket, now time.Time) {
	b.moving, b.movedAt = b.moving+min(now.Sub(b.movedAt), longestMove), now
	b.leave(t)
	l := &b.lanes[t.right]
	l.waited = b.moving - t.at
	l.each = l.waited / time.Duration(t.ahead+1)
}
