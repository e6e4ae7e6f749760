package crew

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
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
			if waiting, _ := c.Backlog(); started.Load() != (round+1)*jobs || waiting != 0 {
				t.Errorf("%d jobs have started, and %d wait", started.Load(), waiting)
			}
			close(release)
			synctest.Wait()
		}
	})
}

func TestEachJobIsDoneOnce(t *testing.T) {
	t.Run("any jobs", func(t *testing.T) { doEachJobOnce(t, New[int]) })
	t.Run("short jobs", func(t *testing.T) { doEachJobOnce(t, NewForShortJobs[int]) })
}

func doEachJobOnce(t *testing.T, newCrew func(func(int)) *Crew[int]) {
	const senders, each = 8, 5000
	var counts [senders * each]int
	var left sync.WaitGroup
	left.Add(len(counts))
	c := newCrew(func(i int) { counts[i]++; left.Done() })
	for s := range senders {
		go func() {
			for i := range each {
				if c.Go(s*each + i); s == 0 && i == each/2 {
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

// briskCrew returns one whose only member is blocked until the test ends.
func briskCrew(t *testing.T) *Crew[func()] {
	c, release := NewForShortJobs(func(job func()) { job() }), make(chan struct{})
	t.Cleanup(func() { close(release); c.Dismiss() })
	c.Go(func() { <-release })
	synctest.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.setQuota()
	return c
}

func TestABriskCrewLeavesOnlyAShortLineToItsMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := briskCrew(t)
		for range shortLine - 1 {
			c.Go(func() {})
		}
		synctest.Wait()
		if waiting, _ := c.Backlog(); waiting != shortLine-1 {
			t.Errorf("%d jobs wait in a short line", waiting)
		}
		c.Go(func() {})
		synctest.Wait()
		if waiting, _ := c.Backlog(); waiting != 0 {
			t.Errorf("%d jobs wait after the line grew long", waiting)
		}
	})
}

func TestNoJobWaitsForOverTwoLooks(t *testing.T) {
	for seed := range uint64(50) {
		synctest.Test(t, func(t *testing.T) {
			c, random := briskCrew(t), rand.New(rand.NewPCG(seed, 0))
			var left sync.WaitGroup
			for range 300 {
				sent, takes := time.Now(), time.Duration(random.ExpFloat64()*float64(seed)*float64(lookEvery/100))
				switch kind := random.IntN(20); {
				case kind == 0:
					takes = time.Second
				case kind < 15:
					takes = 0
				}
				left.Add(1)
				c.Go(func() {
					defer left.Done()
					if waited := time.Since(sent); waited > 2*lookEvery {
						t.Errorf("seed %d: a job waited for %v", seed, waited)
					}
					time.Sleep(takes)
				})
				time.Sleep(time.Duration(random.ExpFloat64() * float64(lookEvery/10)))
			}
			left.Wait()
		})
	}
}

func TestALineThatStoodStillIsStartedWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, release := briskCrew(t), make(chan struct{})
		defer close(release)
		for i := 1; i < shortLine; i++ {
			c.Go(func() {
				if i%(briskJobs+1) == 0 {
					<-release
				}
			})
		}
		time.Sleep(2 * lookEvery)
		synctest.Wait()
		if waiting, _ := c.Backlog(); waiting != 0 {
			t.Errorf("%d jobs still wait", waiting)
		}
	})
}
