package protocol

import (
	"slices"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/pace"
	"paddock/internal/base/placement"
)

// A takeover keeps the old members as standbys, since they have the log, and makes do with whoever runs. So a writer
// later swaps sound standbys for better ones, by an ordinary repair. Package placement says which would be better.

const (
	// regroupAfter is a lease's age by which its failover or its move is long over.
	regroupAfter = 30 * time.Second
	// longAway is how long a worker waits for a third zone, before it puts two standbys in one. Until then the copies
	// would only add to the load of the failover, and might soon have to be made again.
	longAway = 30 * time.Second
)

// swapRules say, by what a swap gains, how old a lease must be, and how many swaps a worker makes.
// Each counts as a tick's work, so 1/20 is two a second. The floor holds while its clients are strained.
var swapRules = [...]struct {
	after  time.Duration
	limits pace.Limits
}{
	placement.Tidier:   {regroupAfter, pace.Limits{Floor: 1.0 / 80, Usual: 1.0 / 20, Ceiling: 1.0 / 20}},
	placement.Evener:   {2 * time.Second, pace.Limits{Floor: 1.0 / 80, Usual: 1.0 / 20, Ceiling: 1.0 / 20}},
	placement.Pressing: {2 * time.Second, pace.Limits{Floor: 1.0 / 4, Usual: 1, Ceiling: 1}},
}

// regroups is a node's state about those swaps.
type regroups struct {
	windows  [len(swapRules)]pace.Window
	pairFrom time.Duration                // when two standbys may begin to share a zone
	gains    map[[2]string]placement.Gain // by a tenure's standbys, as found in this round
}

func newRegroups() (r regroups) {
	for gain, rule := range swapRules {
		r.windows[gain] = pace.NewWindow(rule.limits)
	}
	r.gains = map[[2]string]placement.Gain{}
	return r
}

// reviewBuddies begins a round. It also keeps heartbeats going to all the buddies.
func (n *Node) reviewBuddies() {
	clear(n.regroups.gains)
	if n.unpaired(nil) == n.cfg.Standbys {
		n.regroups.pairFrom = n.now + longAway
	}
}

// unpaired returns how many standbys a tenant could have that are as far from each other as from this worker.
func (n *Node) unpaired(before []lease.Member) int {
	placer := n.placer(nil)
	placer.Pairs = false
	return len(placer.Standbys("", n.holders(before, nil)))
}

// regroup marks a tenure for a repair, if it could have better standbys and the worker has nothing better to do.
func (n *Node) regroup(t *Tenure) {
	if !t.settled() || t.closing || t.regrouping || n.schedule.counts[failover] > 0 || n.schedule.counts[repair] > 0 || n.env.Health.State().Overloaded() {
		return
	}
	var key [2]string
	for i, s := range t.standbys {
		key[i] = s.node
	}
	gain, known := n.regroups.gains[key]
	if !known {
		_, gain = t.regrouped()
		n.regroups.gains[key] = gain
	}
	window := &n.regroups.windows[gain]
	if gain != placement.NoGain && n.now >= t.installedAt+swapRules[gain].after && window.Open(n.now) && !t.needsRepair() {
		t.regrouping = true
		window.Enter()
		window.Leave(n.now-TickInterval, n.now, n.schedule.outcome(), false)
	}
}

// regrouped returns the standbys that a swap would keep, and what it would gain.
func (t *Tenure) regrouped() ([]lease.Member, placement.Gain) {
	keep, gain := t.node.placer(nil).Regroup(t.node.holders(t.head.Members, nil))
	return slices.DeleteFunc(t.standbyMembers(), func(m lease.Member) bool {
		return !slices.ContainsFunc(keep, func(c placement.Candidate) bool { return c.Name == m.Node })
	}), gain
}

// keepers returns the standbys that the tenure's next lease should prefer.
func (t *Tenure) keepers() []lease.Member {
	if !t.regrouping || t.needsRepair() {
		return t.standbyMembers()
	}
	keep, _ := t.regrouped()
	return keep
}
