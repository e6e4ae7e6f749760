package health

import (
	"testing"
	"time"
)

func TestOnlyAStarvedNodesQueueCountsAsAWaitForACore(t *testing.T) {
	const timerLate, behind = time.Millisecond, time.Second
	for name, c := range map[string]struct {
		Vitals
		want time.Duration
	}{
		"starved by other programs": {Vitals{Busy: 1, Cores: 0.6}, behind},
		"full of its own work":      {Vitals{Busy: 1, Cores: 3.5}, timerLate},
		"with cores to spare":       {Vitals{Busy: 0.5, Cores: 0.6}, timerLate},
	} {
		if got := c.CoreWait(timerLate, behind, 4); got != c.want {
			t.Errorf("a node that is %s waits %v", name, got)
		}
	}
}
