package cluster

import (
	"testing"
	"time"

	"paddock/internal/base/loop"
)

func TestTheWaitAtTheGatesIsAQueueOnlyWhileCoresAreShort(t *testing.T) {
	const runs, atGates = 1000, time.Second
	before := usage{at: time.Now()}
	for onLoop, want := range map[time.Duration]time.Duration{time.Millisecond: time.Millisecond, shortOfCores: shortOfCores + atGates} {
		now := usage{at: before.at.Add(time.Second), loop: loop.Totals{Runs: runs, Waited: runs * onLoop}, gateWait: runs * atGates}
		if got := now.queue(before); got != want {
			t.Errorf("with a wait of %v on the loop, the queue is %v", onLoop, got)
		}
	}
}
