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
