package pagefile

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyADiskFarSlowerThanStorageIsPassedByAndOnlyForAWhile(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		storage time.Duration
		reads   []time.Duration
		want    bool
	}{
		"a slow disk":      {ms, []time.Duration{30 * ms, 30 * ms, 30 * ms, 30 * ms}, true},
		"hiccups":          {ms, []time.Duration{30 * ms, 30 * ms, ms, 30 * ms, 30 * ms}, false},
		"as slow a bucket": {20 * ms, []time.Duration{30 * ms, 30 * ms, 30 * ms, 30 * ms}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var d bypass
			for _, took := range c.reads {
				began := time.Now()
				time.Sleep(took)
				d.note(began, took, &latency{quickest: c.storage})
			}
			if d.on.Load() != c.want {
				t.Errorf("%s: the detour is on: %v", name, !c.want)
			}
			time.Sleep(bypassFor + ms)
			if d.on.Load() {
				t.Errorf("%s: it doesn't end", name)
			}
		})
	}
}

func TestOneStallOfManyReadsIsNoSlowDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d bypass
		began := time.Now()
		time.Sleep(time.Second)
		for range 100 {
			d.note(began, time.Second, &latency{quickest: time.Millisecond})
		}
		if d.on.Load() {
			t.Error("the detour is on")
		}
	})
}
