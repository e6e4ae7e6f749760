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
