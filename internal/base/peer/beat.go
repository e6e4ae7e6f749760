package peer

import (
	"cmp"
	"slices"
	"time"

	"paddock/internal/base/timing"
)

// A heartbeat has a lane of its own, so that it never waits behind other traffic. But a packet of its own
// costs as much as a commit's. So while the main lane is seen to flow, a routine one shares a packet there.
// If that lane stalls, one heartbeat is late, and the next takes its own.

const (
	// beatWait is how long a heartbeat waits for company, before a flush may send it alone.
	beatWait = timing.Heartbeat / 6
	// ownLaneEvery keeps the heartbeats' connection open, so that no handshake is needed when things go wrong.
	ownLaneEvery = 10 * time.Second

	// A link with a wrong MTU passes heartbeats, and drops all that fills a packet. So at any sign of trouble
	// heartbeats queue behind padding that fills even a jumbo frame, and get through only if records would.
	paddingSize = 9000
	padEvery    = 5 * time.Second
	doubtTicks  = 5 // for which a connection must have waited, to be such a sign
)

// Beat sends a routine heartbeat. It may wait for company until a later [Transport.FlushBeats]. The calls about heartbeats are for one caller.
func (t *Transport) Beat(to string, heartbeat []byte) {
	now, own := t.Now(), t.link(to, heartbeatLane)
	if now < time.Duration(own.doubtedUntil.Load()) {
		t.BeatInDoubt(to, heartbeat)
		return
	}
	if c := own.current.Load(); c != nil {
		c.padDue = 0 // the next doubt is a new one
	}
	c := t.link(to, mainLane).current.Load()
	if c != nil && now-own.beatAt < ownLaneEvery && c.holdBeat(heartbeat, now) {
		t.beating = append(t.beating, c)
		return
	}
	own.beatAt = now
	t.Send(to, Heartbeat, heartbeat)
}

// BeatInDoubt sends a heartbeat at once, on its own lane, and only over a link that takes large packets.
func (t *Transport) BeatInDoubt(to string, heartbeat []byte) {
	c, err := t.link(to, heartbeatLane).connection()
	if now := t.Now(); err == nil && now >= c.padDue {
		c.padDue = now + padEvery
		c.sendMessage(padding, [][]byte{make([]byte, paddingSize)}, withCompany)
	}
	if err != nil || !c.sendMessage(Heartbeat, [][]byte{heartbeat}, atOnce) {
		t.metrics.dropped.Inc()
	}
}

// FlushBeats sends the heartbeats that have found no company.
func (t *Transport) FlushBeats() {
	now := t.Now()
	t.beating = slices.DeleteFunc(t.beating, func(c *conn) bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.beatDue != 0 && now >= c.beatDue {
			c.flush()
		}
		return now >= c.beatDue
	})
}

func (c *conn) holdBeat(heartbeat []byte, now time.Duration) (held bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cause != nil || c.pings.echoed == 0 || now-c.pings.echoed >= timing.Heartbeat || c.queued() > maxHeld {
		return false
	}
	c.hold(header{typ: frameMessage, kind: Heartbeat}, [][]byte{heartbeat})
	c.beatDue = cmp.Or(c.beatDue, now+beatWait)
	return true
}
