package protocol

import (
	"testing"
	"time"

	"paddock/internal/base/pace"
	"paddock/internal/base/timing"
)

// Each repair takes a tick, and clients feel them all.
func TestABacklogOfRepairsGivesWayOnlyAsFarAsItEndsInTime(t *testing.T) {
	for tenants, want := range map[int]time.Duration{400: 10 * time.Second, 1600: 20 * time.Second, 12_000: 20 * time.Second} {
		a := newScript(t, "a").workers["a"]
		a.GiveWayTo(func() pace.Outcome { return pace.Felt })
		a.tickTakeovers()
		began, s, w := a.now, &a.schedule, a.window(repair)
		s.queues[repair], s.counts[repair] = make([]*tenant, tenants), slots[repair] // so that only this test starts any
		for len(s.queues[repair]) > 0 {
			a.now += TickInterval
			for w.Running() > 0 {
				a.age(&takeover{need: repair, young: true})
			}
			for a.tickTakeovers(); len(s.queues[repair]) > 0 && w.Open(a.now); w.Enter() {
				s.queues[repair] = s.queues[repair][1:]
			}
		}
		if took := a.now - began; (took - want).Abs() > time.Second {
			t.Errorf("%d repairs took %v, want about %v", tenants, took, want)
		}
	}
}

func TestRepairsThatWerePutOffComeBackAtNoHigherRate(t *testing.T) {
	a := newScript(t, "a").workers["a"]
	a.tickTakeovers()
	s, table := &a.schedule, a.env.Health
	s.queues[repair], s.counts[repair] = make([]*tenant, 8000), slots[repair]
	for end := a.now + timing.Recovery; a.now < end; a.now += TickInterval {
		table.Watch("silent")
		table.NoteQueue()
		table.Beats(1, false, a.now)
		a.tickTakeovers()
	}
	if size, enough := a.window(repair).Size(), 8000/float64((backlogTime-2*timing.Silence)/TickInterval); !table.State().Backlogged() || size > enough {
		t.Errorf("%.1f may start in each tick, where %.1f are enough", size, enough)
	}
}
