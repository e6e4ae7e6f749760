package e2e

import (
	"net/http"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
)

func TestARefusedDrainIsNotStored(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	worker := s.Node("worker-2")
	s.must(worker.Stop())
	s.awaitStatus(true, "down: worker-2")
	s.admin("POST /v1/nodes/worker-2/drain", "").refused(api.Conflict).has("is down")
	s.start(worker)
	s.awaitStatus(true, "All is well")
	s.counters(1)
	s.admin("POST /v1/tenants/counter-0/move", `{"to": "worker-2"}`).is(http.StatusOK)
}

func TestAnAcceptedLossThatDoesNotFinishIsInDoubt(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	token := s.counters(1)["counter-0"]
	s.admin("POST /v1/tenants/counter-0/sleep", "").is(http.StatusOK) // so that it opens with all three workers as members
	s.sql(token, "UPDATE counter SET n = 1").gives("")
	standbys := s.showComplete("counter-0").Standbys
	s.unmountWorkers()
	for _, name := range standbys {
		s.Node(name).Kill()
	}
	s.admin("POST /v1/accept-loss", `{"tenants": ["counter-0"]}`).refused(api.OutcomeUnknown).has("counter-0")
}
