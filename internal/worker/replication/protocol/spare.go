package protocol

import (
	"slices"
	"time"
)

// A commit needs one standby, so while the first is prompt, the second is a spare. What it is sent
// is [Message.Unhurried], and shares the packets and fsyncs of other tenants. That nearly halves
// the messages of a worker whose traffic is too thin to batch. It changes only when things happen.

// spare says whether the tenure can expect to commit without s.
func (t *Tenure) spare(s *stream) bool {
	first, log := t.standbys[0], &t.node.log
	return s != first && t.serving() && !first.lost && first.sent == t.own.last() &&
		first.peer != nil && !first.peer.down && !first.peer.late && t.node.now-log.progressAt <= TickInterval
}

// rely has a waiting answer looked after, if a spare may be taking its time.
func (t *Tenure) rely() {
	if !t.relying && slices.ContainsFunc(t.standbys, func(s *stream) bool { return s.unhurried }) {
		t.relying, t.node.relying = true, append(t.node.relying, t)
	}
}

// rouseSpares calls on the spares of the tenures whose answers haven't moved for a whole tick.
func (n *Node) rouseSpares(lastTick time.Duration) {
	n.relying = slices.DeleteFunc(n.relying, func(t *Tenure) bool {
		waiting := len(t.waiters) > 0 && t.own != nil && len(t.standbys) > 1
		late := waiting && t.stuckAt < lastTick
		if late {
			t.rouseSpares()
		}
		t.relying = waiting && !late
		return !t.relying
	})
}

func (t *Tenure) rouseSpares() {
	if first := t.standbys[0]; first.peer != nil {
		first.peer.late = true
	}
	for _, s := range t.standbys {
		if s.unhurried {
			t.probe(s)
		}
	}
	t.askConfirmation()
}
