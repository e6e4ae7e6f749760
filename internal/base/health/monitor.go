package health

import (
	"time"

	"paddock/internal/base/placement"
	"paddock/internal/base/timing"
)

// A Monitor answers questions from a table, and sends the probes that keep the answers fresh. The
// transport has one, and so has each simulated worker. No method blocks.
type Monitor struct {
	Table *Table
	Clock func() time.Duration
	Ping  func(node string) // asks the node for an answer at once, whatever the table's budget
}

// Probe asks a node for a sign of life, unless it gave one, or was asked, within gap.
func (l Monitor) Probe(node string, gap time.Duration) {
	if l.Table.Probe(node, gap, l.Clock()) {
		l.Ping(node)
	}
}

// Reachable is [Table.Reachable], unless the node's heartbeats have stopped. Asking about a node that isn't has it tried again.
func (l Monitor) Reachable(node string) bool {
	if l.Table.worthAsking(node, l.Clock()) {
		return true
	}
	l.Probe(node, timing.Probe)
	return false
}

// Late says whether a node has left a probe unanswered for longer than a healthy one would, or says
// that it can't do its job. Asking sends a probe.
func (l Monitor) Late(node string) bool {
	l.Probe(node, timing.Probe/2)
	return l.Table.Absent(node, timing.Probe, l.Clock())
}

// KnownLate is Late, but sends no first probe.
func (l Monitor) KnownLate(node string) bool { return l.Absent(node) && l.Late(node) }

// Absent is Late, but sends no probe at all.
func (l Monitor) Absent(node string) bool { return l.Table.Absent(node, timing.Probe, l.Clock()) }

// Congested is [Table.Congested].
func (l Monitor) Congested() bool { return l.Table.Congested(l.Clock()) }

// Lagging says whether there is any [Table.Lag].
func (l Monitor) Lagging() bool { return l.Table.Lag() > 0 }

// Together says whether two nodes may fail together, while this one goes on.
func (l Monitor) Together(a, b string) bool {
	domainOf := l.Table.domainOf
	self := domainOf(l.Table.self)
	return placement.Branch(self, domainOf(a)) == placement.Branch(self, domainOf(b))
}
