package health

import (
	"testing"
	"time"
)

func TestOneSlowPeerIsNotOurSlowLink(t *testing.T) {
	table := New("a", func(node string) string { return node[:1] })
	for _, c := range []struct{ b, c, want time.Duration }{{ms, 30 * ms, ms}, {20 * ms, 30 * ms, 20 * ms}} {
		for range fewestSamples {
			table.Answered("a2", 0, 0) // on the same machine
			table.Answered("b", c.b, 0)
			table.Answered("c", c.c, 0)
		}
		table.EndWindow(Vitals{}, Window)
		if got := table.Vitals().Wait[Links]; got != c.want {
			t.Errorf("with round trips of %v and %v: %v", c.b, c.c, got)
		}
	}
}

func TestLinksToOverloadedNodesSayNothingOfOurs(t *testing.T) {
	table := New("a", nil)
	for _, node := range []string{"b", "c", "d"} {
		table.Told(node, Vitals{Busy: 1}, 0)
		for range fewestSamples {
			table.Answered(node, 30*ms, 0)
		}
	}
	table.EndWindow(Vitals{}, Window)
	if got := table.Vitals().Wait[Links]; got != 0 {
		t.Error(got)
	}
}

func FuzzVitals(f *testing.F) {
	f.Add(well.Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		v, err := ReadVitals(b)
		if err != nil {
			return
		}
		if again, err := ReadVitals(v.Append(nil)); err != nil || again.Wait != v.Wait {
			t.Errorf("%+v came back as %+v, %v", v, again, err)
		}
	})
}

func TestSlowMachinesAreNotOurSlowLinks(t *testing.T) {
	table := New("a", func(node string) string { return node[:1] })
	window := func(roundTrips map[string]time.Duration) time.Duration {
		for node, roundTrip := range roundTrips {
			for range fewestSamples {
				table.Answered(node, roundTrip, 0)
			}
		}
		table.EndWindow(Vitals{}, Window)
		return table.Vitals().Wait[Links]
	}
	if got := window(map[string]time.Duration{"b1": ms, "b2": ms, "c1": 30 * ms, "c2": 30 * ms, "c3": 30 * ms}); got != ms {
		t.Errorf("with three workers on one slow machine: %v", got)
	}
	table.Told("c1", well.with(func(v *Vitals) { v.Wait[Links] = 30 * ms }), 0)
	if got := window(map[string]time.Duration{"b1": ms, "c1": 30 * ms, "d1": 30 * ms, "e1": ms}); got != ms {
		t.Errorf("with a second slow machine, once the first has said so: %v", got)
	}
	table.Told("d1", well.with(func(v *Vitals) { v.Wait[Links] = 30 * ms }), 0)
	if got := window(map[string]time.Duration{"c1": 30 * ms, "d1": 30 * ms}); got != 30*ms {
		t.Errorf("with all slow, and the others first to say so: %v", got)
	}
}
