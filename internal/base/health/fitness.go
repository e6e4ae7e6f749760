package health

import (
	"time"

	"paddock/internal/base/placement"
	"paddock/internal/base/timing"
)

// failedFor is how long a failed call counts against a node.
const failedFor = 2 * timing.Silence

// A Fitness says how good a node is to ask, among others that could answer as well. Lower is better.
type Fitness int

// The degrees of fitness.
const (
	Well   Fitness = iota
	Slow           // far slower than each of the others, or in a zone that flaps
	Failed         // it has just broken a call, or held one too long
	Absent         // see [Table.Absent]
)

// CallFailed notes that the node has broken a call, or has held one too long.
func (t *Table) CallFailed(node string, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.peer(node).failedAt = now
}

// SetReady notes the outcome of asking a node whether it serves.
func (t *Table) SetReady(node string, ready bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.peer(node).unready = !ready
}

// Ready says whether the node can be reached, and served when it was last asked.
func (t *Table) Ready(node string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peer(node)
	return p.reach == reachable && !p.unready
}

// Fitness compares a node with the rest of its group.
func (t *Table) Fitness(node string, group []string, patience, now time.Duration) Fitness {
	t.mu.Lock()
	defer t.mu.Unlock()
	var others time.Duration
	for _, other := range group {
		if other != node {
			others = max(others, t.peer(other).wait(now))
		}
	}
	switch p := t.peer(node); {
	case p.absent(patience, now):
		return Absent
	case now-p.failedAt < failedFor:
		return Failed
	case t.amongFlapping(node), others > 0 && p.wait(now) > max(slowFactor*others, others+slowExcess):
		return Slow
	default:
		return Well
	}
}

// wait returns about how long a durable write at the node takes from here, or 0 if that isn't known.
func (p *peer) wait(now time.Duration) time.Duration {
	if now-p.answeredAt >= fresh {
		return 0
	}
	return p.link + p.told.Wait[CPU] + p.told.Wait[Disk]
}

// InZone says whether a node is known to be in this one's zone.
func (t *Table) InZone(node string) bool {
	return placement.Nearness(t.domainOf(t.self), t.domainOf(node)) > 0
}
