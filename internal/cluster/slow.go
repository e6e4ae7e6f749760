package cluster

import (
	"cmp"
	"slices"

	"paddock/internal/base/health"
)

// A worker judges for itself whether it is slow, and announces that. Every node then works out from
// the same announcements which of those workers are out, so nobody has to be asked or elected.

// SetSlow announces why this worker is slow, or with "" that it isn't. It returns the worker as
// the view then has it.
func (n *Node) SetSlow(why string) Member {
	view := n.View()
	if why != "" && !view.Live {
		return n.member() // the others wouldn't hear of it, and too many might go out
	}
	turn := uint64(1)
	for _, m := range view.Members {
		turn = max(turn, m.SlowTurn+1)
	}
	n.change(func() {
		switch {
		case why == "":
			n.self.Slow, n.self.SlowTurn = "", 0
		case n.self.Slow == "":
			n.self.Slow, n.self.SlowTurn = why, turn
		}
	})
	signal(n.session.news)
	n.rebuild()
	self, _ := n.View().Member(n.config.Name)
	return self
}

// takeOutSlow gives the state [Slow] to the workers that say they are slow, those that said so first
// before the others. It leaves two thirds of the running workers at work, in at least two failure domains.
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
	for _, m := range slow {
		var domains []string
		for _, other := range working {
			if other != m && other.State == Up {
				domains = append(domains, other.Domain)
			}
		}
		if 3*len(domains) < 2*running {
			return
		}
		if health.Domains(domains) >= 2 {
			m.State = Slow
		}
	}
}
