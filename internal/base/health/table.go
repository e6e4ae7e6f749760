// Package health is what one process knows of how it and the other nodes are doing. It makes every
// guess about who has failed, and nothing else keeps one.
//
// The transport feeds it with round trips and dials, the protocol with heartbeats and the state of the log,
// and others with what they learn of storage and of the coordinator's sessions. The router, the protocol,
// the membership and the stores' client act on it. A client has a table too, of the workers' URLs.
//
// It does no I/O and reads no clock: times are its callers', from any one origin. A wrong verdict
// costs time, never data.
package health

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Window is the time that one set of vitals covers.
	Window = time.Second
	// fresh is how long a measurement says anything about the present.
	fresh = 3 * Window
	// fewestSamples is how many make a figure. Heartbeats alone give a link that many.
	fewestSamples = 3

	// ownStall is a gap between two looks at the others which shows that this process was stalled itself.
	// It then blames nobody for the silence.
	ownStall = 400 * time.Millisecond
	longAgo  = -time.Hour
)

// A Table is safe for concurrent use.
type Table struct {
	self     string
	domainOf func(node string) string
	vitals   atomic.Pointer[Vitals]
	troubles atomic.Uint32
	lag      atomic.Int64
	gauges

	mu    sync.Mutex
	peers map[string]*peer
	own   [Links]waits // links are measured for each peer
	probing
	beating
	hearing
	pressure
	evidence evidence
	missing  map[string]absence // the nodes that count as up, but have no session
}

// A peer is all that is known of one other node.
type peer struct {
	contact
	outside
	partner *partner // set while heartbeats go to it
	record

	roundTrips waits         // in this window
	link       time.Duration // their figure in the last window that had any
	lastLink   time.Duration // their figure in the last window, or 0 if that had too few

	failedAt time.Duration
	unready  bool

	told   Vitals
	toldAt time.Duration
}

// New returns the table of the node self. domainOf gives any node's failure domain, and must not block.
// If it is nil, each node is its own.
func New(self string, domainOf func(node string) string) *Table {
	if domainOf == nil {
		domainOf = func(node string) string { return node }
	}
	t := &Table{self: self, domainOf: domainOf, peers: map[string]*peer{}, missing: map[string]absence{}}
	t.paidUntil, t.heardAt = longAgo, longAgo
	t.vitals.Store(&Vitals{})
	return t
}

// peer needs the mutex.
func (t *Table) peer(node string) *peer {
	p := t.peers[node]
	if p == nil {
		p = &peer{contact: contact{probedAt: longAgo, answeredAt: longAgo}, toldAt: longAgo, failedAt: longAgo}
		p.outside = outside{servedAt: longAgo, sheddingAt: longAgo, leftAt: longAgo, watchedAt: longAgo, crawledAt: longAgo}
		t.peers[node] = p
	}
	return p
}

// Told notes the vitals that a node has sent.
func (t *Table) Told(node string, v Vitals, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peer(node)
	p.told, p.toldAt = v, now
}
