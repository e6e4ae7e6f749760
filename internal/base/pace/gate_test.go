package pace

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// Package admit tests the gate under load.

// crowd has each of some tenants send so many requests that never end, and counts those that are admitted and refused.
func crowd(g *Gate, prefix string, tenants, each int) (admitted, refused *atomic.Int64) {
	admitted, refused = new(atomic.Int64), new(atomic.Int64)
	for i := range tenants * each {
		g.Queue(Work{Rank: Open, Tenant: fmt.Sprint(prefix, i%tenants), Patience: MaxWait}, func(_ Turn, in bool) {
			if in {
				admitted.Add(1)
			} else {
				refused.Add(1)
			}
		})
	}
	return admitted, refused
}

func narrowGate(span time.Duration) *Gate {
	return NewGate(Config{Limits: Fixed(1), Length: 4, Span: span, Standing: time.Second, Tallies: NewTallies(1 << 16), LightLimit: 16})
}

func TestLightTenantsPassAGateThatHeavyOnesHaveClosed(t *testing.T) {
	for _, span := range []time.Duration{time.Second / 2, time.Second} { // work counts for a second at most, and then at least
		synctest.Test(t, func(t *testing.T) {
			g := narrowGate(span)
			heavy, _ := crowd(g, "heavy", 2, 1000)
			light, _ := crowd(g, "light", 40, 1)
			time.Sleep(2 * MaxWait)
			if light.Load() != 40 || heavy.Load() > 8 {
				t.Errorf("%d of the 40 light tenants' requests went in, and %d of the heavy ones'", light.Load(), heavy.Load())
			}
		})
	}
}

func TestLightTenantsThatAreTheOverloadGetNoFavours(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := narrowGate(time.Second)
		admitted, refused := crowd(g, "light", 2000, 1)
		if admitted.Load() != 1 || refused.Load() < 2000-1-fewLight {
			t.Errorf("%d went in at once, and %d were refused", admitted.Load(), refused.Load())
		}
		time.Sleep(2 * MaxWait)
	})
}

func TestHigherRanksGoFirstAndEachKeepsAShare(t *testing.T) {
	t.Parallel()
	const each = 100
	g := NewGate(Config{Limits: Fixed(1)})
	current, _ := g.TryEnter()
	var order []Rank
	for rank := range ranks {
		for range each {
			g.Queue(Work{Rank: rank}, func(turn Turn, _ bool) { current, order = turn, append(order, rank) })
		}
	}
	for g.Waiting() > 0 {
		turn := current
		turn.Leave()
	}
	var had [ranks]int
	for _, rank := range order[:each] {
		had[rank]++
	}
	if order[0] != Open || had[Open] < each*6/10 || slices.Min(had[:]) < each/10 {
		t.Errorf("of the first %d turns, the ranks had %v: %v", each, had, order[:each])
	}
}

func TestAFullQueueRefusesTheLowestRank(t *testing.T) {
	t.Parallel()
	g := NewGate(Config{Limits: Fixed(1), Length: 2})
	g.TryEnter()
	var refused []Rank
	for _, rank := range []Rank{Open, Wake, Background, Failover, Wake} {
		g.Queue(Work{Rank: rank}, func(Turn, bool) { refused = append(refused, rank) })
	}
	if !slices.Equal(refused, []Rank{Background, Wake, Wake}) {
		t.Errorf("it refused %v", refused)
	}
}

func TestARankGivesWayOnlyToHigherOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s Strain
		for strained := range ranks {
			s.Raise(strained)
			for rank := range ranks {
				if felt := s.Outcome(rank) == Felt; felt != (rank < strained) {
					t.Errorf("while rank %d is strained, felt is %v for rank %d", strained, felt, rank)
				}
			}
			time.Sleep(strainLasts)
		}
	})
}

// A lost signal would leave a goroutine waiting for ever, since this gate has no timer.
func TestAGateKeepsItsLimitAndForgetsNobody(t *testing.T) {
	t.Parallel()
	const limit = 2
	g := NewGate(Config{Limits: Fixed(limit)})
	var inside atomic.Int32
	for range 2000 {
		var all sync.WaitGroup
		for range 2 * limit {
			all.Go(func() {
				turn, _ := g.Enter(t.Context())
				if n := inside.Add(1); n > limit {
					t.Errorf("%d are inside", n)
				}
				runtime.Gosched()
				inside.Add(-1)
				turn.Leave()
			})
		}
		all.Wait()
	}
}

func TestAnOpenGateTakesNoLockAndAllocatesNothing(t *testing.T) {
	g := NewGate(Config{Limits: Fixed(32), Span: time.Millisecond})
	g.mu.Lock()
	defer g.mu.Unlock()
	if allocated := testing.AllocsPerRun(100, func() {
		turn, entered := g.TryEnter()
		if turn.End(Unfelt); !entered {
			t.Fatal("it is closed")
		}
	}); allocated > 0 {
		t.Errorf("%v allocations", allocated)
	}
}

func BenchmarkOpenGate(b *testing.B) {
	g := NewGate(Config{Limits: Fixed(32), Span: time.Millisecond})
	for b.Loop() {
		turn, _ := g.TryEnter()
		turn.End(Unfelt)
	}
}

// A flood's first requests came when their tenants had had nothing, and its refusals must not give back more than is left of their charge.
func TestAFloodDoesNotPassForLightTenants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := NewGate(Config{Limits: Fixed(1), Tallies: NewTallies(1 << 16)})
		turn, _ := g.TryEnter()
		crowd(g, "heavy", 300, 100)
		light, _ := crowd(g, "light", 1, 1)
		if turn.Leave(); light.Load() != 1 {
			t.Error("the light tenant waits behind the first of the flood")
		}
		time.Sleep(halfLife)
		g.Resize(1, 0, 4)
		_, refused := crowd(g, "later", 10, 1)
		if _, heavy := crowd(g, "heavy", 300, 1); refused.Load() > 0 || heavy.Load() < 300 {
			t.Errorf("of the next requests, %d light tenants' were refused, and %d of the flood's", refused.Load(), heavy.Load())
		}
		time.Sleep(2 * MaxWait)
	})
}

func TestUrgentWorkLeavesOverdueWorkItsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := NewGate(Config{Limits: Limits{Floor: 1, Usual: 1, Ceiling: 4}, Overdue: time.Second})
		var done [ranks]atomic.Int64
		for _, w := range []Work{{Rank: Open, Urgent: true}, {}} {
			for range 2000 {
				g.Queue(w, func(turn Turn, _ bool) {
					time.AfterFunc(10*time.Millisecond, func() { done[w.Rank].Add(1); turn.End(Felt) })
				})
			}
		}
		time.Sleep(3 * time.Second)
		if urgent, overdue := done[Open].Load(), done[Background].Load(); overdue < 90 || overdue > 110 {
			t.Errorf("%d urgent steps are done, and %d overdue ones, which should have had an eighth of the last 800 turns", urgent, overdue)
		}
		time.Sleep(time.Minute)
	})
}

// Each of a flood's many tenants has only a few requests at one worker, so hundreds of them pass for light.
func TestAStandingQueueRefusesNoLightTenantBeforeItsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := NewGate(Config{Limits: Fixed(1), Standing: time.Second, Tallies: NewTallies(1 << 16)})
		g.TryEnter()
		g.Queue(Work{Rank: Open, Patience: time.Hour, Blocking: true}, func(Turn, bool) {})
		time.Sleep(MaxWait - time.Second)
		_, heavy := crowd(g, "heavy", 1, 100)
		_, light := crowd(g, "light", 2*fewLight, 4)
		if time.Sleep(MaxWait / 2); heavy.Load() != 100 || light.Load() > 0 {
			t.Errorf("%d requests of the heavy tenant were refused, and %d of the light ones", heavy.Load(), light.Load())
		}
	})
}

func TestALightTenantThatHasWaitedIsNotPassedForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := NewGate(Config{Limits: Fixed(1), Tallies: NewTallies(1 << 16)})
		turn, _ := g.TryEnter()
		var order []string
		queue := func(tenant string, requests int) {
			for range requests {
				g.Queue(Work{Rank: Open, Tenant: tenant, Patience: time.Hour}, func(next Turn, _ bool) { turn, order = next, append(order, tenant) })
			}
		}
		queue("early", 4)
		time.Sleep(2 * halfLife)
		time.Sleep(sweepGap)
		synctest.Wait()
		queue("late", 2)
		for g.Waiting() > 0 {
			last := turn
			last.Leave()
		}
		if order[len(order)-1] != "late" {
			t.Errorf("the order was %v", order)
		}
	})
}
