package cluster

import (
	"testing"
	"time"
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

func TestStolenTimeIsAShareOfTheWholeMachineAndOneBadSecondCountsLittle(t *testing.T) {
	var meter loadMeter
	var before, now usage
	now.machine.User, now.machine.Idle, now.machine.Steal = 3, 1, 4
	meter.noteStolen(now.stolen(before))
	if got := meter.stolenShare(); got > 0.15 {
		t.Errorf("%v after a second", got)
	}
	for range 15 {
		meter.noteStolen(now.stolen(before))
	}
	if got := meter.stolenShare(); got < 0.45 || got > 0.5 {
		t.Errorf("%v after 16 seconds", got)
	}
	if got := before.stolen(before); got != 0 {
		t.Errorf("%v on a machine that says nothing", got)
	}
}
