package coordinator

import (
	"testing"
	"time"

	"paddock/internal/cluster"
)

func TestOnlyTheFirstOfAWaitingMajorityFounds(t *testing.T) {
	type statuses = map[string]cluster.CoordinatorStatus
	all, busy := []string{"c", "a", "b"}, cluster.CoordinatorStatus{Cluster: 1, Voters: 1}
	const never = time.Hour
	for name, c := range map[string]struct {
		self   string
		others statuses
		after  time.Duration
	}{
		"first of all":              {"a", statuses{"b": {}, "c": {}}, 0},
		"second of all":             {"b", statuses{"a": {}, "c": {}}, never},
		"the first is away":         {"b", statuses{"c": {}}, foundingStagger},
		"the first is founding":     {"b", statuses{"a": busy, "c": {}}, foundingStagger + foundingLimit},
		"the first lost its quorum": {"b", statuses{"a": {Cluster: 1, Voters: 3}, "c": {}}, foundingStagger},
		"cut off":                   {"a", statuses{}, never},
		"the other is not waiting":  {"a", statuses{"b": busy}, never},
	} {
		var f formation
		for _, waited := range []time.Duration{0, foundingStagger, time.Minute} {
			if got := f.shouldFound(c.self, all, c.others, time.Unix(1, 0).Add(waited)); got != (waited >= c.after) {
				t.Errorf("%s: after %v, founds = %v", name, waited, got)
			}
		}
	}
}

func TestCoordinatorsJoinOneAtATime(t *testing.T) {
	type statuses = map[string]cluster.CoordinatorStatus
	serving, learner, start := cluster.CoordinatorStatus{Cluster: 1, Serving: true}, cluster.CoordinatorStatus{Cluster: 1}, time.Unix(1, 0)
	var b, c formation
	if !b.shouldJoin("b", statuses{"a": serving, "c": {}}, start) {
		t.Error("b is first, and waits")
	}
	if c.shouldJoin("c", statuses{"a": serving, "b": {}}, start) || c.shouldJoin("c", statuses{"a": serving, "b": learner}, start) {
		t.Error("c joins beside b")
	}
	if !c.shouldJoin("c", statuses{"a": serving, "b": learner}, start.Add(turnLimit)) {
		t.Error("c waits for ever")
	}
	if formed(1, statuses{"b": serving, "c": learner}) || !formed(1, statuses{"b": serving}) {
		t.Error("a cluster has formed when all coordinators that answer serve")
	}
}

// Nodes that registered with different clusters would know nothing of each other.
func TestOfTwoClustersTheWeakerTakesNoNodes(t *testing.T) {
	type statuses = map[string]cluster.CoordinatorStatus
	alone := cluster.CoordinatorStatus{Cluster: 2, Voters: 1, Serving: true}
	pair := cluster.CoordinatorStatus{Cluster: 1, Voters: 2, Serving: true, Open: true}
	if others := (statuses{"b": pair, "c": pair}); formed(alone.Cluster, others) || !outranked(alone, others) {
		t.Error("a takes the others' cluster for its own")
	}
	if outranked(pair, statuses{"a": alone, "c": pair}) {
		t.Error("b gives way too")
	}
}
