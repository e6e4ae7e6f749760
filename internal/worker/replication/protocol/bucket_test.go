package protocol

import (
	"testing"
	"time"

	"paddock/internal/base/timing"
)

func TestOnABucketTheSecondStandbyLeavesTheRateToTheFirst(t *testing.T) {
	for _, c := range []struct {
		bucket    bool
		failovers int
		want      time.Duration
	}{{false, 9, timing.SecondTurn}, {true, 0, timing.SecondTurn}, {true, 9, timing.OutsiderTurn}} {
		n := &Node{cfg: Config{Reopens: c.bucket}}
		if n.schedule.counts[failover] = c.failovers; n.secondTurn() != c.want {
			t.Errorf("%+v: it waits %v", c, n.secondTurn())
		}
	}
}
