package pace

import (
	"context"
	"math"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const step = 10 * time.Millisecond

// keepBusy offers a gate more steps than it can take, and returns how many ran at once, on average and at most.
func keepBusy(l *Gate, span time.Duration, outcome Outcome) (mean float64, widest int) {
	ctx, cancel := context.WithTimeout(context.Background(), span)
	defer cancel()
	var mu sync.Mutex
	running, count := 0, 0
	note := func(change int) {
		mu.Lock()
		defer mu.Unlock()
		running, count = running+change, count+max(change, 0)
		widest = max(widest, running)
	}
	var workers sync.WaitGroup
	for range 2*places(l.window.Ceiling) + 1 {
		workers.Go(func() {
			for ctx.Err() == nil {
				turn, err := l.Enter(ctx)
				if err != nil {
					return
				}
				note(1)
				time.Sleep(step)
				note(-1)
				turn.End(outcome)
			}
		})
	}
	workers.Wait()
	return float64(count) * float64(step) / float64(span), widest
}

func TestAGateRunsAtItsCeilingUntilItIsFeltAndThenAtItsFloor(t *testing.T) {
	for _, limits := range []Limits{{1.0 / 16, 0.5, 0.5}, {0.5, 1, 1.5}, {1.0 / 8, 2, 16}, {3, 4, 8}} {
		for _, harm := range []Outcome{Felt, Failed} {
			synctest.Test(t, func(t *testing.T) {
				l := NewGate(Config{Limits: limits})
				for _, phase := range []struct {
					outcome Outcome
					want    float64
				}{{Unfelt, limits.Ceiling}, {harm, limits.Floor}, {Unfelt, limits.Ceiling}} {
					keepBusy(l, time.Second, phase.outcome)
					mean, widest := keepBusy(l, 300*step*time.Duration(places(1/phase.want)), phase.outcome)
					if math.Abs(mean/phase.want-1) > 0.1 || widest > places(limits.Ceiling) {
						t.Errorf("%v, outcome %d: %.3f ran at once, and at most %d; want %v", limits, phase.outcome, mean, widest, phase.want)
					}
				}
				if l.count.load().total() != 0 || l.Waiting() != 0 {
					t.Errorf("%d turns and %d places are left over", l.count.load().total(), l.Waiting())
				}
			})
		}
	}
}

func TestStepsThatAreUrgentOrOverduePassANarrowWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, start := NewGate(Config{Limits: Limits{Floor: 1, Usual: 1, Ceiling: 3}, Overdue: time.Second}), time.Now()
		began := make(chan string, 4)
		for i, name := range []string{"first", "overdue", "over the ceiling", "urgent"} {
			l.Queue([]Work{{}, {Rank: Open, Urgent: true}}[i/3], func(turn Turn, _ bool) {
				began <- name + " " + time.Since(start).String()
				time.AfterFunc(time.Minute, turn.Leave)
			})
			synctest.Wait()
		}
		got := []string{<-began, <-began, <-began, <-began}
		if want := []string{"first 0s", "urgent 0s", "overdue 1s", "over the ceiling 1m0s"}; !slices.Equal(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
		time.Sleep(time.Hour)
	})
}

func TestStrainIsAWaitAboveTheUsualWhateverThatIs(t *testing.T) {
	for _, usual := range []time.Duration{time.Millisecond, 15 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			var s Strain
			expect := func(wait, span time.Duration, want Outcome) {
				t.Helper()
				for range span / step {
					time.Sleep(step)
					s.Note(wait)
				}
				if got := s.Outcome(Background); got != want {
					t.Errorf("after %v of waits of %v, where %v is usual, the outcome is %d", span, wait, usual, got)
				}
			}
			expect(usual, time.Second, Unfelt)
			expect(usual+8*time.Millisecond, step, Unfelt)
			expect(2*usual+5*time.Millisecond, 200*time.Millisecond, Felt)
			expect(2*usual+5*time.Millisecond, 10*time.Second, Felt)
			expect(usual, time.Second, Unfelt)
			s.Raise(Open)
			expect(usual, step, Felt)
		})
	}
}

func TestStepsThatOutlastTheSpanStillKeepToAShareBelowOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := NewGate(Config{Limits: Limits{Floor: 0.125, Usual: 0.125, Ceiling: 2}, Span: step / 2})
		if mean, _ := keepBusy(g, 1000*step, Felt); mean > 0.15 {
			t.Errorf("%.2f steps ran at once", mean)
		}
	})
}
