//go:build linux

package loop

import (
	"runtime"
	"testing"
	"time"
)

func TestALoopIsBusyByWhatItRunsAndNotByHowOftenItWaits(t *testing.T) {
	for name, c := range map[string]struct {
		load
		busy bool
	}{
		"a minute without a wait": {load{runs: 6e6}, runtime.GOMAXPROCS(0) > 1},
		"a burst, and then quiet": {load{runs: 10 * busyRuns}, false},
		"work from goroutines":    {load{runs: 6e6, summons: 1e6}, false},
	} {
		c.windowStart = clock() - time.Minute
		if got := c.isBusy(); got != c.busy {
			t.Errorf("after %s, busy is %t", name, got)
		}
	}
}
