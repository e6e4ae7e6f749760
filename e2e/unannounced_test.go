package e2e

import (
	"net/http"
	"slices"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
)

func TestAWorkerThatOnlyStorageRemembersIsDownUntilRemoved(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Workers: 3, Coordinators: 1})
	s.awaitStatus(true, "All is well") // so each has enrolled
	s.Kill()
	for _, n := range s.Nodes {
		if !slices.Contains(s.Role(api.RoleStore), n) {
			s.must(n.Wipe())
		}
	}
	for _, n := range s.Nodes {
		if n.Name != "worker-2" {
			s.must(n.Start())
		}
	}
	s.must(s.WaitReady(t.Context()))
	listed := func() bool {
		return slices.ContainsFunc(s.nodes(), func(n api.Node) bool { return n.Name == "worker-2" && n.State == api.NodeDown })
	}
	s.awaitStatus(true, "Workers that are down: worker-2.")
	s.soon("the list has the worker", listed)

	s.admin("POST /v1/nodes/worker-2/remove", "").is(http.StatusNoContent)
	s.awaitStatus(true, "All is well")
	if listed() {
		t.Error("a removed worker is still listed")
	}
}
