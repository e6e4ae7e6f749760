package sqlite

import (
	"errors"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"paddock/internal/worker/engine/sqlite/core"
)

// A killSwitch ends a call that SQLite can't interrupt, such as instr() on two huge strings, or compiling a
// huge CASE, which may take days. Pulling it takes away the sandbox's memory, so the call's next access panics. That is
// safe only while the goroutine is inside SQLite, where it holds no lock of anyone else's.
type killSwitch struct {
	state atomic.Int64 // counts steps into and out of SQLite, so odd is inside; negative while it is held or pulled

	pulling sync.Mutex
	memory  []byte       // all that the sandbox may grow into
	stuck   func() error // says why to pull it
	why     error        // it was pulled
	used    bool         // it has ever been pulled
	seen    int64        // the state that the watchdog last saw
}

const pulled = -1 << 62

var errPulled = errors.New("the statement was ended in a call that can't be interrupted")

// step asks the Watcher, and then runs s up to its next row, with the kill switch armed.
func (c *Conn) step(s *core.Stmt) (more bool, err error) {
	if err := c.tick(); err != nil {
		return false, err
	}
	c.killSwitch.state.Add(1)
	more, err = s.Step()
	c.killSwitch.cross()
	return more, err
}

// Wait lets a callback of the running statement block. An error fails the statement, and breaks the connection.
func (c *Conn) Wait(wait func() error) error {
	if c.cause != nil { // SQLite has yet to notice
		return c.cause
	}
	defer c.killSwitch.tighten(c.killSwitch.slacken())
	return c.abort(wait())
}

// killable makes any other call that may take long.
func (c *Conn) killable(call func() error) error {
	c.killSwitch.state.Add(1)
	err := call()
	c.killSwitch.cross()
	return err
}

// prepareKillable is [core.Conn.Prepare], with the kill switch armed.
func (c *Conn) prepareKillable(sql []byte) (s *core.Stmt, rest int, err error) {
	return c.prepareBy(c.db.Prepare, sql)
}

func (c *Conn) prepareBy(prepare func([]byte) (*core.Stmt, int, error), sql []byte) (s *core.Stmt, rest int, err error) {
	err = c.killable(func() error {
		s, rest, err = prepare(sql)
		return err
	})
	return s, rest, err
}

// cross steps into or out of SQLite.
func (l *killSwitch) cross() {
	if l.state.Add(1) >= 0 {
		return
	}
	l.pulling.Lock() // the watchdog is making up its mind
	defer l.pulling.Unlock()
	if l.why != nil {
		panic(errPulled)
	}
}

// slacken steps out of SQLite for a callback, if it is inside. The caller passes the result to tighten.
func (l *killSwitch) slacken() (wasInside bool) {
	if state := l.state.Load(); state >= 0 && state&1 == 0 {
		return false
	}
	l.cross()
	return true
}

func (l *killSwitch) tighten(wasInside bool) {
	if wasInside {
		l.cross()
	}
}

// unhook is called after a panic, and says why the kill switch was pulled, if it was. The sandbox then has its
// memory back, and the kill switch can't be pulled again.
func (l *killSwitch) unhook() (why error) {
	l.pulling.Lock()
	defer l.pulling.Unlock()
	if l.state.Swap(0) >= 0 {
		return nil
	}
	_ = unix.Mprotect(l.memory, unix.PROT_READ|unix.PROT_WRITE) // the connection is about to be closed in any case
	why, l.why = l.why, nil
	return why
}

// watch holds a connection that has stayed inside SQLite since the last call, and pulls the kill switch if there is a reason.
func (l *killSwitch) watch() {
	l.pulling.Lock()
	defer l.pulling.Unlock()
	state, seen := l.state.Load(), l.seen
	l.seen = state
	if state != seen || state < 0 || state&1 == 0 || !l.state.CompareAndSwap(state, pulled) {
		return
	}
	if l.why = l.stuck(); l.why == nil {
		l.state.Add(state - pulled) // with any step that it has taken meanwhile
		return
	}
	l.used = true
	_ = unix.Mprotect(l.memory, unix.PROT_NONE) // at worst, the call runs to its end
}

func (l *killSwitch) wasPulled() bool {
	l.pulling.Lock()
	defer l.pulling.Unlock()
	return l.used
}

// attachKillSwitch finds the sandbox's memory, which never moves.
func (c *Conn) attachKillSwitch() {
	c.killSwitch.memory = c.db.AddressSpace()
	c.killSwitch.stuck = func() error {
		if c.on.Watcher == nil {
			return nil
		}
		return c.on.Watcher.Stuck()
	}
	c.pool.killSwitches.Store(&c.killSwitch, nil)
}

// Open counts the connections, idle or not. It takes time in proportion.
func (p *Pool) Open() (count int64) {
	for range p.killSwitches.Range {
		count++
	}
	return count
}

// Watch tells the Watchers of the statements that have been in one call since the last Watch. Call it
// about once a second.
func (p *Pool) Watch() {
	for l := range p.killSwitches.Range {
		l.(*killSwitch).watch()
	}
}
