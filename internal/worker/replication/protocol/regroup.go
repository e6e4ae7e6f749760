package protocol

import (
	"slices"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/pace"
)

// A takeover keeps the old members as standbys, since they have the log. But they may be strangers to
// the new writer, and each stranger costs it heartbeats, and packets that nothing shares. So a writer
// replaces them with its buddies, at leisure. Otherwise every worker would come to watch every other.

// regroupAfter is a lease's age by which its failover or its move is long over.
const regroupAfter = 30 * time.Second

// Each swap counts as a tick's work, so a worker makes two a second, or one in two seconds while its clients are strained.
var regroupLimits = pace.Limits{Floor: 1.0 / 80, Usual: 1.0 / 20, Ceiling: 1.0 / 20}

// regroup marks a tenure for a repair, if it has a stranger and the worker has nothing better to do.
func (n *Node) regroup(t *Tenure) {
	if !n.regroups.Open(n.now) || n.now < t.installedAt+regroupAfter || !t.serving() || len(n.schedule.running) > 0 || t.needsRepair() {
		return
	}
	if _, ok := t.stranger(); ok {
		t.regrouping = true
		n.regroups.Enter()
		n.regroups.Leave(n.now-TickInterval, n.now, n.schedule.outcome(), false)
	}
}

// stranger returns the index of a standby that isn't a buddy, and whose place a buddy could take.
func (t *Tenure) stranger() (int, bool) {
	for i, s := range t.standbys {
		if !slices.Contains(t.node.fleet.buddies, s.node) &&
			len(t.node.pick(t.tenant.name, slices.Delete(t.standbyMembers(), i, i+1), nil)) >= len(t.standbys) {
			return i, true
		}
	}
	return 0, false
}

// keepers returns the standbys that the tenure's next lease should prefer. It leaves out one stranger
// at most, so that the other has the log and the tenant waits for no copy.
func (t *Tenure) keepers() []lease.Member {
	members := t.standbyMembers()
	if i, ok := t.stranger(); ok && t.regrouping && !t.needsRepair() {
		return slices.Delete(members, i, i+1)
	}
	return members
}
