package e2e

import (
	"net/http"
	"slices"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// orders returns a command of each kind that a worker could act against, for the tenant acme of the group books.
func (s site) orders() []string {
	s.admin("PUT /v1/groups/books", "").is(http.StatusOK)
	s.migrateBooks("lines", "CREATE TABLE lines(cents, scan)")
	s.create("acme", `{"group": "books"}`)
	master, _ := vaultSite{site: s}.masterFile()
	return []string{
		"migrate pause lines --group books", "tenant legal-hold acme --reason dispute", "retention 30d", "retention 40d --group books",
		"clients refuse libsql", "group encrypt books --kms " + master,
	}
}

func TestAnOrderReachesAWorkerThatIsListedAsDown(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, network := startCuttableSite(t, devcluster.Config{Coordinators: 1})
	orders, other, unlisted := s.orders(), s.through("worker-0"), s.through("worker-2")
	network.Split([]string{"worker-2"}, []string{"coordinator-0"})
	waitUntil(t, "the worker is listed as down", func() bool {
		return slices.ContainsFunc(other.nodes(), func(n api.Node) bool { return n.Name == "worker-2" && n.State == api.NodeDown })
	})
	for _, order := range orders {
		other.terminal().Prints("", order)
	}
	if made := bodyOf[api.Tenant](unlisted.admin("PUT /v1/tenants/new", `{"group": "books"}`).is(http.StatusCreated)); made.Encryption == "" {
		t.Errorf("a later tenant is plain: %+v", made)
	}
	unlisted.admin("GET /v1/tenants/acme", "").has("dispute")
}

func TestAnOrderIsStoredAndFailsWhileAWorkerIsSilent(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Workers: 4, Coordinators: 1})
	orders, other := s.orders(), s.through("worker-0")
	cli := other.terminal()
	s.Node("worker-3").Kill()
	for _, order := range orders {
		cli.Fails("is stored.* worker-3 didn't answer", order)
	}
	other.admin("GET /v1/migrations?group=books", "").has(`"paused":true`)
	other.admin("GET /v1/legal-holds", "").has("dispute")
	other.admin("GET /v1/groups/books/encryption", "").has("file://")
	other.admin("PUT /v1/settings", `{"commit_disks": 2}`).is(http.StatusOK).has(`"retention_s":2592000`)
	cli.Prints("", "node remove worker-3")
	for _, order := range orders {
		cli.Prints("", order)
	}
}

func TestARollBackStoresItsPauseWhileAWorkerIsSilent(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Workers: 4, Coordinators: 1})
	s.orders()
	other := s.through("worker-0")
	s.Node("worker-3").Kill()
	other.terminal().Fails("is stored.* worker-3 didn't answer", "migrate roll-back lines --group books --yes")
	other.admin("GET /v1/migrations?group=books", "").has(`"paused":true`)
}
