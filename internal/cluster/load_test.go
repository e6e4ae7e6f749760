package cluster

import (
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

func TestCoresInUseIsAnAverageHoweverOftenItIsAsked(t *testing.T) {
	var meter loadMeter
	var now cpuSample
	for now.age < 10*time.Second { // two cores, for every other tenth of a second
		now.age += 100 * time.Millisecond
		now.used += now.age % (200 * time.Millisecond) * 2
		if cores := meter.coresInUse(now); now.age >= 2*time.Second && (cores < 0.9 || cores > 1.1) {
			t.Errorf("%v cores at %v", cores, now.age)
		}
	}
	now.age += 5 * time.Second
	if cores := meter.coresInUse(now); cores != 0 {
		t.Errorf("%v cores after five idle seconds", cores)
	}
}

func TestCoresAreTakenOnlyIfTheMachineHasNoneIdle(t *testing.T) {
	for want, machine := range map[float64]procfs.CPUStat{3: {User: 4, SoftIRQ: 1, Steal: 2, Idle: 1}, 0: {User: 50, Idle: 14}} {
		before := usage{at: time.Unix(0, 0)}
		now := usage{at: time.Unix(1, 0), cpu: 4 * time.Second, machine: machine}
		if got := now.taken(before, 8); got != want {
			t.Errorf("%v of 8 cores are taken with %+v", got, machine)
		}
		if now.machine = before.machine; now.taken(before, 8) != 0 {
			t.Error("cores are taken on a machine that says nothing")
		}
	}
}

func TestTwoBadSecondsCountLittle(t *testing.T) {
	var meter loadMeter
	for second := 1; second <= 16; second++ {
		meter.endWindow(4, time.Second)
		if taken, queue := meter.crowding(); (queue > 0) != (second > 2) || second <= 2 && taken > 1.5 || second == 16 && taken < 3.8 || taken > 4 {
			t.Errorf("after %d s, %v cores are taken, and the queue is %v", second, taken, queue)
		}
	}
	meter.endWindow(4, 0)
	if _, queue := meter.crowding(); queue != 0 {
		t.Errorf("a queue of %v once it has gone", queue)
	}
}
