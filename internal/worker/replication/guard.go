package replication

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// A guard is the mutex around the protocol's node. Work whose caller needs no result can be left
// for whoever holds it. Without that, a failover queues a thousand goroutines on the mutex, each
// of which must be scheduled before the next, and every commit of every tenant waits behind them.
type guard struct {
	mu     sync.Mutex
	closed atomic.Bool
	queued atomic.Int32 // callers that wait for mu

	inbox sync.Mutex
	left  []func()

	// Guarded by mu.
	emptied     []func() // the last batch, for its memory
	first, last *followUp
}

// A followUp is work that was found under the mutex, and is done once that is released.
type followUp struct {
	run  func()
	next *followUp
}

// afterwards has the follow-up run by the mutex's holder, which the caller is.
func (g *guard) afterwards(e *followUp) {
	if g.first == nil {
		g.first = e
	} else {
		g.last.next = e
	}
	g.last = e
}

// do runs fn, unless the guard is closed.
func (g *guard) do(fn func()) (ran bool) {
	if !g.mu.TryLock() {
		g.queued.Add(1)
		g.mu.Lock()
		g.queued.Add(-1)
	}
	defer g.unlock()
	ran = !g.closed.Load()
	if ran {
		fn()
	}
	return ran
}

// doInSteps runs step until that is done, the time is up or the guard closes. Other callers go first in between.
func (g *guard) doInSteps(longest time.Duration, step func() (more bool)) {
	began, more := time.Now(), true
	for more && time.Since(began) < longest && g.do(func() { more = step() }) {
		if g.queued.Load() > 0 {
			runtime.Gosched() // or this would have the mutex again before they have woken
		}
	}
}

// post has fn run soon, in order with other posts, unless the guard closes first.
func (g *guard) post(fn func()) (posted bool) {
	g.inbox.Lock()
	g.left = append(g.left, fn)
	g.inbox.Unlock()
	if g.mu.TryLock() {
		g.unlock()
	}
	return !g.closed.Load()
}

// maxShares is how many batches of others' work a caller runs before it passes the rest on.
const maxShares = 4

// unlock runs what was left, releases the mutex, and runs the follow-ups.
func (g *guard) unlock() {
	for share := 1; ; share++ {
		g.drain()
		followUps := g.first
		g.first, g.last = nil, nil
		g.mu.Unlock()
		for followUps != nil {
			e := followUps
			followUps, e.next = e.next, nil
			e.run()
		}
		if !g.waiting() {
			return
		}
		if share == maxShares {
			go g.do(func() {})
			return
		}
		if !g.mu.TryLock() {
			return // its holder will find the work
		}
	}
}

func (g *guard) drain() {
	g.inbox.Lock()
	batch := g.left
	g.left = g.emptied
	g.inbox.Unlock()
	for _, fn := range batch {
		if !g.closed.Load() {
			fn()
		}
	}
	clear(batch)
	g.emptied = batch[:0]
}

func (g *guard) waiting() bool {
	g.inbox.Lock()
	defer g.inbox.Unlock()
	return len(g.left) > 0
}
