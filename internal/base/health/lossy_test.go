package health

import (
	"math/rand/v2"
	"testing"
)

// lose has each worker send each other 50 packets in each window, and lose that share of those that lossy names. Every heartbeat arrives in time.
func (m *mesh) lose(windows int, share float64, lossy func(from, to string) bool) {
	random := rand.New(rand.NewPCG(1, 1))
	for range windows {
		m.run(Window, func(from, to string) bool { return share == 1 && lossy(from, to) })
		for _, from := range m.names {
			for _, to := range m.names {
				var lost int64
				for range 50 {
					if (lossy(from, to) || lossy(to, from)) && random.Float64() < share {
						lost++
					}
				}
				m.tables[from].Sent(to, 50, lost)
			}
			m.tables[from].EndWindow(Vitals{}, Window)
		}
	}
}

func TestWhoLosesManyPacketsCountsAsFlapping(t *testing.T) {
	t.Parallel()
	zone := func(from, to string) bool { return from[0] == 'a' && to[0] != 'a' }
	for name, c := range map[string]struct {
		share float64
		lossy func(from, to string) bool
		want  string
	}{
		"a zone":                     {0.2, zone, "a/1 a/2"},
		"a worker":                   {0.2, func(from, _ string) bool { return from == "b/2" }, "b/2"},
		"a worker that fills a link": {0.2, func(from, _ string) bool { return from == "c/2" }, ""},
		"a zone that loses few":      {0.02, zone, ""},
		"a zone that is silent once": {1, zone, ""},
		"the link of two zones":      {0.2, func(from, to string) bool { return from[0] == 'a' && to[0] == 'b' }, ""},
		"the whole network":          {0.2, func(_, _ string) bool { return true }, ""},
	} {
		m := newMesh()
		if name == "a worker that fills a link" {
			for _, table := range m.tables {
				table.Told("c/2", Vitals{NetBytes: 100 << 20}, 0)
			}
		}
		m.lose(2, 0, c.lossy)
		m.lose(6, c.share, c.lossy)
		if m.lose(20, 0, c.lossy); m.flapping() != c.want {
			t.Errorf("%s: these flap: %q", name, m.flapping())
		}
		if m.tables["a/1"].Watch("c/1").Flapping {
			t.Errorf("%s: a steady worker is blamed", name)
		}
		if m.lose(12, 0, c.lossy); m.flapping() != "" {
			t.Errorf("%s: these still flap: %q", name, m.flapping())
		}
	}
}
