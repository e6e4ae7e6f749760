package tenant

import "time"

// leastPatience lets a request finish that got its turn at the last moment, as all do in a queue that
// never empties. It comes out of the second by which the router gives up ahead of the promise.
const leastPatience = 250 * time.Millisecond

// An allowance is the time for which a request may wait. All its waits share one deadline, but the
// time that its own work takes doesn't count.
type allowance struct {
	deadline time.Time
	left     time.Duration // when its work began; 0 until then
}

// patience returns how long the request may still wait.
func (a *allowance) patience() time.Duration {
	if a.left > 0 {
		return a.left
	}
	return max(time.Until(a.deadline), leastPatience)
}

// begin says that the request's own work begins.
func (a *allowance) begin() { a.left = a.patience() }
