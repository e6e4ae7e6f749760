package pagefile

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/storage"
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

func TestAReadThatPassedTheCacheByReturnsToItIfStorageHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChurn(t, 1, 50, 1)
		c.patchedPage()
		c.files.store.storage = storage.Intercept(c.files.store.storage.(storage.Storage), func(ctx context.Context, _ storage.Call, _ func(context.Context) error) error {
			<-ctx.Done()
			return ctx.Err()
		})
		bypass, began := &c.files.store.disk.bypass, time.Now()
		bypass.count(began, slowReads)
		c.check()
		if took := time.Since(began); took != bypassFor {
			t.Errorf("all pages took %v", took)
		}
		if bypass.count(time.Now(), slowReads); bypass.on.Load() {
			t.Error("the next read would wait for storage again")
		}
	})
}
