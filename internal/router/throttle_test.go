package router

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A bottleneck is a network that carries one attempt at a time, in front of which all others queue.
type bottleneck struct {
	throttle
	line              chan struct{}
	each              time.Duration
	answered, refused atomic.Int64
	longest           atomic.Int64 // of the attempts, since it was last reset
}

// offer makes attempts for so long, at an even rate, to workers in so many failure domains.
func (b *bottleneck) offer(perSecond int, length time.Duration, domains int) {
	var all sync.WaitGroup
	for i := range perSecond * int(length/time.Second) {
		all.Go(func() { b.attempt(fmt.Sprint(i % domains)) })
		time.Sleep(time.Second / time.Duration(perSecond))
	}
	all.Wait()
}

func (b *bottleneck) attempt(domain string) {
	if b.engaged.Load() {
		leave := b.enter(context.Background())
		if leave == nil {
			b.refused.Add(1)
			return
		}
		defer leave()
	}
	start := time.Now()
	slow := time.AfterFunc(watchEvery+probeWait, func() { b.noteSlow(domain) })
	b.line <- struct{}{}
	time.Sleep(b.each)
	<-b.line
	if slow.Stop() {
		b.notePrompt()
	}
	b.answered.Add(1)
	b.longest.Store(max(b.longest.Load(), int64(time.Since(start))))
}

func newBottleneck(perSecond int) *bottleneck {
	return &bottleneck{throttle: throttle{troubled: map[string]time.Time{}}, line: make(chan struct{}, 1), each: time.Second / time.Duration(perSecond)}
}

func TestThrottleKeepsACongestedNetworkBusyAndItsQueueShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBottleneck(200)
		b.offer(400, 5*time.Second, 10)
		b.answered.Store(0)
		b.longest.Store(0)
		b.offer(400, 20*time.Second, 10)
		if answered, longest := b.answered.Load(), time.Duration(b.longest.Load()); answered < 200*19 || longest > time.Second {
			t.Errorf("at twice the capacity, %d were answered in 20 s, and one spent %v in the network", answered, longest)
		}

		b.refused.Store(0)
		b.offer(100, 2*openAfter, 10)
		if b.refused.Load() > 0 || b.engaged.Load() || b.active != 0 {
			t.Errorf("at half of it, %d were refused; engaged: %v, with %d turns under way", b.refused.Load(), b.engaged.Load(), b.active)
		}
	})
}

func TestThrottleIgnoresTroubleInFewDomainsOrFewAttempts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBottleneck(200)
		b.offer(400, 5*time.Second, congestedDomains-1)
		for i := range 100 {
			b.notePrompt()
			b.notePrompt()
			b.noteSlow(fmt.Sprint(i))
			time.Sleep(spell / 10)
		}
		if b.engaged.Load() {
			t.Error("it engaged")
		}
	})
}
