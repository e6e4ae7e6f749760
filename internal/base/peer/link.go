package peer

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"paddock/internal/base/backoff"
	"paddock/internal/base/timing"
)

const (
	// The connect timeout is short because the kernel spaces its own retries ever further apart,
	// and would be slow to notice that a network has healed.
	connectTimeout = 1500 * time.Millisecond
	// A handshake is given long, since giving up on a peer that is only overloaded adds to its load.
	// Calls wait for it less long, and only briefly if the peer has just failed.
	handshakeTimeout = 30 * time.Second
	dialPatience     = timing.GiveUp + callTicks*tick
	suspectPatience  = tick
)

var redials = backoff.Policy{First: 10 * time.Millisecond, Last: 400 * time.Millisecond}

// A link is one lane to one peer. It picks the connection that new messages and calls use.
type link struct {
	t    *Transport
	node string
	lane lane

	current atomic.Pointer[conn] // open or being dialled
	beatAt  time.Duration        // of the last routine heartbeat on this lane; see [Transport.Beat]

	doubtedUntil atomic.Int64 // of the heartbeats' lane: some connection to the peer has been stuck

	mu       sync.Mutex
	failure  error // of the last dial
	failures int   // in a row
	retryAt  time.Time
}

// Linked says whether a small call to the node would find a connection open.
func (t *Transport) Linked(node string) bool {
	c := t.link(node, mainLane).current.Load()
	return c != nil && c.isOpen()
}

// Dial starts to make that connection, unless there is one. It never blocks.
func (t *Transport) Dial(node string) {
	_, _ = t.link(node, mainLane).connection() // the health table hears of a failure
}

// connection returns the current connection, or starts to dial one. Soon after a failed dial it
// returns that dial's error.
func (l *link) connection() (*conn, error) {
	if c := l.current.Load(); c != nil {
		return c, nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if c := l.current.Load(); c != nil {
		return c, nil
	}
	if time.Now().Before(l.retryAt) {
		return nil, l.failure
	}
	c := newConn(l)
	l.current.Store(c)
	go l.connect(c)
	return c, nil
}

func (l *link) connect(c *conn) {
	patience := dialPatience
	if !l.t.Health().Reachable(l.node) {
		patience = suspectPatience
	}
	slow := time.AfterFunc(patience, func() {
		close(c.late)
		if l.current.Load() == c {
			l.noteUnconnected()
		}
	})
	ch, err := l.dial()
	if errors.Is(err, syscall.ECONNRESET) {
		ch, err = l.dial() // a dying process can still accept; the next try is refused
	}
	slow.Stop()
	if err == nil {
		err = c.open(ch)
	}
	if err == nil {
		l.reached()
		return
	}
	l.failed(c, err)
	c.close(err)
	if errors.Is(err, syscall.ECONNREFUSED) {
		l.t.Health().Refused(l.node)
	}
	if l.lane == mainLane {
		l.adoptRemaining()
	}
}

// adoptRemaining sends on any connection that the peer dialled while this end had its own. While that one works,
// the peer sees no reason to dial again.
func (l *link) adoptRemaining() {
	for _, c := range l.t.connections() {
		if c.link == l && c.isOpen() && !c.activity.retired.Load() && l.current.CompareAndSwap(nil, c) && c.err() != nil {
			l.release(c) // it broke before it became current
		}
	}
}

func (l *link) dial() (channel, error) {
	addr, ok := l.t.resolve(l.node)
	if !ok {
		return channel{}, errors.New("its address is unknown")
	}
	l.t.metrics.dials.Inc()
	raw, err := l.t.dialer.DialContext(l.t.ctx, "tcp", addr)
	if err != nil {
		return channel{}, err
	}
	defer probeWhileQuiet(raw)()
	ch, err := l.t.handshake(l.t.ctx, raw, addr, l.lane)
	if err == nil && ch.remote.name != l.node {
		raw.Close()
		err = fmt.Errorf("%s is the address of %s", addr, ch.remote.name)
	}
	return ch, err
}

func (l *link) reached() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.failure, l.failures, l.retryAt = nil, 0, time.Time{}
}

// noteUnconnected speaks only for the main lane, without which the router must go round the peer.
func (l *link) noteUnconnected() {
	if l.lane == mainLane {
		l.t.Health().DialFailed(l.node)
	}
}

func (l *link) failed(c *conn, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.release(c) {
		return // the peer's own dial has replaced ours
	}
	if l.failure == nil && l.t.ctx.Err() == nil {
		l.t.log.Warn("can't reach a node", "peer", l.node, "error", err)
	}
	l.failure, l.failures = err, l.failures+1
	l.retryAt = time.Now().Add(redials.Pause(l.failures))
	l.noteUnconnected()
}

// adopt sends on a connection that the peer dialled, if the link has none, or a doubted one. When both ends
// dial at once each keeps to its own at first, since changing over would reorder messages: see [twinning].
func (l *link) adopt(c *conn, doubted bool) {
	l.mu.Lock()
	own := l.current.Load()
	if own == nil || doubted {
		l.current.Store(c)
	}
	l.mu.Unlock()
	// A failed dial may have taken c up already.
	if own != nil && own != c && !doubted && l.lane == mainLane && l.t.name > l.node {
		own.setTwin(c)
	}
	l.reached()
	if c.err() != nil {
		l.release(c) // it broke before it became current
	}
}

// release stops new traffic from using c, and says whether it was the current connection.
func (l *link) release(c *conn) bool { return l.current.CompareAndSwap(c, nil) }

// lost hears that an open connection has ended. Dialling again at once finds out whether the peer died.
func (l *link) lost(c *conn) {
	if !l.release(c) || l.t.ctx.Err() != nil {
		return
	}
	if l.lane != bulkLane {
		_, _ = l.connection()
	}
}
