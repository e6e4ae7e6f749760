package sqlite

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"paddock/internal/worker/engine/sqlite/core"
)

// A leash ends a call that SQLite can't interrupt, such as instr() on two huge strings, which may
// take days. Pulling it takes away the sandbox's memory, so the call's next access panics. That is
// safe only while the goroutine is inside SQLite, where it holds no lock of anyone else's.
type leash struct {
	state atomic.Int64 // counts steps into and out of SQLite, so odd is inside; negative once pulled
	limit atomic.Int64 // a time.Duration

	pulling sync.Mutex
	memory  []byte // all that the sandbox may grow into

	seen   int64 // the state that the watchdog last saw
	seenAt time.Time
}

const pulled = -1 << 62

var errPulled = errors.New("the statement overran its time in a call that can't be interrupted")

// step asks the Watcher, and then runs s up to its next row, on the leash.
func (c *Conn) step(s *core.Stmt) (more bool, err error) {
	if err := c.tick(); err != nil {
		return false, err
	}
	c.leash.state.Add(1)
	more, err = s.Step()
	c.leash.cross()
	return more, err
}

// cross steps into or out of SQLite.
func (l *leash) cross() {
	if l.state.Add(1) < 0 {
		panic(errPulled)
	}
}

// slacken steps out of SQLite for a callback, if it is inside. The caller passes the result to tighten.
func (l *leash) slacken() (wasInside bool) {
	if state := l.state.Load(); state >= 0 && state&1 == 0 {
		return false
	}
	l.cross()
	return true
}

func (l *leash) tighten(wasInside bool) {
	if wasInside {
		l.cross()
	}
}

// unhook is called after a panic, and says whether the leash was pulled. The sandbox then has its
// memory back, and the leash can't be pulled again.
func (l *leash) unhook() (wasPulled bool) {
	l.pulling.Lock()
	defer l.pulling.Unlock()
	if l.state.Swap(0) >= 0 {
		return false
	}
	_ = unix.Mprotect(l.memory, unix.PROT_READ|unix.PROT_WRITE) // the connection is about to be closed in any case
	return true
}

// watch pulls the leash if the connection has stayed inside SQLite for its whole time limit.
func (l *leash) watch(now time.Time) {
	l.pulling.Lock()
	defer l.pulling.Unlock()
	switch state := l.state.Load(); {
	case state != l.seen:
		l.seen, l.seenAt = state, now
	case state > 0 && state&1 == 1 && now.Sub(l.seenAt) >= time.Duration(l.limit.Load()) && l.state.CompareAndSwap(state, pulled):
		_ = unix.Mprotect(l.memory, unix.PROT_NONE) // at worst, the call runs to its end
	}
}

// attachLeash finds the sandbox's memory, which never moves.
func (c *Conn) attachLeash() {
	c.leash.memory = c.db.AddressSpace()
	c.pool.leashes.Store(&c.leash, nil)
}

// Open counts the connections, idle or not. It takes time in proportion.
func (p *Pool) Open() (count int64) {
	for range p.leashes.Range {
		count++
	}
	return count
}

// Watch ends the statements that have spent their whole time limit in one call. Call it about once
// a second.
func (p *Pool) Watch(now time.Time) {
	for l := range p.leashes.Range {
		l.(*leash).watch(now)
	}
}
