package protocol

import (
	"testing"
	"time"

	"paddock/internal/base/health"
	"paddock/internal/base/timing"
)

// A cutLink drops one worker's heartbeats to another.
type cutLink struct {
	*scripted
	to string
}

func (c cutLink) Beat(to string, h health.Heartbeat) {
	if to != c.to {
		c.scripted.Beat(to, h)
	}
}

func TestStandbysThatCannotHearEachOtherSaySo(t *testing.T) {
	for _, to := range []string{"", "c"} {
		s := newScript(t, "a", "b", "c")
		a, b, c := s.open("a"), s.workers["b"], s.workers["c"]
		s.commit(a, "1")
		s.beats, b.env.Network = true, cutLink{b, to}
		for now := time.Duration(0); now < 4*timing.Silence; now += TickInterval {
			a.Tick(now)
			b.Tick(now)
			c.Tick(now)
			s.run()
		}
		if cut := to != ""; b.Status().Unheard["c"] != cut || c.Status().Unheard["b"] != cut {
			t.Errorf("with the link cut = %v, the standbys report %v and %v", cut, b.Status().Unheard, c.Status().Unheard)
		}
	}
}
