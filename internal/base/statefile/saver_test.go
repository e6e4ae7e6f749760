package statefile

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestADiskThatHangsHoldsUpOnlyTheFirstWhoWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := time.Hour
		s := &Saver{Save: func() { time.Sleep(disk); disk = time.Millisecond }}
		wait := func(want time.Duration) {
			t.Helper()
			began := time.Now()
			if s.Await(t.Context()); time.Since(began) != want {
				t.Errorf("waited %v, not %v", time.Since(began), want)
			}
		}
		wait(MaxWait)
		wait(0)
		time.Sleep(time.Hour)
		wait(time.Millisecond)
	})
}

func TestACrowdSharesSavesThatBeginAfterItAsks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asked, saved, saves atomic.Int64
		s := &Saver{Gap: 10 * time.Millisecond, Save: func() {
			seen := asked.Load()
			time.Sleep(time.Millisecond)
			saved.Store(seen)
			saves.Add(1)
		}}
		ask := func() {
			own := asked.Add(1)
			if s.Await(t.Context()); saved.Load() < own {
				t.Errorf("change %d wasn't saved", own)
			}
		}
		began := time.Now()
		for range 10 {
			ask()
		}
		if took := time.Since(began); took != 10*time.Millisecond {
			t.Errorf("ten who asked in turn took %v", took)
		}
		saves.Store(0)
		var crowd sync.WaitGroup
		for range 1000 {
			crowd.Go(ask)
			time.Sleep(100 * time.Microsecond)
		}
		if crowd.Wait(); saves.Load() > 6 {
			t.Errorf("100 ms took %d saves", saves.Load())
		}
	})
}
