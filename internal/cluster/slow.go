package cluster

import (
	"cmp"
	"slices"

	"paddock/internal/base/health"
)

// A node judges for itself whether it is slow, and announces that. Every node then works out from
// the same announcements which workers are out, so nobody has to be asked or elected.

// Fellows returns the nodes that this one is compared with: those of its role that are at work in other
// failure domains.
func (n *Node) Fellows() (names []string) {
	for _, m := range n.View().Members {
		if m.Role == n.config.Role && m.State == Up && m.Domain != n.config.Domain {
			names = append(names, m.Name)
		}
	}
	return names
}

// Typical returns the typical vitals of the node's fellows.
func (n *Node) Typical() health.Vitals {
	return health.Typical(n.peers.Health().VitalsOf(n.Fellows(), n.peers.Now()))
}

func (n *Node) judgeSelf(judge *health.Judge) {
	self, view := n.member(), n.View()
	why := judge.Observe(*n.peers.Health().Vitals(), n.Typical(), n.peers.Now())
	var turn uint64
	switch {
	case (why == "") == (self.Slow == ""):
		return
	case why == "":
		n.config.Logger.Info("no longer slow")
	case n.config.StayAtWork || !view.Live: // unless the others hear of it, too many might go out
		return
	default:
		n.config.Logger.Warn("this node is slow", "why", why)
		for _, m := range view.Members {
			turn = max(turn, m.SlowTurn+1)
		}
	}
	n.change(func() { n.self.Slow, n.self.SlowTurn = why, turn })
	signal(n.session.news)
}

// takeOutSlow gives the state [Slow] to the workers that say they are slow, those that said so first
// before the others. It leaves two thirds of the running workers at work, in at least two failure domains.
//
// A large fleet keeps nine tenths. Where more are slow, the load is the likely cause, and the others would be next.
func takeOutSlow(members []Member) {
	var working, slow []*Member
	running := 0
	for i := range members {
		m := &members[i]
		if m.Role != Worker || !m.Up() {
			continue
		}
		running++
		if m.State == Up {
			working = append(working, m)
		}
		if m.State == Up && m.Slow != "" {
			slow = append(slow, m)
		}
	}
	slices.SortStableFunc(slow, func(a, b *Member) int { return cmp.Compare(a.SlowTurn, b.SlowTurn) })
	const smallFleetOut = 10
	room := max(smallFleetOut, running/10)
	for _, m := range slow {
		var domains []string
		for _, other := range working {
			if other != m && other.State == Up {
				domains = append(domains, other.Domain)
			}
		}
		if room == 0 || 3*len(domains) < 2*running {
			return
		}
		if health.Domains(domains) >= 2 {
			m.State = Slow
			room--
		}
	}
}
