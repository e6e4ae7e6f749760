package protocol

import (
	"slices"
	"testing"
	"time"

	"paddock/internal/base/timing"
)

// On a full link, resends lengthen the queue, and a lease with no standby uploads a checkpoint for every commit.
func TestANewLeaseWaitsForItsStandbysAsLongAsRoundTripsTake(t *testing.T) {
	const roundTrip = 3 * timing.Attach / 2
	s := newScript(t, "a", "b", "c")
	a, b, c := s.workers["a"], s.workers["b"], s.workers["c"]
	for range 5 {
		a.env.Health.Answered("b", roundTrip, 0)
		a.env.Health.Answered("c", roundTrip, 0)
		a.env.Health.Review(0)
	}
	b.held, c.held = true, true
	s.open("a")
	for waited := time.Duration(0); waited < roundTrip; waited += TickInterval {
		s.elapse(TickInterval, a)
	}
	if sent := slices.DeleteFunc(slices.Clone(a.hurried), func(to string) bool { return to != "b" }); len(sent) != 1 {
		t.Errorf("within one round trip, a standby was sent %d messages", len(sent))
	}
	b.held, c.held = false, false
	s.run()
	if members := a.tenure.Head().Members; len(members) != 3 {
		t.Errorf("the lease has the members %v", members)
	}
}
