package peer

import (
	"errors"
	"sync/atomic"
	"time"

	"paddock/internal/base/pulse"
	"paddock/internal/base/rawconn"
)

const (
	tick      = 200 * time.Millisecond
	busyReads = 300

	callTicks   = 2   // until a connection on which a call waits, and no echo comes, is probed
	otherTicks  = 10  // the same, if it has only sent messages, or serves the peer's calls
	stuckTicks  = 14  // from then until it is closed, if the peer answers on another
	deadTicks   = 150 // until a connection to a silent peer is closed
	idleTicks   = 900 // until an unused connection is retired
	retireTicks = 25  // from then until it is closed
)

var (
	errSilent = errors.New("it fell silent")
	errStuck  = errors.New("one connection carries nothing, though the peer answers on another")
)

// activity is what a connection needs in order to probe its peer when it waits, and to close when it is idle.
// Quick calls and idle connections cost no extra packet. The health table judges the answers.
//
// Silence fails calls, but keeps the connection: a peer that is only paused or overloaded will use it
// again, and new handshakes would be its undoing. Only one that is stuck while another works is replaced.
type activity struct {
	cancelled atomic.Bool // a call has been given up since the last echo
	messaged  atomic.Bool // a message has gone since the last echo
	retired   atomic.Bool
	busy      atomic.Bool // it had busyReads in the tick before

	// Since the last tick.
	reads        atomic.Int32
	echoed       atomic.Bool
	used         atomic.Bool // real traffic came
	transferring atomic.Bool // a large transfer moved, in either direction
	receiving    atomic.Bool // a part of one came, and nothing has been written since

	// Under the connection's mutex.
	probed                      bool // since the last echo
	waited, stuck, silent, idle int  // in ticks
}

// read notes that n bytes came.
func (a *activity) read(n int) {
	if n >= minReadBuffer {
		a.transferring.Store(true)
		a.receiving.Store(true)
	}
}

func (a *activity) echo() {
	a.echoed.Store(true)
	a.cancelled.Store(false)
	a.messaged.Store(false)
}

func (a *activity) use() {
	if !a.used.Load() {
		a.used.Store(true)
	}
}

func (t *Transport) watch() {
	for range pulse.Every(t.ctx, tick) {
		t.metrics.silences.Add(float64(t.Health().Review(t.Now())))
		for _, c := range t.connections() {
			err := c.tick()
			rawconn.Relax(c.socket.Conn)
			if a := &c.activity; a.stuck > 0 && a.waited >= doubtTicks+t.lagTicks() {
				t.link(c.link.node, heartbeatLane).doubtedUntil.Store(int64(t.Now() + padEvery))
			}
			if c.activity.idle == 1 {
				expectReply(c.socket.raw)
			}
			if errors.Is(err, errStuck) {
				t.log.Warn("replacing a connection", "peer", c.link.node, "error", err)
			}
			if err != nil {
				c.close(err)
			}
		}
	}
}

// tick returns an error if the connection is to be closed.
func (c *conn) tick() error {
	table, node, now := c.link.t.Health(), c.link.node, c.link.t.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.written { // on a busier connection, what is held will soon have company
		c.flush()
	}
	c.written = false
	c.seekTwin(now)
	a := &c.activity
	a.busy.Store(a.reads.Swap(0) >= busyReads)
	transferring := a.transferring.Swap(false)
	if transferring {
		table.Transferring(node, now)
	}
	if a.receiving.Swap(false) {
		c.enqueue(header{typ: frameAlive}) // the peer's probe may be queued behind what it sends
	}

	silent := table.Silent(node)
	if silent {
		c.failCalls(errSilent)
		c.wakeWaiters()
	}
	urgent := silent || len(c.calls) > 0 || a.cancelled.Load()
	waiting := urgent || a.messaged.Load() || c.serving()
	a.waited = streak(a.waited, !a.echoed.Swap(false) && waiting)
	a.probed = a.probed && a.waited > 0
	if (urgent && a.waited >= callTicks || a.waited >= otherTicks) && table.Probe(node, 0, now) {
		c.enqueueProbe(now)
		a.probed = true
	}

	if !silent { // or it is the peer, and not this connection
		a.stuck = streak(a.stuck, a.probed && !transferring)
	}
	a.silent = streak(a.silent, silent)
	a.idle = streak(a.idle, !a.used.Swap(false) && !waiting)
	switch {
	case a.stuck >= stuckTicks+c.link.t.lagTicks() && a.overtaken(now-table.LastReached(node)):
		return errStuck
	case a.silent >= deadTicks, a.idle >= retireTicks && a.retired.Load():
		return errSilent
	case a.idle >= idleTicks:
		a.idle = 0
		c.retire()
		c.enqueue(header{typ: frameRetire})
	}
	return nil
}

// overtaken says whether a ping that was sent so long ago, and answered, left well after the probe for which this connection waits.
// A process that is short of CPU finds no peer silent, and would otherwise replace all its connections.
func (a *activity) overtaken(ago time.Duration) bool { return int(ago/tick) < a.stuck-stuckTicks/2 }

// lagTicks is how much later than usual an echo may come, for the queue that it stands in.
func (t *Transport) lagTicks() int { return int(t.Health().Lag() / tick) }

// streak counts the ticks in a row at which something held.
func streak(ticks int, holds bool) int {
	if !holds {
		return 0
	}
	return ticks + 1
}

// serving says whether one of the peer's calls is under way. A handler may outlive a call that the peer
// has given up. The caller holds mu.
func (c *conn) serving() bool {
	for _, r := range c.requests {
		if r.ctx.Err() == nil {
			return true
		}
	}
	return false
}

// retire lets what is under way finish, so that closing an idle connection never breaks a call.
func (c *conn) retire() {
	c.link.release(c)
	c.activity.retired.Store(true)
}
