package e2e

import (
	"net/http"
	"testing"

	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestADrainOfADeadWorkerReturnsWhileTheCoordinatorsAreDown(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.awaitStatus(true, "All is well")
	killAll([]*devcluster.Node{s.Node("coordinator-0"), s.Node("worker-2")})
	if reply := s.admin("POST /v1/nodes/worker-2/drain", "").has(" down"); reply.status == http.StatusNoContent {
		t.Error("it was drained")
	}
}
