// Package gate lets requests in as fast as they are served, and shares that rate between tenants. A worker
// has a gate at each end of a forward, and a client has one for each worker.
//
// The decisions are in window and queue, which have no lock or clock. journal/overload.md has the reasons.
package gate

import (
	"hash/maphash"
	"sync"
	"time"
)

// A Size is what may change about a Gate.
type Size struct {
	Limit  int           // of the requests under way
	Length int           // how many may wait
	Span   time.Duration // the least time for which a request counts as under way
}

// Config is what a Gate needs.
type Config struct {
	Size
	// Standing is the longest wait in a queue that hasn't been empty for [MaxWait].
	Standing time.Duration
	// Tallies is how many counters the tenants are hashed to.
	Tallies int
	// LightLimit is the least limit for light tenants, while heavy ones ask for too much.
	LightLimit int
}

// A Gate keeps a number of requests under way, by its [window]. The rest wait in its [queue].
// It is safe for concurrent use.
type Gate struct {
	born       time.Time
	seed       maphash.Seed
	lightLimit int

	mu      sync.Mutex
	window  window
	queue   queue
	ticking bool // a timer will call settle
}

// longestNap is how late a waiting request may hear its verdict, if no other comes or goes.
const longestNap = 100 * time.Millisecond

// A Ticket stands for a request that is under way.
type Ticket struct{ entered time.Duration }

// New returns a gate with nothing under way.
func New(c Config) *Gate {
	return &Gate{
		born: time.Now(), seed: maphash.MakeSeed(), lightLimit: c.LightLimit, window: window{limit: c.Limit, span: c.Span, age: minAge},
		queue: queue{length: c.Length, standing: c.Standing, tallies: tallies{size: c.Tallies}},
	}
}

// Resize takes effect when a request next enters or leaves.
func (g *Gate) Resize(s Size) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.window.limit, g.window.span, g.queue.length = s.Limit, s.Span, s.Length
}

// Busiest returns the most requests that have been under way since it was last called.
func (g *Gate) Busiest() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	most := g.window.busiest
	g.window.busiest = g.window.count
	return most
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

// Enter calls verdict once, now or within the request's patience and [MaxWait]. It must not block.
func (g *Gate) Enter(r Request, verdict func(t Ticket, admitted bool)) {
	hash := maphash.String(g.seed, r.Tenant)
	now := g.lock()
	g.queue.push(hash, r, now, verdict)
	g.settle(now)
}

// Leave ends an admitted request. served says that it got an answer, and not a refusal.
// It returns how long the request was under way.
func (g *Gate) Leave(t Ticket, served bool) time.Duration {
	now := g.lock()
	g.window.leave(t.entered, now, served)
	if g.queue.waiting == 0 {
		g.mu.Unlock()
	} else {
		g.settle(now)
	}
	return now - t.entered
}

// settle gives the verdicts that are due, after it has unlocked the gate.
func (g *Gate) settle(now time.Duration) {
	var room [4]waiter
	due := room[:0]
	for g.queue.waiting > 0 && (g.window.open() || g.window.count < g.lightLimit && g.queue.lightIsNext(now)) {
		g.window.enter()
		due = append(due, g.queue.takeOldest(g.queue.next()))
	}
	admitted := len(due)
	due = g.queue.trim(due, now)
	if g.queue.waiting > 0 && !g.ticking {
		g.ticking = true
		time.AfterFunc(min(max(g.window.span/8, tick), longestNap), g.tick)
	}
	g.mu.Unlock()
	for i, w := range due {
		w.verdict(Ticket{now}, i < admitted)
	}
}

func (g *Gate) tick() {
	now := g.lock()
	g.ticking = false
	g.settle(now)
}
