//go:build linux

package loop

import (
	"testing"
	"time"
)

func TestTheLoadDecidesTheRunnersAndTheirRounds(t *testing.T) {
	t.Parallel()
	const minute, cores = time.Minute, 8
	for name, c := range map[string]struct{ had, want load }{
		"a burst, and then quiet": {load{runs: 10 * busyRuns}, load{width: 1}},
		"a few long jobs":         {load{runs: 10 * busyRuns, worked: 2 * minute}, load{width: 1}},
		"work from goroutines":    {load{runs: 6e6, summons: 1e6}, load{width: 1}},
		"half a core":             {load{runs: 6e6, worked: minute / 2}, load{width: 1, busy: true}},
		"one core":                {load{runs: 6e6, summons: 1e6, worked: minute}, load{width: 2, busy: true}},
		"half of the cores":       {load{runs: 6e6, worked: 4 * minute}, load{width: 5, busy: true}},
		"all of the cores":        {load{runs: 6e6, worked: 8 * minute}, load{width: cores, busy: true, round: tightRound}},
	} {
		c.want.windowStart = minute
		if c.had.measure(minute, cores, cores+1, false); c.had != c.want {
			t.Errorf("after %s, the load is %+v, want %+v", name, c.had, c.want)
		}
	}
}

// A store's threads follow its load, so it may have fewer than cores.
func TestRunnersLeaveAThreadToOtherGoroutines(t *testing.T) {
	t.Parallel()
	for goThreads, want := range map[int]load{1: {width: 1}, 2: {width: 1, busy: true}, 3: {width: 2, busy: true}} {
		l := load{runs: 6e6, worked: 4 * time.Minute}
		want.windowStart = time.Minute
		if l.measure(time.Minute, 8, goThreads, false); l != want {
			t.Errorf("with %d threads, the load is %+v, want %+v", goThreads, l, want)
		}
	}
}

func TestAFullMachineLeavesABusyLoopOneRunnerAndLongRounds(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ had, want load }{
		"quiet": {load{runs: busyRuns}, load{width: 1}},
		"busy":  {load{runs: 6e6, worked: 4 * time.Minute}, load{width: 1, busy: true, full: true, round: tightRound}},
	} {
		c.want.windowStart = time.Minute
		if c.had.measure(time.Minute, 8, 9, true); c.had != c.want {
			t.Errorf("a %s loop's load is %+v, want %+v", name, c.had, c.want)
		}
	}
}
