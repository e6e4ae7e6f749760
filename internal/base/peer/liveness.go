package peer

import (
	"errors"
	"sync/atomic"
	"time"

	"paddock/internal/base/pulse"
)

// Time is counted in ticks of one ticker, which skips those it misses. So a process that was itself
// stalled or paused blames no peer for it.
const (
	tick = 200 * time.Millisecond

	aliveTicks  = 2   // until an end that owes a sign of life gives one
	silentTicks = 8   // until an end that awaits one fails its calls
	deadTicks   = 150 // until it closes the connection
	idleTicks   = 900 // until an unused connection is retired
	retireTicks = 25  // from then until it is closed
)

var (
	errSilent = errors.New("it fell silent")
	errDeaf   = errors.New("it hears nothing from here")
)

// liveness finds a paused or cut-off peer, without pings. An end that has read a message, or has a
// call under way, owes the other a frame, and sends an empty one if it has nothing else to say. So an
// end that has sent a message, or has a call under way, may take silence for failure. It also says so,
// since it may be the only one to notice. Quick calls and idle connections cost no extra packet.
//
// Silence fails calls, but keeps the connection: a peer that is only paused or overloaded will use it
// again, and new handshakes would be its undoing. One that is cut off is for the kernel to find.
type liveness struct {
	heard    atomic.Bool // bytes came since the last tick
	awaiting atomic.Bool // a message went since bytes last came
	owing    atomic.Bool // a message came since the last write
	used     atomic.Bool // real traffic came since the last tick
	mute     atomic.Bool // the peer has been silent for silentTicks
	retired  atomic.Bool

	complained atomic.Bool // since the last tick, the peer has said that it hears nothing
	unheard    atomic.Bool // it keeps saying so

	// Counted in ticks, under the connection's mutex.
	owed, silent, idle int
	complaint          int // left until the peer's last complaint no longer counts
}

// read notes that n bytes came, and says whether they ended a silence.
func (l *liveness) read(n int) bool {
	l.heard.Store(true)
	l.awaiting.Store(false)
	if n >= minReadBuffer {
		l.owing.Store(true) // the peer may be waiting behind its own large transfer
	}
	return l.mute.Load() && l.mute.Swap(false)
}

func (l *liveness) use() {
	if !l.used.Load() {
		l.used.Store(true)
	}
}

func (l *liveness) wrote() {
	l.owing.Store(false)
	l.owed = 0
}

// A step is what a tick asks of its connection.
type step int

const (
	carryOn step = iota
	sayAlive
	giveUp
	complain
	failDeaf
	trustAgain
	retire
	hangUp
)

// tick advances time. busy says whether a call is under way, in either direction.
func (l *liveness) tick(busy bool) step {
	count := func(n *int, on bool) int {
		if on {
			*n++
		} else {
			*n = 0
		}
		return *n
	}
	awaiting := busy || l.awaiting.Load()
	silent := count(&l.silent, !l.heard.Swap(false) && awaiting)
	owed := count(&l.owed, busy || l.owing.Load())
	idle := count(&l.idle, !l.used.Swap(false) && !awaiting)
	deaf := l.deaf()
	switch {
	case silent >= deadTicks:
		return hangUp
	case silent == silentTicks:
		l.mute.Store(true)
		return giveUp
	case silent > 0 && silent%silentTicks == 0:
		return complain
	case deaf:
		l.unheard.Store(true)
		return failDeaf
	case l.complaint == 0 && l.unheard.Swap(false):
		return trustAgain
	case owed >= aliveTicks:
		return sayAlive
	case idle >= retireTicks && l.retired.Load():
		return hangUp
	case idle >= idleTicks:
		l.idle = 0
		return retire
	default:
		return carryOn
	}
}

// deaf says whether the peer has just complained again, at about the usual interval. Complaints that
// come all at once are old news, from a pause or a cut that is over.
func (l *liveness) deaf() bool {
	left := max(l.complaint-1, 0)
	l.complaint = left
	if !l.complained.Swap(false) {
		return false
	}
	l.complaint = 2 * silentTicks
	return left > 0 && left < 2*silentTicks-silentTicks/2
}

func (t *Transport) watch() {
	for range pulse.Every(t.ctx, tick) {
		for _, c := range t.connections() {
			c.tick()
		}
		t.health.Review(t.Now())
	}
}

func (c *conn) tick() {
	c.mu.Lock()
	c.flush()
	next := c.live.tick(c.busy())
	switch next {
	case sayAlive:
		c.enqueue(header{typ: frameAlive})
	case giveUp:
		c.failCalls(errSilent)
		c.wakeWaiters()
		fallthrough
	case complain:
		c.enqueue(header{typ: frameUnheard}) // it is owed an answer, which ends the silence
		c.live.awaiting.Store(true)
	case failDeaf:
		c.failCalls(errDeaf)
	case retire:
		c.retire()
		c.enqueue(header{typ: frameRetire})
	}
	c.mu.Unlock()

	switch next {
	case giveUp:
		c.link.t.metrics.silences.Inc()
		c.link.judge(c)
	case failDeaf, trustAgain:
		c.link.judge(c)
	case hangUp:
		c.close(errSilent)
	}
}

// heardAgain ends the peer's complaints early, on proof that it has just heard this end.
func (c *conn) heardAgain() {
	c.mu.Lock()
	c.live.complaint = 0
	c.live.unheard.Store(false)
	c.mu.Unlock()
	c.link.judge(c)
}

// busy says whether a call is under way for both ends. A handler may outlive a call that the peer
// has given up, and the peer then owes nothing more. The caller holds mu.
func (c *conn) busy() bool {
	for _, r := range c.requests {
		if r.ctx.Err() == nil {
			return true
		}
	}
	return len(c.calls) > 0
}

// retire lets what is under way finish, so that closing an idle connection never breaks a call.
func (c *conn) retire() {
	c.link.release(c)
	c.live.retired.Store(true)
}
