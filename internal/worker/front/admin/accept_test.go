package admin

import (
	"maps"
	"slices"
	"testing"

	"paddock/internal/base/lease"
	"paddock/internal/cluster"
)

func TestAWorkerThatIsStillEnrollingIsNotBarred(t *testing.T) {
	plan := acceptance{starts: startsToSpare([]reply{{From: "enrolled", Start: 7}, {From: "starting"}}, []string{"removed"})}
	due := map[string]lease.Number{}
	if err := plan.toClear([]string{"enrolled", "starting"}, due); err == nil || len(due) > 0 {
		t.Errorf("the workers to bar are %v, and the error is %v", due, err)
	}
	if err := plan.toClear([]string{"enrolled", "removed"}, due); err != nil || !maps.Equal(due, map[string]lease.Number{"enrolled": 7, "removed": 0}) {
		t.Errorf("the workers to bar are %v, and the error is %v", due, err)
	}
}

func TestATenantWhoseWorkersAreStillStartingIsNotPassedOver(t *testing.T) {
	head := lease.Head{Members: []lease.Member{{Node: "w0"}, {Node: "w1"}, {Node: "w2"}}}
	r := memberFacts{survey: survey{view: &cluster.View{}, loads: map[string]cluster.Load{"w0": {Starting: true}, "w1": {Starting: true}, "w2": {}}}}
	if awaited := nodesOf(r.among(map[string]bool{"w2": true}).awaited(head)); !slices.Equal(awaited, []string{"w0", "w1"}) {
		t.Errorf("the tenant awaits %v", awaited)
	}
}
