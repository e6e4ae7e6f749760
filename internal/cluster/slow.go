package cluster

import (
	"slices"
	"time"

	"paddock/internal/base/health"
	"paddock/internal/base/parallel"
	"paddock/internal/base/placement"
)

// Workers judge their partners, and announce their complaints. Each view adds those up. A store judges itself, since that
// only informs the operator.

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
	peers := health.Summarize(n.peers.Health().VitalsOf(n.Fellows(), n.peers.Now()))
	if n.config.Role == Worker {
		peers.Extra = health.ExtraWork(n.config.Domain, n.View().Fleet())
	}
	return peers
}

// Trial returns the work by which this worker, which has just been found slow, can show that it no longer is.
func (n *Node) Trial() health.Trial { return n.comparePeers().Trial(*n.peers.Health().Vitals()) }

// judge ends a window.
func (n *Node) judge(self *health.Judge) {
	table, now := n.peers.Health(), n.peers.Now()
	switch {
	case n.config.StayAtWork:
	case n.config.Role == Worker:
		n.announceSpeed("", false, false)
		table.JudgePartners(n.View().Fleet(), now)
	case table.Flapping():
		n.announceSpeed(health.Flaps, true, true)
	default:
		why := self.Observe(*table.Vitals(), n.comparePeers(), now)
		n.announceSpeed(why, self.Crawling(), false)
	}
}

// complain announces any change in this worker's complaints. origin is the time of day at which the transport's clock read zero.
func (n *Node) complain(origin time.Time) {
	if n.config.StayAtWork || n.config.Role != Worker {
		return
	}
	before, complaints := n.member().Complaints, n.peers.Health().Complaints(time.Duration(origin.UnixNano()))
	if slices.Equal(complaints, before) {
		return
	}
	for _, c := range complaints {
		if !slices.Contains(before, c) {
			n.config.Logger.Warn("another worker seems slow", "worker", c.About, "why", c.Why, "crawling", c.Crawls)
		}
	}
	n.change(func() { n.self.Complaints = complaints })
	parallel.Signal(n.session.news)
}

// announceSpeed tells the others if the node has found itself slow, and why, or has begun to crawl or to flap, or is slow no longer.
func (n *Node) announceSpeed(why string, crawling, flapping bool) {
	self, view := n.member(), n.View()
	var turn uint64
	switch {
	case (why == "") == (self.Slow == "") && (!crawling || self.SlowTurn == 0) && flapping == self.Flapping:
		return
	case why == "":
		n.config.Logger.Info("no longer slow")
	case !view.Live && !flapping: // unless the others hear of it, too many might go out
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

// takeOutSlow puts [health.Verdicts] in place of the members' complaints.
func takeOutSlow(members []Member) {
	var running []health.Announcement
	for _, m := range members {
		if m.Role == Worker && m.Up() {
			running = append(running, health.Announcement{Name: m.Name, Domain: m.Domain, AtWork: m.State == Up, Complaints: m.allComplaints()})
		}
	}
	verdicts := health.Verdicts(running)
	for i := range members {
		m := &members[i]
		m.Complaints = nil
		if v, slow := verdicts[m.Name]; slow {
			m.Slow, m.Flapping, m.Crawls = v.Why, v.Why == health.Flaps, v.Crawls
			if v.Out {
				m.State = Slow
			}
		}
	}
}

// allComplaints adds any that the worker makes of itself.
func (m Member) allComplaints() []health.Complaint {
	if m.Slow == "" {
		return m.Complaints
	}
	return append(slices.Clip(m.Complaints), health.Complaint{About: m.Name, Why: m.Slow, Crawls: m.SlowTurn == 0, Since: time.Duration(m.SlowTurn)})
}
