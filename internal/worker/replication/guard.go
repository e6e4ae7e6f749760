package replication

import (
	"sync"
	"sync/atomic"
)

// A guard is the mutex around the protocol's node. Work whose caller needs no result can be left
// for whoever holds it. Without that, a failover queues a thousand goroutines on the mutex, each
// of which must be scheduled before the next, and every commit of every tenant waits behind them.
type guard struct {
	mu     sync.Mutex
	closed atomic.Bool

	inbox sync.Mutex
	left  []func()
	spare []func() // guarded by mu
}

// do runs fn, unless the guard is closed.
func (g *guard) do(fn func()) (ran bool) {
	g.mu.Lock()
	defer g.unlock()
	if ran = !g.closed.Load(); ran {
		fn()
	}
	return ran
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

// unlock runs what was left, and releases the mutex.
func (g *guard) unlock() {
	for share := 1; ; share++ {
		g.drain()
		g.mu.Unlock()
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
	g.left = g.spare
	g.inbox.Unlock()
	for _, fn := range batch {
		if !g.closed.Load() {
			fn()
		}
	}
	clear(batch)
	g.spare = batch[:0]
}

func (g *guard) waiting() bool {
	g.inbox.Lock()
	defer g.inbox.Unlock()
	return len(g.left) > 0
}
