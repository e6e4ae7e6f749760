package crew

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// The bubble also fails the test if a goroutine outlasts Dismiss.
func TestBlockedJobsHoldUpNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const jobs = 10 * maxIdle
		var started atomic.Int32
		c := New(func(release chan struct{}) { started.Add(1); <-release })
		defer c.Dismiss()
		for round := range int32(2) { // with new goroutines, and then with idle ones
			release := make(chan struct{})
			for range jobs {
				c.Go(release)
			}
			synctest.Wait()
			if started.Load() != (round+1)*jobs {
				t.Errorf("%d jobs have started", started.Load())
			}
			close(release)
			synctest.Wait()
		}
	})
}

func TestEachJobIsDoneOnce(t *testing.T) {
	const senders, each = 8, 5000
	var counts [senders * each]int
	var left sync.WaitGroup
	left.Add(len(counts))
	c := New(func(i int) { counts[i]++; left.Done() })
	for s := range senders {
		go func() {
			for i := range each {
				c.Go(s*each + i)
				if s == 0 && i == each/2 {
					c.Dismiss()
				}
			}
		}()
	}
	left.Wait()
	for i, n := range counts {
		if n != 1 {
			t.Fatalf("job %d was done %d times", i, n)
		}
	}
}
