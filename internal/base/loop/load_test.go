//go:build linux

package loop

import (
	"runtime"
	"testing"
	"time"
)

func TestTheLoadDecidesTheRunnersAndTheirRounds(t *testing.T) {
	if runtime.GOMAXPROCS(0) == 1 {
		t.Skip("a loop with one thread is never busy")
	}
	const minute, cores = time.Minute, 8
	for name, c := range map[string]struct{ had, want load }{
		"a burst, and then quiet": {load{runs: 10 * busyRuns}, load{width: 1}},
		"a few long jobs":         {load{runs: 10 * busyRuns, worked: 2 * minute}, load{width: 1}},
		"work from goroutines":    {load{runs: 6e6, summons: 1e6}, load{width: 1}},
		"half a core":             {load{runs: 6e6, worked: minute / 2}, load{width: 1, busy: true}},
		"one core":                {load{runs: 6e6, summons: 1e6, worked: minute}, load{width: 2, busy: true}},
		"half of the cores":       {load{runs: 6e6, worked: 4 * minute}, load{width: 5, busy: true}},
		"all of the cores":        {load{runs: 6e6, worked: 8 * minute}, load{width: cores, busy: true, round: longestRound}},
	} {
		if c.want.windowStart = minute; !c.had.measure(minute, cores) || c.had != c.want {
			t.Errorf("after %s, the load is %+v, want %+v", name, c.had, c.want)
		}
	}
}
