package protocol

import (
	"slices"
	"time"

	"paddock/internal/base/lease"
)

// A takeover keeps the old members as standbys, since they have the log. But they may be strangers to
// the new writer, and each stranger costs it heartbeats, and packets that nothing shares. So a writer
// replaces them with its buddies, at leisure. Otherwise every worker would come to watch every other.

const (
	regroupAfter = 30 * time.Second       // a lease's age: by then its failover or its move is long over
	regroupEvery = 500 * time.Millisecond // on one worker
)

// regroup marks a tenure for a repair, if it has a stranger and the worker has nothing better to do.
func (n *Node) regroup(t *Tenure) {
	if n.now < n.regroupAt || n.now < t.installedAt+regroupAfter || !t.serving() || len(n.schedule.running) > 0 || t.needsRepair() {
		return
	}
	if _, ok := t.stranger(); ok {
		t.regrouping, n.regroupAt = true, n.now+regroupEvery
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
