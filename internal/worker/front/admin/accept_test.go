package admin

import (
	"maps"
	"testing"

	"paddock/internal/base/lease"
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
