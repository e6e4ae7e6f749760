package protocol

import (
	"slices"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/timing"
)

// A worker that crawls may take minutes to hand its tenants over, so their standbys pull them (L7). A pull is an ordinary
// takeover. It needs the answers that any other does, and only waits longer for them.

const (
	// handOverFor is how long a writer that crawls is left to move its tenants itself, which keeps their transactions.
	handOverFor = 3 * timing.Silence
	// lateFence is how much longer a takeover waits for a member that is late, but not silent.
	lateFence = 2 * timing.Promise
)

// judgePull weighs a lease whose writer crawls.
func (n *Node) judgePull(members []lease.Member) verdict {
	writer, standbys := members[0].Node, members[1:]
	due, crawls := n.fleet.crawling[writer]
	if !crawls || n.fleet.draining {
		return leave
	}
	if seen := n.env.Health.Watch(writer); !seen.Down && !seen.Flapping && seen.RoundTrip < timing.Probe {
		due += handOverFor
	}
	heirs := slices.DeleteFunc(slices.Clone(standbys), func(m lease.Member) bool { return n.fleet.slow[m.Node] || n.down(m.Node) })
	rank := slices.IndexFunc(heirs, func(m lease.Member) bool { return m.Node == n.cfg.Name })
	switch {
	case rank < 0 || n.now < due:
		return leave
	case !n.mayAnswer(writer) && slices.ContainsFunc(standbys, func(m lease.Member) bool { return !n.mayAnswer(m.Node) }):
		return leave // T2 couldn't finish
	case n.now < due+time.Duration(rank)*timing.SecondTurn:
		return wait
	}
	return act
}

// late says whether a worker is known to be slow to answer, and is still heard now and then.
func (n *Node) late(worker string) bool {
	if worker == n.cfg.Name || n.fleet.removed[worker] {
		return false
	}
	seen := n.env.Health.Watch(worker)
	return (n.fleet.slow[worker] || seen.Flapping) && !seen.Refused && n.now-seen.HeardAt < timing.Promise
}

// mayAnswer says whether a fence is worth sending to a worker.
func (n *Node) mayAnswer(worker string) bool { return n.late(worker) || n.reaches(worker) }

// awaitsLate says whether a takeover can't go on without a member that is late. To give up would only put the next
// fence at the back of that member's queue. No wait makes a member lost (T2).
func (k *takeover) awaitsLate() bool {
	switch k.step {
	case fetching:
		return k.node.late(k.head.Members[k.source].Node)
	case fencing:
		for i, a := range k.answers {
			if !a.heard && k.node.late(k.head.Members[i].Node) {
				return !k.anyTwo()
			}
		}
	default:
	}
	return false
}

// limps says whether every commit waits for a slow standby, though a takeover would find a better one (L1).
func (t *Tenure) limps() bool {
	n := t.node
	if len(t.standbys) == 0 || n.fleet.slow[n.cfg.Name] || slices.ContainsFunc(t.standbys, func(s *stream) bool { return !n.fleet.slow[s.node] }) {
		return false
	}
	return slices.ContainsFunc(n.pick(t.tenant.name, t.standbyMembers(), nil), func(m lease.Member) bool { return !n.fleet.slow[m.Node] })
}
