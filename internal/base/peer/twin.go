package peer

import "time"

// When two nodes dial each other at once, each at first sends on its own connection, so that no message carries
// the TCP acknowledgement of another. The node with the later name then changes over to the other's connection,
// at a moment when the peer has read all its messages, so that none is overtaken.

// twinning is guarded by the connection's mutex.
type twinning struct {
	twin      *conn         // the connection to change over to
	probedAt  time.Duration // if not 0, no message has followed the probe that was sent then
	successor *conn         // the twin that it last changed over to, which counts only while it isn't current again
}

func (c *conn) setTwin(twin *conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.twin = twin
}

// seekTwin asks whether the peer has read everything, if there is a twin. The caller holds mu.
func (c *conn) seekTwin(now time.Duration) {
	if c.twin != nil && (c.activity.used.Load() || c.activity.messaged.Load()) {
		c.probedAt = now
		c.enqueueProbe(now)
	}
}

// changeOver takes the echo of a ping that was sent at the given time. The caller holds mu.
func (c *conn) changeOver(sentAt time.Duration) {
	if c.twin == nil || c.probedAt == 0 || sentAt < c.probedAt {
		return
	}
	twin := c.twin
	c.twin = nil
	twin.mu.Lock() // so that it can't end unnoticed by the link
	defer twin.mu.Unlock()
	if twin.cause == nil && !twin.activity.retired.Load() && c.link.current.CompareAndSwap(c, twin) {
		c.successor = twin
	}
}
