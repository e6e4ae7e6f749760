package health

import (
	"time"

	"paddock/internal/base/placement"
	"paddock/internal/base/timing"
)

// Whoever waits for a node probes it, and a node that nobody has probed isn't judged. An answer proves
// that both directions work. One that is overdue makes the node first absent, and then silent.

const (
	// A process sends at most 200 probes a second, so that a slow network doesn't bring on more load.
	// Each waiter asks for itself, so the nodes with the most waiters get them.
	probeCost  = 5 * time.Millisecond
	probeBurst = 100 * probeCost

	// A network is congested if most nodes are late, in this many failure domains. No one failure does
	// that. A cluster with fewer has few connections, on which messages batch as the load grows.
	congestedDomains = 6
	calmAfter        = timing.Silence * 3 / 2
)

// probing is the table's state about all probes.
type probing struct {
	paidUntil      time.Duration // when the budget will have made up for the probes so far
	reviewedAt     time.Duration
	congestedUntil time.Duration
}

// contact is what probes and dials have shown of one node.
type contact struct {
	owing             bool          // a probe is unanswered
	askedAt, probedAt time.Duration // the first such probe, and the latest of any
	answeredAt        time.Duration
	roundTrip         time.Duration // the latest
	excusedAt         time.Duration // when there was last a good reason for an answer to be late
	reach             reach
}

type reach byte

const (
	reachable   reach = iota
	unconnected       // a dial has failed, or is late
	silent            // a probe has gone unanswered for [timing.GiveUp]
)

// Probe says whether to send the node a probe now: not if it has answered, or been sent one, within
// gap, nor beyond the budget. So all who wait for a node share one probe. The caller must then send it.
func (t *Table) Probe(node string, gap, now time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peer(node)
	gap = max(gap, min(p.overdue(now), timing.Silence)/2)
	if now-max(p.probedAt, p.answeredAt) < gap || t.paidUntil-now > probeBurst {
		return false
	}
	if !p.owing {
		p.owing, p.askedAt = true, now
	}
	p.probedAt, t.paidUntil = now, max(t.paidUntil, now)+probeCost
	return true
}

// Answered notes a round trip to the node, a probe's or any other.
func (t *Table) Answered(node string, roundTrip, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peer(node)
	p.owing, p.answeredAt, p.roundTrip = false, now, roundTrip
	if p.reach == silent {
		p.reach = reachable
	}
	p.roundTrips.add(roundTrip)
}

// LastReached returns when the round trip to the node that last ended had begun.
func (t *Table) LastReached(node string) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peer(node)
	return p.answeredAt - p.roundTrip
}

// Transferring notes that a large transfer to or from the node has moved. An answer may be queued behind it.
func (t *Table) Transferring(node string, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.peer(node).excusedAt = now
}

// Connected notes a handshake with the node, or an answer on the connection that calls take.
func (t *Table) Connected(node string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peer(node)
	p.owing, p.reach = false, reachable
}

// DialFailed notes that the connection for calls to the node couldn't be made, or takes too long.
func (t *Table) DialFailed(node string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peer(node)
	p.reach = max(p.reach, unconnected)
}

// Refused notes that nothing listens at the node's address, so its process has ended.
func (t *Table) Refused(node string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.partner(node)
	p.Refused = true
	t.judge(p)
}

// overdue returns how long the node has left a probe unanswered, or 0.
func (c *contact) overdue(now time.Duration) time.Duration {
	if !c.owing {
		return 0
	}
	return now - c.askedAt
}

// Absent says whether the node has left a probe unanswered for longer than patience, or says that it
// can't do its job. Only more probes can end that.
func (t *Table) Absent(node string, patience, now time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.peer(node).absent(patience, now)
}

func (p *peer) absent(patience, now time.Duration) bool {
	return p.overdue(now) > patience || p.told.Unable || p.unready
}

// Reachable is false from when a dial to the node fails, or it falls silent, until it answers.
func (t *Table) Reachable(node string) bool { return t.reachOf(node) == reachable }

// worthAsking is Reachable, but also false for a partner that is down, and has given no sign of life meanwhile. Behind proxies
// nobody probes it until its clients have given it up, and their requests would then wait for it again.
func (t *Table) worthAsking(node string, now time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peer(node)
	down := p.partner != nil && p.partner.Down && t.watched(p.partner)
	return p.reach == reachable && (!down || min(t.tickAt-p.partner.HeardAt, now-p.answeredAt) < timing.Silence)
}

// Silent says whether the node has left a probe unanswered for so long that calls to it should fail.
func (t *Table) Silent(node string) bool { return t.reachOf(node) == silent }

func (t *Table) reachOf(node string) reach {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.peer(node).reach
}

// Review looks at all nodes together, and returns how many have just fallen silent. It is due five times a second.
func (t *Table) Review(now time.Duration) (silenced int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	stalled := now-t.reviewedAt > ownStall
	t.reviewedAt = now
	t.reviewLag(now)
	var late []string
	recent := 0
	for node, p := range t.peers {
		switch {
		case p.reach == silent:
		case stalled:
			p.excusedAt = now
		case min(p.overdue(now), now-p.excusedAt) > timing.GiveUp+t.Lag():
			p.reach = silent
			silenced++
		}
		if now-max(p.probedAt, p.answeredAt) > calmAfter || p.overdue(now) > timing.StormSilence {
			continue // nobody waits for it, or it is gone rather than slow
		}
		recent++
		if max(p.overdue(now), p.roundTrip) > timing.Probe {
			late = append(late, t.domainOf(node))
		}
	}
	if 2*len(late) > recent && placement.Widespread(t.domainOf(t.self), late, congestedDomains) {
		t.congestedUntil = now + calmAfter
	}
	return silenced
}

// Congested says whether the network is slow, as opposed to some nodes. A request should then wait for
// its writer: asking others would start connections, heartbeats and reads of heads, and slow it more.
func (t *Table) Congested(now time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return now < t.congestedUntil && !t.Has(anyTrouble) // an isolated worker finds many nodes late, and must ask others
}
