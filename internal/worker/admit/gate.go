package admit

import (
	"hash/maphash"
	"sync"
	"time"
)

var errOverShare = refusal("the worker gets more requests than it can serve, and the tenant has had its share")

// A Gate lets requests in as fast as they are served, by its [window]. The rest wait in its [queue].
// It is safe for concurrent use.
type Gate struct {
	born time.Time
	seed maphash.Seed

	mu      sync.Mutex
	window  window
	queue   queue
	ticking bool // a timer will call settle
}

// lengthFactor is how many requests may wait for each that is under way.
const lengthFactor = 32

// A Ticket stands for a request that is under way.
type Ticket struct{ entered time.Duration }

// NewGate returns a gate that keeps so many requests under way.
func NewGate(limit int) *Gate {
	return &Gate{born: time.Now(), seed: maphash.MakeSeed(), window: newWindow(limit), queue: queue{length: lengthFactor * limit}}
}

// Waiting returns the number of requests that wait.
func (g *Gate) Waiting() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.queue.waiting
}

// lock returns the time, which never goes back from one holder to the next.
func (g *Gate) lock() time.Duration {
	now := time.Since(g.born)
	g.mu.Lock()
	g.window.advance(now)
	return max(now, time.Duration(g.window.now)*tick)
}

// TryEnter admits a request, if that needs no wait.
func (g *Gate) TryEnter() (Ticket, bool) {
	now := g.lock()
	defer g.mu.Unlock()
	if g.queue.waiting > 0 || !g.window.open() {
		return Ticket{}, false
	}
	g.window.enter()
	return Ticket{now}, true
}

// Bypass admits a request that will wait for a failover or an opening, and so would only keep others
// from its place. It needs no Leave. A tenant gets only a few such passes.
func (g *Gate) Bypass(tenant string) bool {
	hash := maphash.String(g.seed, tenant)
	now := g.lock()
	defer g.mu.Unlock()
	return g.queue.bypass(hash, now)
}

// Enter calls verdict once, now or within five seconds. It must not block. underWay says that the
// request belongs to an open transaction.
func (g *Gate) Enter(tenant string, underWay bool, patience time.Duration, verdict func(Ticket, error)) {
	hash := maphash.String(g.seed, tenant)
	now := g.lock()
	g.queue.push(hash, underWay, now, patience, verdict)
	g.settle(now)
}

// Leave ends an admitted request. served says that it got an answer, and not a refusal.
func (g *Gate) Leave(t Ticket, served bool) {
	now := g.lock()
	g.window.leave(t.entered, now, served)
	if g.queue.waiting == 0 {
		g.mu.Unlock()
		return
	}
	g.settle(now)
}

// settle gives the verdicts that are due, after it has unlocked the gate.
func (g *Gate) settle(now time.Duration) {
	var room [4]waiter
	due := room[:0]
	for g.queue.waiting > 0 && g.window.open() {
		g.window.enter()
		due = append(due, g.queue.pop())
	}
	admitted := len(due)
	due = g.queue.trim(due, now)
	if g.queue.waiting > 0 && !g.ticking {
		g.ticking = true
		time.AfterFunc(tick, g.tick)
	}
	g.mu.Unlock()
	for i, w := range due {
		if i < admitted {
			w.verdict(Ticket{now}, nil)
		} else {
			w.verdict(Ticket{}, errOverShare)
		}
	}
}

func (g *Gate) tick() {
	now := g.lock()
	g.ticking = false
	g.settle(now)
}
