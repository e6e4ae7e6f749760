package replication

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestPostsNeverWaitForTheHolderAndKeepTheirOrder(t *testing.T) {
	var g guard
	var ran []int
	g.do(func() {
		for i := range 3 {
			g.post(func() { ran = append(ran, i) })
		}
		ran = append(ran, -1)
	})
	if !slices.Equal(ran, []int{-1, 0, 1, 2}) {
		t.Errorf("the order was %v", ran)
	}
}

func TestNoPostIsLeftBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const posters, each = 8, 2000
		var g guard
		var next [posters]int
		var posting sync.WaitGroup
		for poster := range posters {
			posting.Go(func() {
				for i := range each {
					g.post(func() {
						if next[poster] == i {
							next[poster]++
						}
					})
				}
			})
		}
		posting.Wait()
		synctest.Wait()
		if slices.Min(next[:]) != each {
			t.Errorf("of %d posts each, %v ran in order", each, next)
		}
	})
}

func TestACallerPassesOnEndlessWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const total = 10 * maxShares
		var g guard
		var work func()
		batches, returned := 0, make(chan struct{})
		work = func() {
			batches++
			if batches > maxShares {
				<-returned // a deadlock, if this is still the caller
			}
			if batches < total {
				g.post(work)
			}
		}
		g.post(work)
		close(returned)
		synctest.Wait()
		if batches != total {
			t.Errorf("%d of %d batches ran", batches, total)
		}
	})
}

func TestAClosedGuardRunsNothing(t *testing.T) {
	var g guard
	never := func() { t.Error("it ran") }
	g.do(func() {
		g.post(never)
		g.closed.Store(true)
	})
	if g.do(never) || g.post(never) {
		t.Error("it is said to have run")
	}
}

func TestWorkInStepsLetsOthersPassAndEndsInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g guard
		steps, passed := 0, 0
		g.doInSteps(10*time.Millisecond, func() bool {
			if steps++; passed != steps-1 {
				t.Errorf("%d posts have run before step %d", passed, steps)
			}
			g.post(func() { passed++ })
			time.Sleep(time.Millisecond)
			return true
		})
		if steps != 10 {
			t.Errorf("it made %d steps", steps)
		}
	})
}
