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
)

// Beat sends a routine heartbeat. It may wait for company until a later [Transport.FlushBeats]. The two are for one caller.
func (t *Transport) Beat(to string, heartbeat []byte) {
	now, own := t.Now(), t.link(to, heartbeatLane)
	c := t.link(to, mainLane).current.Load()
	if c != nil && now-own.beatAt < ownLaneEvery && c.holdBeat(heartbeat, now) {
		t.beating = append(t.beating, c)
		return
	}
	own.beatAt = now
	t.Send(to, Heartbeat, heartbeat)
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
