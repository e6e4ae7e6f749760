// Package health is what one process knows of how it and the other nodes are doing. The transport and
// the log feed it, and the router, the protocol, the balancer and the stores' client act on it.
//
// It does no I/O and reads no clock: times are its callers', from any one origin. A wrong verdict
// costs time, never data.
package health

import (
	"cmp"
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

// Waited notes how long this process has just waited for its CPU or its disk.
func (t *Table) Waited(r Resource, wait time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.own[r].add(wait)
}

// EndWindow completes this process's vitals, of which v has all but the waits and the fsyncs.
func (t *Table) EndWindow(v Vitals, length time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	v.Unable = t.Vitals().Unable
	v.Syncs = float64(t.own[Disk].count) / length.Seconds()
	v.Wait[CPU], v.Wait[Disk] = t.own[CPU].take(fewestSamples), t.own[Disk].take(fewestSamples)
	var links []time.Duration
	for node, p := range t.peers {
		enough := p.roundTrips.count >= fewestSamples
		p.link = cmp.Or(p.roundTrips.take(1), p.link)
		strainedEnd := p.told.Cores > strained || p.told.Wait[CPU] > slowExcess // it would be slow over any link
		if enough && !strainedEnd && t.domainOf(node) != t.domainOf(t.self) {
			links = append(links, p.link)
		}
	}
	if len(links) > 1 { // with one link, either end may be the slow one
		slices.Sort(links)
		v.Wait[Links] = links[2*len(links)/3-1] // the slowest, but for a third whose far ends may be slow
	}
	t.vitals.Store(&v)
}

// Vitals returns this process's latest. The pointer changes whenever they do.
func (t *Table) Vitals() *Vitals { return t.vitals.Load() }

// VitalsOf returns the recent vitals of those of the nodes that have sent any.
func (t *Table) VitalsOf(nodes []string, now time.Duration) (all []Vitals) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, node := range nodes {
		if p := t.peers[node]; p != nil && now-p.toldAt < fresh {
			all = append(all, p.told)
		}
	}
	return all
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

// median returns the lower one, so that of two nodes one slow one doesn't make the figure.
func median[T cmp.Ordered](values []T) (m T) {
	if len(values) == 0 {
		return m
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
