package protocol

import (
	"time"

	"paddock/internal/base/health"
	"paddock/internal/base/timing"
)

const (
	// reviewInterval is how often every replica is looked over.
	reviewInterval = 500 * time.Millisecond
	// hurriedPace is how many replicas a tick looks over after a change in a peer's health or in the fleet.
	hurriedPace = 1024
)

// A round is one pass over all replicas. It is spread over many ticks, since commits wait meanwhile.
type round struct {
	left    int // the replicas before this index are still to come
	pace    int // for each tick
	ahead   int // of the next tick's, those that [Node.ReviewAhead] has seen to
	startAt time.Duration
	hurried bool // the next round starts as soon as this one ends
}

func (n *Node) hurryReview() {
	n.round.hurried, n.round.pace, n.round.ahead = true, max(n.round.pace, hurriedPace), 0
}

// review looks over some of what the node holds. All repair starts here, from the state of things
// rather than from events, so a lost message only ever costs one interval.
func (n *Node) review() {
	round, ahead := &n.round, n.round.ahead
	if round.left == 0 && (round.hurried || n.now >= round.startAt) {
		n.startRound()
	} else if n.log.crowded {
		n.log.reclaim(n.replicas)
	}
	round.ahead = 0
	n.reviewNext(round.pace - ahead)
}

// ReviewAhead looks over up to so many of the replicas that the next tick would, and says whether any are left.
// Answers can pass between such calls, where they would all wait for the tick.
func (n *Node) ReviewAhead(replicas int) (more bool) {
	round := &n.round
	if round.hurried {
		return false // the next round may begin at any tick
	}
	replicas = min(replicas, round.pace-round.ahead)
	round.ahead += replicas
	n.reviewNext(replicas)
	return round.ahead < round.pace
}

func (n *Node) reviewNext(replicas int) {
	round := &n.round
	round.left = min(round.left, len(n.replicas))
	for range min(round.left, replicas) {
		round.left--
		r := n.replicas[round.left]
		switch t := r.tenure; {
		case t != nil && n.env.Health.Has(health.NoStorage) && len(t.waiters) > 0 && n.now-t.stuckAt > timing.Silence:
			t.Stop() // C6: without storage it can neither replace its standbys nor learn of a successor
		case t != nil:
			t.review()
			n.regroup(t)
		case r == r.tenant.newest() && r.writer != n.cfg.Name:
			n.reviewStandby(r)
		}
		n.consider(r.tenant)
	}
}

func (n *Node) startRound() {
	pace := len(n.replicas)/int(reviewInterval/TickInterval) + 1
	if n.round.hurried {
		pace = max(pace, hurriedPace)
	}
	n.round = round{left: len(n.replicas), pace: pace, startAt: n.now + reviewInterval}
	n.reviewLosses()
	n.reviewConfirmers()
	n.reviewBuddies()
	n.forgetDetours()
	for _, r := range n.log.reclaim(n.replicas) {
		if r.tenure != nil {
			n.env.Host.Hurry(r.tenure)
		} else if r.state == open {
			n.check(r, true)
		}
	}
}
