package pace

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/timing"
)

// join puts a goroutine in a line that nobody serves yet, for each deadline.
func join(l *Line, all *sync.WaitGroup, deadlines []time.Duration, turn func(time.Duration)) {
	l.serving = true
	start := time.Now()
	for _, d := range deadlines {
		all.Go(func() {
			l.Wait(context.Background(), start.Add(d))
			turn(d)
		})
	}
	for waiting := 0; waiting < len(deadlines); runtime.Gosched() {
		l.mu.Lock()
		waiting = len(l.waiting)
		l.mu.Unlock()
	}
}

func TestTheEarliestDeadlineGoesFirst(t *testing.T) {
	var l Line
	var all sync.WaitGroup
	went := make(chan time.Duration)
	deadlines := []time.Duration{3 * time.Hour, time.Hour, 4 * time.Hour, 2 * time.Hour}
	join(&l, &all, deadlines, func(d time.Duration) { went <- d })
	for _, want := range slices.Sorted(slices.Values(deadlines)) {
		l.release()
		if got := <-went; got != want {
			t.Errorf("%v went before %v", got, want)
		}
	}
	if l.release() {
		t.Error("the line is still being served")
	}
}

func TestTheLineHurriesAsItAgesAndKeepsNobodyPastTheirTime(t *testing.T) {
	const crowd = 10 * maxTurns
	for left, want := range map[time.Duration]int{time.Hour: 1, timing.Hold - doublesAfter: 2, timing.Hold / 2: maxTurns, lastChance: crowd, -time.Second: crowd} {
		l, went := Line{Gap: func() time.Duration { return time.Hour }, serving: true}, 0
		for range crowd {
			l.waiting = append(l.waiting, spot{time.Now().Add(left - time.Millisecond), func() bool { went++; return true }})
		}
		l.release()
		if went != want {
			t.Errorf("with %v left, %d went on, want %d", left, went, want)
		}
	}
}

func TestAGapSpacesTheTurnsOfThoseWhoStillWait(t *testing.T) {
	const gap, turns = 5 * time.Millisecond, 5
	l := Line{Gap: func() time.Duration { return gap }}
	var all sync.WaitGroup
	join(&l, &all, slices.Repeat([]time.Duration{time.Hour}, turns), func(time.Duration) {})
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	l.Wait(gone, time.Now().Add(time.Minute))
	l.release()
	if len(l.waiting) != turns-1 {
		t.Errorf("%d wait, so one that had gone took a turn", len(l.waiting))
	}
	var gaps atomic.Int32
	l.Gap = func() time.Duration { gaps.Add(1); return gap }
	began := time.Now()
	l.serve()
	all.Wait()
	if took := time.Since(began); gaps.Load() < 2 || took < time.Duration(gaps.Load()-1)*gap {
		t.Errorf("%d gaps took %v", gaps.Load(), took)
	}
}

// As when the line's goroutine gets a core sooner than the rest of the crowd.
func TestACrowdThatComesOneByOneIsSpacedToo(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l, began := Line{Gap: func() time.Duration { return time.Millisecond }}, time.Now()
		starts := make(chan time.Duration, 10)
		for range cap(starts) {
			l.Do(began.Add(time.Minute), func() bool { starts <- time.Since(began); return true })
			synctest.Wait()
		}
		for i := range time.Duration(cap(starts)) {
			if at := <-starts; at != i*time.Millisecond {
				t.Errorf("turn %d came at %v", i, at)
			}
		}
		time.Sleep(time.Second)
	})
}
