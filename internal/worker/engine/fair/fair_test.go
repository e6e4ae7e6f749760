package fair

import (
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestQueueAdmitsInOrderAndIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := Queue{Holders: 1, Waiters: 3}
		var order []string
		join := func(name string, patience time.Duration, first bool) {
			go func() {
				if err := q.enter(t.Context(), time.Now().Add(patience), manner{first: first, patience: time.Hour}); err != nil {
					name += ": " + err.Error()
				} else {
					defer q.Leave()
				}
				order = append(order, name)
			}()
			synctest.Wait()
		}
		if err := q.Enter(t.Context(), time.Now()); err != nil {
			t.Fatal(err)
		}
		join("a", time.Hour, false)
		join("b", time.Second, false)
		join("c", time.Hour, false)
		join("d", time.Hour, false)
		join("e", time.Hour, true)
		time.Sleep(time.Minute)
		synctest.Wait()
		q.Leave()
		synctest.Wait()
		if want := []string{"d: " + ErrFull.Error(), "b: " + ErrTimeout.Error(), "e", "a", "c"}; !slices.Equal(order, want) {
			t.Fatalf("got %q, want %q", order, want)
		}
		q.Close()
		if !errors.Is(q.Enter(t.Context(), time.Now()), ErrClosed) {
			t.Fatal("a closed queue admits")
		}
	})
}

type job func()

func (j job) Do() { j() }

func TestJobsRunOneAtATimeAndMayKeepTheirPlace(t *testing.T) {
	q := Queue{Holders: 1, Waiters: 100, Crew: NewCrew()}
	defer q.Crew.Dismiss()
	count, far := 0, time.Now().Add(time.Hour) // the race detector watches count
	var callers sync.WaitGroup
	for i := range 30 {
		callers.Go(func() {
			for range 200 {
				var err error
				switch i % 3 {
				case 0:
					err = q.Do(t.Context(), far, Pass, job(func() { count++; q.Leave() }))
				case 1:
					err = q.Do(t.Context(), far, Yield, job(runtime.Gosched))
				default:
					err = q.Enter(t.Context(), far)
				}
				if err != nil {
					t.Error(err)
				} else if i%3 != 0 {
					count++
					q.Leave()
				}
			}
		})
	}
	callers.Wait()
	if count != 30*200 || !q.TryEnter() {
		t.Fatalf("counted %d, or the place was never given back", count)
	}
}

func TestPassingJobsKeepTheirOrderAndStarveNobody(t *testing.T) {
	const long, brief = 10 * time.Millisecond, time.Millisecond
	for seed := range uint64(50) {
		synctest.Test(t, func(t *testing.T) {
			q, random := Queue{Holders: 1, Waiters: 100, Crew: NewCrew()}, rand.New(rand.NewPCG(seed, 0))
			defer q.Crew.Dismiss()
			q.TryEnter()
			start, inOrder, passes := time.Now(), long, 0
			rights := []Right{Yield, Pass}
			for range 98 {
				rights = append(rights, []Right{InOrder, Yield, Yield, Yield, Pass}[min(random.IntN(40), 4)])
			}
			done := make([]bool, len(rights))
			var callers sync.WaitGroup
			for i, right := range rights {
				takes, due := map[Right]time.Duration{InOrder: brief, Yield: long, Pass: brief}[right], inOrder*3/2+brief
				inOrder += takes
				callers.Go(func() {
					_ = q.Do(t.Context(), start.Add(time.Hour), right, job(func() {
						for j := range i {
							if done[j] {
								continue
							}
							if passes++; right != Pass || rights[j] != Yield {
								t.Errorf("seed %d: %d has passed %d", seed, i, j)
							}
						}
						if done[i] = true; time.Since(start) > due {
							t.Errorf("seed %d: %d has waited %v, and was due after %v", seed, i, time.Since(start), due)
						}
						time.Sleep(takes)
						q.Leave()
					}))
				})
				synctest.Wait()
			}
			time.Sleep(long)
			q.Leave()
			if callers.Wait(); passes == 0 || slices.Contains(done, false) {
				t.Errorf("seed %d: %d passes, and done are %v", seed, passes, done)
			}
		})
	}
}
