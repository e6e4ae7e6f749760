package cluster

import (
	"cmp"
	"slices"

	"paddock/internal/base/health"
	"paddock/internal/base/parallel"
	"paddock/internal/base/placement"
)

// A node judges for itself whether it is slow, and announces that. Every node then works out from
// the same announcements which workers are out, so nobody has to be asked or elected.

// Fellows returns the nodes that this one is compared with: those of its role that are at work, and farthest from it.
func (n *Node) Fellows() (names []string) {
	others := slices.DeleteFunc(n.View().WithRole(n.config.Role), func(m Member) bool { return m.State != Up || placement.Together(m.Domain, n.config.Domain) })
	for _, m := range placement.Farthest(n.config.Domain, others, DomainOf) {
		names = append(names, m.Name)
	}
	return names
}

// comparePeers sums up the vitals of the node's fellows.
func (n *Node) comparePeers() health.Peers {
	fellows := n.Fellows()
	peers := health.Summarize(n.peers.Health().VitalsOf(fellows, n.peers.Now()))
	if n.config.Role != Worker || len(fellows) == 0 {
		return peers
	}
	for _, m := range n.View().Members {
		if m.Role == Worker && m.State == Up && m.Domain == n.config.Domain {
			peers.Extra += 1 / float64(len(fellows))
		}
	}
	return peers
}

// Trials says at the start of a window what a slow worker is to do in it.
func (n *Node) Trials() <-chan health.Trial { return n.trials }

func (n *Node) judgeSelf(judge *health.Judge) {
	own, peers := *n.peers.Health().Vitals(), n.comparePeers()
	why := judge.Observe(own, peers, n.peers.Now())
	flapping := n.peers.Health().Flapping()
	if flapping {
		why = "it keeps falling silent, or loses many packets"
	}
	n.announceSpeed(why, judge.Crawling() || flapping, flapping)
	trial, due := judge.Trial(peers)
	n.config.Logger.Debug("vitals", "own", own, "typical", peers.Typical, "upper", peers.Upper, "trial", due)
	if !due {
		return
	}
	select {
	case n.trials <- trial:
	default: // it isn't out, so its tenants try it
	}
}

// announceSpeed tells the others if the node has turned slow, and why, or has begun to crawl or to flap, or is slow no longer.
func (n *Node) announceSpeed(why string, crawling, flapping bool) {
	self, view := n.member(), n.View()
	var turn uint64
	switch {
	case (why == "") == (self.Slow == "") && (!crawling || self.SlowTurn == 0) && flapping == self.Flapping:
		return
	case why == "":
		n.config.Logger.Info("no longer slow")
	case n.config.StayAtWork || !view.Live && !flapping: // unless the others hear of it, too many might go out
		return
	default:
		n.config.Logger.Warn("this node is slow", "why", why, "crawling", crawling)
		if !crawling {
			turn = nextTurn(view.Members)
		}
	}
	n.change(func() { n.self.Slow, n.self.SlowTurn, n.self.Flapping = why, turn, flapping })
	parallel.Signal(n.session.news)
}

func nextTurn(members []Member) (turn uint64) {
	for _, m := range members {
		turn = max(turn, m.SlowTurn+1)
	}
	return turn
}

// takeOutSlow gives the state [Slow] to the workers that say they are slow, those that crawl first,
// and then those that said so first. It leaves two thirds of the running workers at work, in at least two failure domains.
//
// A large fleet keeps nine tenths. Where more are slow, the load is the likely cause, and the others would be next.
// That doesn't hold for a zone that flaps, which goes out whole if half of the workers are left.
func takeOutSlow(members []Member) {
	var slow []*Member
	running, working, inDomain := 0, 0, map[string]int{}
	for i := range members {
		m := &members[i]
		if m.Role != Worker || !m.Up() {
			continue
		}
		running++
		if m.State == Up {
			working++
			inDomain[m.Domain]++
		}
		if m.State == Up && m.Slow != "" {
			slow = append(slow, m)
		}
	}
	slices.SortStableFunc(slow, func(a, b *Member) int { return cmp.Compare(a.SlowTurn, b.SlowTurn) })
	const smallFleetOut = 10
	fewest := max(working-max(smallFleetOut, running/10), (2*running+2)/3)
	domains, flapping := len(inDomain), flappingZone(members)
	for _, m := range slow {
		left := domains
		if inDomain[m.Domain] == 1 {
			left--
		}
		if (working > fewest || flapping[m.Name] && 2*(working-1) >= running) && left >= 2 {
			m.State, domains = Slow, left
			working--
			inDomain[m.Domain]--
		}
	}
}

// flappingZone returns the workers that flap in the zone that has the most of them.
func flappingZone(members []Member) (most map[string]bool) {
	byZone := map[string]map[string]bool{}
	for _, m := range members {
		if zone := placement.Zone(m.Domain); m.Flapping && m.State == Up {
			if byZone[zone] == nil {
				byZone[zone] = map[string]bool{}
			}
			if byZone[zone][m.Name] = true; len(byZone[zone]) > len(most) {
				most = byZone[zone]
			}
		}
	}
	return most
}
