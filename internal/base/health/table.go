// Package health is what one process knows of how it and the other nodes are doing. The transport and
// the log feed it, and the router, the protocol, the balancer and the stores' client act on it.
//
// It does no I/O and reads no clock: times are its callers', from any one origin. A wrong verdict
// costs time, never data.
package health

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"paddock/internal/base/timing"
)

const (
	// Window is the time that one set of vitals covers.
	Window = time.Second
	// fresh is how long a measurement says anything about the present.
	fresh = 3 * Window
	// fewestSamples is how many make a figure. Heartbeats alone give a link that many.
	fewestSamples = 3

	// A network is congested if most nodes are late, in this many failure domains. No one failure does
	// that. A cluster with fewer has few connections, on which messages batch as the load grows.
	congestedDomains = 6
	calmAfter        = timing.Silence * 3 / 2
)

// A Table is safe for concurrent use.
type Table struct {
	self     string
	domainOf func(node string) string
	vitals   atomic.Pointer[Vitals]

	mu             sync.Mutex
	peers          map[string]*peer
	own            [Links]waits // links are measured for each peer
	congestedUntil time.Duration
}

type peer struct {
	owing             bool          // a probe is unanswered
	askedAt, probedAt time.Duration // the first such probe, and the latest of any

	answeredAt time.Duration
	roundTrip  time.Duration // the latest
	roundTrips waits         // in this window
	link       time.Duration // their figure in the last window that had any

	failedAt time.Duration

	told   Vitals
	toldAt time.Duration
}

const longAgo = -time.Hour

// New returns the table of the node self. domainOf gives any node's failure domain, and must not block.
// If it is nil, each node is its own.
func New(self string, domainOf func(node string) string) *Table {
	if domainOf == nil {
		domainOf = func(node string) string { return node }
	}
	t := &Table{self: self, domainOf: domainOf, peers: map[string]*peer{}}
	t.vitals.Store(&Vitals{})
	return t
}

// peer needs the mutex.
func (t *Table) peer(node string) *peer {
	p := t.peers[node]
	if p == nil {
		p = &peer{probedAt: longAgo, answeredAt: longAgo, toldAt: longAgo, failedAt: longAgo}
		t.peers[node] = p
	}
	return p
}

// Probe says whether to send the node a probe now: not if it has answered, or been sent one, within
// gap. So all who wait for a node share one probe. The caller must then send it.
func (t *Table) Probe(node string, gap, now time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peer(node)
	if p.owing {
		gap = max(gap, min(now-p.askedAt, timing.Silence)/2) // a probe is load too
	}
	if now-max(p.probedAt, p.answeredAt) < gap {
		return false
	}
	if !p.owing {
		p.owing, p.askedAt = true, now
	}
	p.probedAt = now
	return true
}

// Answered notes a round trip to the node, a probe's or any other.
func (t *Table) Answered(node string, roundTrip, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peer(node)
	p.owing, p.answeredAt, p.roundTrip = false, now, roundTrip
	p.roundTrips.add(roundTrip)
}

// Told notes the vitals that a node has sent.
func (t *Table) Told(node string, v Vitals, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peer(node)
	p.told, p.toldAt = v, now
}

// silence returns how long the node has left a probe unanswered, or 0.
func (p *peer) silence(now time.Duration) time.Duration {
	if !p.owing {
		return 0
	}
	return now - p.askedAt
}

// Review looks at all nodes together. It is due a few times a second.
func (t *Table) Review(now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var late []string
	recent := 0
	for node, p := range t.peers {
		if now-max(p.probedAt, p.answeredAt) > calmAfter {
			continue
		}
		recent++
		if max(p.silence(now), p.roundTrip) > timing.Probe {
			late = append(late, t.domainOf(node))
		}
	}
	if 2*len(late) > recent && Domains(late) >= congestedDomains {
		t.congestedUntil = now + calmAfter
	}
}

// Congested says whether the network is slow, as opposed to some nodes. A request should then wait for
// its writer: asking others would start connections, heartbeats and reads of heads, and slow it more.
func (t *Table) Congested(now time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return now < t.congestedUntil
}

// Domains counts the different failure domains in a list, which it reorders.
func Domains(domains []string) int {
	slices.Sort(domains)
	return len(slices.Compact(domains))
}
