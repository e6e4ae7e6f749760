package admit

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/call"
)

// A network carries the commits of several workers in one queue, 500 a second.
type network struct {
	call.Server
	mu      sync.Mutex
	delay   time.Duration // apart from the queue
	freeAt  time.Time
	longest time.Duration // that its queue has been
}

func (n *network) Start(_ context.Context, _ *call.Request, done func(call.Answer, error)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	queued := max(0, time.Until(n.freeAt)) + 2*time.Millisecond
	n.freeAt, n.longest = time.Now().Add(queued), max(n.longest, queued)
	wait := queued + n.delay
	time.AfterFunc(wait, func() { done(call.Answer{StandbyWait: wait}, nil) })
}

// A fleet is four workers on one network.
type fleet struct {
	network
	workers []*Guard
	clients sync.WaitGroup
}

func newFleet(delay time.Duration) *fleet {
	f := &fleet{network: network{delay: delay}}
	for range 4 {
		t := NewThrottle(512, newTestHealth(), idleCores)
		writer := &Guard{Next: &f.network, Gate: t.Writing, Throttle: t}
		f.workers = append(f.workers, &Guard{Next: writer, Throttle: t, Gate: t.Receiving, Patience: 9 * time.Second})
	}
	return f
}

// congested says whether any worker has ever found that commits queue.
func (f *fleet) congested() bool {
	return slices.ContainsFunc(f.workers, func(w *Guard) bool { return w.Throttle.health.(*testHealth).congested.Load() })
}

// offer starts to send so many requests a second in all for five seconds, and returns a way to add up their outcomes.
func (f *fleet) offer(prefix string, rate int) (sum func() *outcomes) {
	var each []*outcomes
	for i, w := range f.workers {
		each = append(each, offer(&f.clients, w, fmt.Sprint(prefix, i), 10, rate/len(f.workers), call.PipelineV2))
	}
	return func() *outcomes {
		all := new(outcomes)
		for _, o := range each {
			all.served, all.refused, all.longest = all.served+o.served, all.refused+o.refused, max(all.longest, o.longest)
		}
		return all
	}
}

// carry offers a rate for some periods of five seconds, and returns the outcomes of each once all have ended.
func (f *fleet) carry(rate, periods int, before func(period int)) (all []*outcomes) {
	var sums []func() *outcomes
	for period := range periods {
		before(period)
		sums = append(sums, f.offer("tenant", rate))
		time.Sleep(5 * time.Second)
	}
	f.clients.Wait()
	time.Sleep(time.Second)
	for _, sum := range sums {
		all = append(all, sum())
	}
	return all
}

func TestAFullNetworkStaysBusyWithAShortQueue(t *testing.T) {
	for _, times := range []int{2, 10} {
		synctest.Test(t, func(t *testing.T) {
			f := newFleet(2 * time.Millisecond)
			f.carry(400, 1, func(int) {})
			start := time.Now()
			var light func() *outcomes
			heavy := f.carry(times*500, 3, func(period int) {
				if period == 1 {
					light = f.offer("light", 20)
				}
			})
			served := heavy[0].served + heavy[1].served + heavy[2].served
			if busy := f.freeAt.Sub(start); busy < 15*time.Second || float64(served) < 0.9*500*busy.Seconds() || f.longest > 900*time.Millisecond {
				t.Errorf("at %d times, %d were served in %v, and the queue grew to %v", times, served, busy, f.longest)
			}
			if o := light(); o.refused > 0 || o.longest > 500*time.Millisecond {
				t.Errorf("at %d times, light tenants: %+v", times, o)
			}
		})
	}
}

func TestADelayThatIsNoQueueRefusesNobody(t *testing.T) {
	for name, from := range map[string]int{"from the start": 0, "all of a sudden": 3} {
		synctest.Test(t, func(t *testing.T) {
			f := newFleet(2 * time.Millisecond)
			periods := f.carry(300, 11, func(period int) {
				f.mu.Lock()
				defer f.mu.Unlock()
				if period == from {
					f.delay = 400 * time.Millisecond
				}
			})
			for i, o := range periods {
				if o.refused > 0 || i == len(periods)-1 && o.longest > 500*time.Millisecond {
					t.Errorf("%s, in period %d: %+v", name, i, o)
				}
			}
			if f.congested() != (from > 0) {
				t.Errorf("%s: congested is %v", name, f.congested())
			}
		})
	}
}

func TestAWorkerThatLostItsTenantsToADelayForwardsAtFullRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGuard(nil)
		for _, wait := range []time.Duration{time.Millisecond, 3 * time.Second} {
			for range 100 {
				time.Sleep(100 * time.Millisecond)
				g.Throttle.note(wait)
			}
		}
		if limit := g.Throttle.law.limit; limit > leastLimit {
			t.Fatalf("the limit fell only to %v", limit)
		}
		time.Sleep(2 * staleAfter)
		var clients sync.WaitGroup
		g.Next = &server{delay: 50 * time.Millisecond}
		o := offer(&clients, g, "tenant", 100, 900, call.PipelineV2)
		clients.Wait()
		if o.refused > 0 || o.longest > 150*time.Millisecond {
			t.Errorf("%+v", o)
		}
		time.Sleep(time.Second)
	})
}
