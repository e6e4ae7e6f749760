//go:build linux

package loop

import "testing"

func TestAMachineIsFullByTheIdleTimeOfTheAllowedCores(t *testing.T) {
	t.Parallel()
	const before = "cpu  9 9 9 9 9 9 9 9 9 9\ncpu0 100 0 0 100 0 0 0 0 0 0\ncpu1 100 0 0 100 0 0 0 0 0 0\nintr 5 5\n"
	count := func(stat string) ticks { return countTicks(stat, func(core int) bool { return core == 1 }) }
	for name, c := range map[string]struct {
		after string
		full  bool
	}{
		"at work":                  {"cpu1 195 0 0 105 0 0 0 0 0 0\n", true},
		"with a fifth to spare":    {"cpu1 180 0 0 120 0 0 0 0 0 0\n", false},
		"taken by kernel and host": {"cpu1 110 0 20 105 0 5 20 40 0 0\n", true},
		"waiting for its disk":     {"cpu1 150 0 0 100 50 0 0 0 0 0\n", false},
		"at work that yields":      {"cpu1 150 50 0 100 0 0 0 0 0 0\n", false},
		"with guests of its own":   {"cpu1 185 0 0 115 0 0 0 0 85 0\n", false},
		"beside an idle core":      {"cpu  0 0 0 999\ncpu0 100 0 0 200\ncpu1 200 0 0 100\n", true},
		"whose counters stand":     {before, false},
		"that shows nothing":       {"", false},
		"that shows nonsense":      {"cpu\ncpux 1\ncpu1 a b", false},
	} {
		if got := count(c.after).fullSince(count(before)); got != c.full {
			t.Errorf("a machine %s is full: %v, want %v", name, got, c.full)
		}
	}
}
