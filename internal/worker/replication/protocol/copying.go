package protocol

import (
	"slices"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/timing"
)

// A new standby needs the whole log, so a failure sets off copies of minutes of traffic. All at once they would
// fill the network, and the heartbeats that they held up would set off more. So those that no commit waits for
// share a window, which narrows when they are slow. While the worker is overloaded they also get only a share.

const (
	// The window is in bytes.
	leastCopyWindow, usualCopyWindow, mostCopyWindow = maxBatch / 4, 2 * maxBatch, 128 * maxBatch
	// A batch is slow if it is acknowledged after slowCopy, and counts no longer after lostCopy.
	slowCopy, lostCopy = 2 * TickInterval, 2 * timing.Silence
	// copyShare is how many bytes of commits earn one of copies.
	copyShare = 3
)

// copying is a node's state about those copies.
type copying struct {
	credit         int // bytes
	window, inUse  int
	narrowedAt     time.Duration
	flying, queued []copyBatch // the oldest first
}

// A copyBatch is on its way to a standby, or waits for room in the window.
type copyBatch struct {
	tenure *Tenure
	to     *stream
	upTo   lease.TXID
	bytes  int
	sentAt time.Duration
}

func (b copyBatch) wanted() bool {
	return b.tenure.own != nil && b.tenure.standby(b.to.node) == b.to && !b.to.lost
}

// earnCopying notes a new record of so many bytes. What a held standby misses now is no extra load later.
func (t *Tenure) earnCopying(size int) {
	earned := size / copyShare
	if slices.ContainsFunc(t.standbys, func(s *stream) bool { return s.held }) {
		earned += size
	}
	t.node.copying.credit = min(t.node.copying.credit+earned, maxBatch)
}

// mayCopy returns as many of the records as a standby that lags may be sent now, and charges for them.
func (t *Tenure) mayCopy(s *stream, records []Ref) []Ref {
	n, c := t.node, &t.node.copying
	if !t.commitsWithout(s) {
		return records
	}
	overloaded := n.env.Health.State().Overloaded()
	if overloaded && c.credit <= 0 {
		return nil // its next review asks again
	}
	if c.inUse >= c.window {
		if !s.queued {
			s.queued, c.queued = true, append(c.queued, copyBatch{tenure: t, to: s})
		}
		return nil
	}
	bytes, count := 0, 0
	for ; count < len(records) && bytes < c.window; count++ {
		bytes += int(records[count].Size)
	}
	if overloaded {
		c.credit -= bytes
	}
	s.flying = true
	c.inUse, c.flying = c.inUse+bytes, append(c.flying, copyBatch{t, s, s.sent + lease.TXID(count), bytes, n.now})
	return records[:count]
}

// copied hears of an acknowledgement by a standby that has a batch on its way.
func (n *Node) copied(s *stream) {
	c := &n.copying
	i := slices.IndexFunc(c.flying, func(b copyBatch) bool { return b.to == s && b.upTo <= s.acked })
	if i < 0 {
		return
	}
	b := c.flying[i]
	switch {
	case n.now-b.sentAt > slowCopy:
		n.narrowCopying(b)
	case len(c.queued) > 0 || c.window < usualCopyWindow:
		c.window = min(c.window+b.bytes/2+1, mostCopyWindow)
	}
	s.flying, c.inUse, c.flying = false, c.inUse-b.bytes, slices.Delete(c.flying, i, i+1)
	n.resumeCopies()
}

// narrowCopying halves the window, once for all the batches that were on their way together with b.
func (n *Node) narrowCopying(b copyBatch) {
	if c := &n.copying; b.sentAt >= c.narrowedAt {
		c.window, c.narrowedAt = max(c.window/2, leastCopyWindow), n.now
	}
}

func (n *Node) resumeCopies() {
	for c := &n.copying; len(c.queued) > 0 && c.inUse < c.window; {
		b := c.queued[0]
		c.queued[0], c.queued, b.to.queued = copyBatch{}, c.queued[1:], false
		if b.wanted() && b.to.held {
			b.to.held = false
			b.tenure.catchUp(b.to)
		}
	}
}

// tickCopying takes back the room of the batches whose acknowledgement hasn't ended them.
func (n *Node) tickCopying() {
	c := &n.copying
	c.flying = slices.DeleteFunc(c.flying, func(b copyBatch) bool {
		lost := n.now-b.sentAt > lostCopy
		if lost {
			n.narrowCopying(b)
		}
		over := lost || !b.wanted() || b.upTo <= b.to.acked
		if over {
			c.inUse -= b.bytes
		}
		return over
	})
	if len(c.flying) == 0 && len(c.queued) == 0 {
		c.window = min(c.window, usualCopyWindow) // the next failure may find another network
	}
	n.resumeCopies()
}

// stuck says whether a lease that serves has long let no answer go.
func (t *Tenure) stuck() bool {
	return t.settled() && len(t.waiters) > 0 && t.node.now-t.stuckAt > 2*timing.Silence+t.node.lag(2)
}

// commitsWithout says whether another standby has all of the log, or is an earlier member that soon will.
func (t *Tenure) commitsWithout(s *stream) bool {
	return !t.stuck() && !t.needsAll() && slices.ContainsFunc(t.standbys, func(other *stream) bool {
		returning := other.prior != 0 && !other.held && (other.replica == 0 || other.sent >= s.sent)
		return other != s && (other.sent == t.own.last() || returning) && t.fit(other)
	})
}
