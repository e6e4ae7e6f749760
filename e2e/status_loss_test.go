package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

const largeTable = "CREATE TABLE t AS SELECT randomblob(1 << 20) AS v"

func (s site) losePacks(store *devcluster.Node) {
	s.t.Helper()
	packs, err := filepath.Glob(filepath.Join(store.Dir, "packs", "*"))
	if err != nil || len(packs) == 0 {
		s.t.Fatalf("%s has no packs: %v", store.Dir, err)
	}
	for _, pack := range packs {
		s.must(os.Remove(pack))
	}
}

func (s site) startAll(nodes []*devcluster.Node) {
	s.t.Helper()
	for _, node := range nodes {
		s.must(node.Start())
	}
}

func TestTheStatusNamesTheTenantsOfATemplateThatIsLost(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.sql(s.create("model", ""), largeTable).gives("")
	s.admin("PUT /v1/templates/ledger", string(s.admin("GET /v1/tenants/model/export", "").body)).is(http.StatusCreated)
	s.admin("POST /v1/tenants/model/purge", "").is(http.StatusNoContent)
	s.create("plain", "")
	s.awaitStatus(true, "All is well")
	stores := s.Role(api.RoleStore)
	for _, store := range stores {
		s.must(store.Stop())
	}
	for _, store := range stores {
		s.losePacks(store)
	}
	s.startAll(stores)
	s.awaitStatus(true, "no store has a sound copy")
	s.create("acme", `{"template": "ledger"}`)
	s.awaitStatus(false, "their templates: acme.")
}

func TestAfterAnAcceptedLossTheStatusNamesTheTenantsThatLackFiles(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.sql(s.create("acme", ""), largeTable).gives("")
	s.admin("POST /v1/tenants/acme/sleep", "").is(http.StatusOK)
	s.create("plain", "")
	s.awaitStatus(true, "All is well")
	stores := s.Role(api.RoleStore)
	s.must(stores[2].Stop())
	s.must(stores[2].Start()) // so that it surely has every head
	s.awaitStatus(true, "All is well")
	killAll(stores)
	s.must(stores[0].Wipe())
	s.must(stores[1].Wipe())
	s.losePacks(stores[2])
	s.startAll(stores)
	s.awaitStatus(false, "accept-loss --stores")
	s.admin("POST /v1/accept-loss", `{"stores": true}`).is(http.StatusOK)
	s.awaitStatus(false, "their templates: acme.")
	s.confirmMigrations()
	s.admin("POST /v1/tenants/acme/purge", "").is(http.StatusNoContent)
	s.awaitStatus(true, "")
}

func TestTheStatusNamesAWorkerThatHasNotGotThroughItsChecksOfStorage(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.awaitStatus(true, "All is well")
	worker, other := s.Node("worker-2"), s.through("worker-0")
	s.must(worker.Stop())
	worker.Argv = append(worker.Argv, "--storage-delay", "2.7s") // each call is in time, but not the four of an enrolment
	s.must(worker.Start())
	waitUntil(t, "it takes clients", func() bool {
		return slices.ContainsFunc(other.nodes(), func(n api.Node) bool { return n.Name == worker.Name && n.State == api.NodeUp })
	})
	other.awaitStatus(true, "still starting: worker-2")
}

func TestAfterARebuildUnderNewNamesTheStatusNamesTheTenantsThatWereOpen(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.sql(s.create("acme", ""), "CREATE TABLE t(v)").gives("")
	waitUntil(t, "it has its standbys", func() bool { return len(s.show("acme").Standbys) == 2 })
	s.awaitStatus(true, "All is well")
	rebuilt := slices.Concat(s.Role(api.RoleWorker), s.Role(api.RoleCoordinator))
	killAll(rebuilt)
	for _, node := range rebuilt {
		s.must(node.Wipe())
		if node.Role == api.RoleWorker {
			node.Name = "new-" + node.Name
			node.Argv[slices.Index(node.Argv, "--name")+1] = node.Name
		}
	}
	s.startAll(rebuilt)
	s.must(s.WaitReady(t.Context()))
	for range s.Role(api.RoleWorker) {
		s.admin("GET /v1/status", "").has(`"redundant":false`)
	}
	s.awaitStatus(false, "no running worker has their logs: acme")
}
