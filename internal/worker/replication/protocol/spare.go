package protocol

import (
	"slices"
	"time"
)

// A commit needs one standby, so while the first is prompt, the second is a spare. What it is sent
// is [Message.Unhurried], and shares the packets and fsyncs of other tenants. That nearly halves
// the messages of a worker whose traffic is too thin to batch. It changes only when things happen.

// firstStandby returns the one that commits count on. The tenure must have a standby.
func (t *Tenure) firstStandby() *stream {
	if slices.Contains(t.standbys, t.lead) && !t.node.fleet.slow[t.lead.node] {
		return t.lead
	}
	if t.node.fleet.slow[t.standbys[0].node] {
		return t.standbys[len(t.standbys)-1]
	}
	return t.standbys[0]
}

// spare says whether the tenure can expect to commit without s.
func (t *Tenure) spare(s *stream) bool {
	first := t.firstStandby()
	return s != first && !t.needsAll() && first.sent >= s.sent && t.prompt(first)
}

// prompt says whether this worker and s can be expected to commit at once.
func (t *Tenure) prompt(s *stream) bool {
	n := t.node
	return t.settled() && !n.fleet.slow[n.cfg.Name] && n.now-n.log.progressAt <= TickInterval*3/2 &&
		!s.lost && s.watched && n.env.Health.Prompt(s.node)
}

// rely has a waiting answer looked after, if a spare may be taking its time.
func (t *Tenure) rely() {
	if !t.relying && slices.ContainsFunc(t.standbys, func(s *stream) bool { return s.unhurried }) {
		t.relying, t.node.relying = true, append(t.node.relying, t)
	}
}

// Relying says whether an answer may be waiting for a first standby alone, so that [Node.Nudge] is wanted.
func (n *Node) Relying() bool {
	for last := len(n.relying) - 1; last >= 0 && len(n.relying[last].waiters) == 0; last-- {
		n.relying[last].relying = false
		n.relying = slices.Delete(n.relying, last, last+1)
	}
	return len(n.relying) > 0 || n.awaitsOwnDisk()
}

// Nudge calls on the spares of the tenures whose answers haven't moved since the last nudge. The caller
// spaces its nudges by how long a commit should take. Without any, a tick does the same, but later.
func (n *Node) Nudge() {
	n.nudgeUnfinished()
	n.rouseSparesOf(func(t *Tenure) bool { return t.nudged })
	for _, t := range n.relying {
		t.nudged = true
	}
}

// rouseSpares calls on the spares of the tenures whose answers haven't moved for a whole tick.
func (n *Node) rouseSpares(lastTick time.Duration) {
	n.rouseSparesOf(func(t *Tenure) bool { return t.stuckAt < lastTick })
}

func (n *Node) rouseSparesOf(stuck func(*Tenure) bool) {
	n.relying = slices.DeleteFunc(n.relying, func(t *Tenure) bool {
		waiting := len(t.waiters) > 0 && t.own != nil && len(t.standbys) > 1
		late := waiting && stuck(t)
		if late {
			t.rouseSpares()
		}
		t.relying = waiting && !late
		return !t.relying
	})
}

func (t *Tenure) rouseSpares() {
	t.node.env.Health.SetLagging(t.firstStandby().node, true)
	for _, s := range t.standbys {
		if s.unhurried {
			t.probe(s)
		}
	}
	t.roused = t.confirmed < t.asked
	t.askConfirmation()
}
