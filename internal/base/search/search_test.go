package search

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"paddock/internal/base/backoff"
)

var pauses = backoff.Policy{First: 2 * time.Millisecond, Last: 128 * time.Millisecond}

// seek is a request that has missed once. It looks at each of its turns, until it or another has found the writer.
func seek(ctx context.Context, table *Table[int, string], tenant int, look func() bool) {
	for missed := 1; ; {
		turn, ok := table.Wait(ctx, tenant, Request{Missed: missed}, time.Hour)
		if !ok || turn.Found {
			return
		}
		if time.Sleep(time.Millisecond); look() {
			table.Found(tenant, "there")
			return
		}
		turn.Miss()
		missed = turn.Missed + 1
	}
}

func TestAnyNumberOfSearchesKeepToTheBudgetAndSoonEndOnceTheyCan(t *testing.T) {
	for _, tenants := range []int{100, 5000} {
		synctest.Test(t, func(t *testing.T) {
			const lasts = 5 * time.Second
			table, start := New[int, string](RealTime(pauses)), time.Now()
			var inVain atomic.Int32
			var all sync.WaitGroup
			for i := range 2 * tenants {
				all.Go(func() {
					seek(t.Context(), table, i/2, func() bool { return time.Since(start) >= lasts || inVain.Add(1) < 0 })
				})
			}
			all.Wait()
			if turns, late := int(inVain.Load()), time.Since(start)-lasts; turns > 5*Budget+Burst+1 || turns < 4*Budget || late > 600*time.Millisecond {
				t.Errorf("%d tenants had %d turns in vain, and the last ended %v after the trouble", tenants, turns, late)
			}
		})
	}
}

func TestABriefTroubleDoesNotWaitBehindLastingOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := New[int, string](RealTime(pauses))
		ctx, stop := context.WithCancel(t.Context())
		var all sync.WaitGroup
		for i := range 500 {
			all.Go(func() { seek(ctx, table, i, func() bool { return false }) })
		}
		time.Sleep(20 * time.Second)
		start, looks := time.Now(), 0
		seek(ctx, table, -1, func() bool { looks++; return looks == 2 })
		if took := time.Since(start); took > 40*time.Millisecond {
			t.Errorf("two turns took %v", took)
		}
		stop()
		all.Wait()
	})
}

func TestASlowTurnIsOvertakenByTheRequestThatOthersWaitFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, woken := New[int, string](RealTime(pauses)), make(chan string, 3)
		for _, name := range []string{"slow", "ordinary", "transaction"} {
			table.Park(1, Request{First: name == "transaction"}, func(Turn[int, string]) { woken <- name })
		}
		start := time.Now()
		if first, second := <-woken, <-woken; first != "slow" || second != "transaction" || time.Since(start) != overtakeAfter {
			t.Errorf("%s went first, and %s after %v", first, second, time.Since(start))
		}
	})
}

func TestEachRequestIsWokenOnceOrLeavesAndNothingStaysBehind(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var now time.Duration
		timers := map[*func()]time.Duration{}
		table := New[int, string](Config{
			Pauses: pauses, Random: func(int64) int64 { return 0 }, Now: func() time.Duration { return now },
			After: func(d time.Duration, f func()) { timers[&f] = now + d },
		})
		pass := func(d time.Duration) {
			now += d
			for f, at := range timers {
				if at <= now {
					delete(timers, f)
					(*f)()
				}
			}
		}
		var waiters []*Waiter[int, string]
		var turns []Turn[int, string]
		var ends []int
		tenant := rapid.IntRange(0, 2)
		t.Repeat(map[string]func(*rapid.T){
			"park": func(t *rapid.T) {
				i := len(ends)
				ends = append(ends, 0)
				r := Request{Missed: rapid.IntRange(0, 6).Draw(t, "missed"), First: rapid.Bool().Draw(t, "first")}
				waiters = append(waiters, table.Park(tenant.Draw(t, "tenant"), r, func(turn Turn[int, string]) { ends[i]++; turns = append(turns, turn) }))
			},
			"leave": func(t *rapid.T) {
				if i := rapid.IntRange(0, 20).Draw(t, "waiter"); i < len(waiters) && waiters[i].Leave() {
					ends[i]++
				}
			},
			"miss": func(t *rapid.T) {
				if i := rapid.IntRange(0, 20).Draw(t, "turn"); i < len(turns) {
					turns[i].Miss()
				}
			},
			"find": func(t *rapid.T) { table.Found(tenant.Draw(t, "tenant"), "there") },
			"wait": func(t *rapid.T) { pass(time.Duration(rapid.IntRange(1, 300).Draw(t, "ms")) * time.Millisecond) },
		})
		for range ends {
			pass(time.Second)
		}
		for i := range turns {
			turns[i].Drop()
		}
		for i, n := range ends {
			if n != 1 {
				t.Fatalf("request %d ended %d times", i, n)
			}
		}
		if table.Open() != 0 || table.Parked() != 0 || len(table.resting)+table.fresh.Len()+table.young.Len()+table.old.Len() != 0 {
			t.Fatalf("%d searches and %d requests are left", table.Open(), table.Parked())
		}
	})
}
