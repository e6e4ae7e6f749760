package threads

import (
	"testing"

	"pgregory.net/rapid"
)

// A process can use no more cores than it has threads, and each further thread makes its work cost more.
func TestThreadsSettleOnEnoughForAnySteadyLoad(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g := governor{most: rapid.IntRange(1, 64).Draw(t, "most")}
		g.threads = rapid.IntRange(1, g.most).Draw(t, "threads")
		demand, overhead := rapid.Float64Range(0, 80).Draw(t, "demand"), rapid.Float64Range(1, 1.5).Draw(t, "overhead")
		step := func() int {
			if g.threads == 1 {
				return g.sample(min(demand, 1))
			}
			return g.sample(min(demand*overhead, float64(g.threads)))
		}
		for range 8 * quietSamples {
			step()
		}
		settled := g.threads
		for range 2 * quietSamples {
			if step() != settled {
				t.Fatalf("it went from %d threads to %d", settled, g.threads)
			}
		}
		if settled < g.most && demand > busyShare*float64(settled) || demand < 0.3 && settled > 1 {
			t.Fatalf("it settled on %d threads", settled)
		}
	})
}
