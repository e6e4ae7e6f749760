package peer

import (
	"time"

	"paddock/internal/base/health"
	"paddock/internal/base/wire"
)

// A connection times its round trips for no extra packet. A ping rides with whatever is being written,
// and its echo with whatever the peer next writes, saying how long it was kept. So do a node's vitals.
// Only a probe, which is a ping that somebody waits for, is sent and answered at once.

const (
	pingEvery = 25 * time.Millisecond
	// An echo that has waited longer is dropped, since the two ends' clocks run at different rates.
	longestKept = time.Second
)

// pings is guarded by the connection's mutex.
type pings struct {
	sentAt  time.Duration
	owed    bool
	stamp   time.Duration // of the ping that is owed an echo, by the peer's clock
	heardAt time.Duration
	echoed  time.Duration // when the ping that was last echoed was sent
	told    *health.Vitals
}

// Now returns the time as the health table counts it.
func (t *Transport) Now() time.Duration { return time.Since(t.started) }

// Health returns the process's one table.
func (t *Transport) Health() *health.Table { return t.Table }

// ping is the transport's [health.Monitor.Ping].
func (t *Transport) ping(node string) {
	c, err := t.link(node, mainLane).connection()
	if err != nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.enqueueProbe(t.Now())
}

// enqueueProbe needs mu.
func (c *conn) enqueueProbe(now time.Duration) {
	c.enqueue(header{typ: frameProbe}, wire.Int(nil, now))
}

// addPings adds what is due to a queue that is about to be written. The caller holds mu.
func (c *conn) addPings() {
	t, p := c.link.t, &c.pings
	now := t.Now()
	var room [20]byte
	if p.owed && now-p.heardAt < longestKept {
		c.hold(header{typ: frameEcho}, [][]byte{wire.Int(wire.Int(room[:0], p.stamp), now-p.heardAt)})
	}
	p.owed = false
	if now-p.sentAt >= pingEvery {
		p.sentAt = now
		c.hold(header{typ: framePing}, [][]byte{wire.Int(room[:0], now)})
	}
	if vitals := t.Health().Vitals(); vitals != p.told {
		p.told = vitals
		c.hold(header{typ: frameVitals}, [][]byte{vitals.Append(nil)})
	}
}

// hearHealth takes a frame that only feeds the health table. One that is malformed says nothing.
func (c *conn) hearHealth(typ frameType, payload []byte) {
	t := c.link.t
	now, r := t.Now(), wire.NewReader(payload)
	switch typ {
	case frameVitals:
		if vitals, err := health.ReadVitals(payload); err == nil {
			t.Health().Told(c.link.node, vitals, now)
		}
	case frameEcho:
		sentAt, kept := time.Duration(r.Int()), time.Duration(r.Int())
		if r.Close() != nil {
			return
		}
		t.Health().Answered(c.link.node, max(now-sentAt-kept, 0), now)
		c.activity.echo()
		if c.link.lane == mainLane {
			t.Health().Connected(c.link.node)
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		c.pings.echoed = sentAt
		c.changeOver(sentAt)
	default:
		stamp := time.Duration(r.Int())
		c.age.hear(stamp, now)
		c.mu.Lock()
		defer c.mu.Unlock()
		// Of the pings that a stall delivers together, the first has waited for all of it.
		if p := &c.pings; !p.owed || now-p.heardAt > pingEvery {
			p.owed, p.stamp, p.heardAt = true, stamp, now
		}
		if typ == frameProbe {
			c.enqueue(header{typ: frameAlive})
		}
	}
}

// Traffic is what a transport has sent and received since it started.
type Traffic struct {
	Bytes   uint64
	Packets uint64 // sent
	Lost    int64  // of those. It falls when one turns out to have arrived
}

// Traffic asks the kernel about each connection, and tells the table of health. It is for one caller, about once a second.
func (t *Transport) Traffic() Traffic {
	for _, c := range t.connections() {
		now, err := socketTraffic(c.socket.raw)
		if err != nil {
			continue // it has just closed
		}
		t.traffic.Bytes += now.Bytes - c.counted.Bytes
		packets, lost := uint32(now.Packets-c.counted.Packets), int32(now.Lost-c.counted.Lost) // the kernel's counters wrap
		t.traffic.Packets += uint64(packets)
		t.traffic.Lost += int64(lost)
		t.Health().Sent(c.link.node, int64(packets), int64(lost))
		c.counted = now
	}
	return t.traffic
}
