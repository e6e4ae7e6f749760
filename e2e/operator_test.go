package e2e

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestANewSecretTakesNamedTokensOffTheListAndFreesTheirNames(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.terminal().Prints("paddock-", "token create watcher --scope monitor")
	s.Kill()
	s.ok(s.Stop())
	s.ok(os.Remove(filepath.Join(s.Dir, "secret")))
	s = startSite(t, devcluster.Config{Coordinators: 1, Dir: s.Dir})
	s.terminal().Prints(`"tokens": ?\[\]`, "token list --json")
	s.terminal().Prints("paddock-", "token create watcher --scope monitor")
	s.terminal().Prints("watcher", "token list")
}

func TestAWaitEndsAtOnceIfTheAuthorityIsUnknown(t *testing.T) {
	t.Parallel()
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	cli := devtest.Terminal{T: t, Dir: t.TempDir(), Env: []string{"PADDOCK_URL=" + server.URL, "PADDOCK_TOKEN=paddock-admin-0"}}
	cli.Fails("--ca", "status --wait 24h")
}

func TestStoresCanBeAddedAsSoonAsTheyAreStarted(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1, Stores: 6, UnusedStores: true})
	late := s.Node("store-5")
	late.Kill()
	s.soon("the store is missed", func() bool {
		return s.admin("POST /v1/store-groups", `{"stores": ["store-2", "store-3", "store-5"]}`).status == http.StatusNotFound
	})
	s.ok(late.Start())
	s.admin("POST /v1/store-groups", `{"stores": ["store-3", "store-4", "store-5"]}`).is(http.StatusAccepted)
}

func TestATenantIsShownToRefuseWritesAfterAFailedMigration(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.migrate(true, "", "add", s.folderOf("1_table.sql", "CREATE TABLE t(v)"))
	s.sql(s.create("acme", ""), "INSERT INTO t VALUES (1), (1)").gives("")
	s.sql(s.create("well", ""), "INSERT INTO t VALUES (1), (2)").gives("")
	if why := bodyOf[api.Tenant](s.admin("GET /v1/tenants/acme", "")).WritesRefused; why != "" {
		t.Fatalf("a sound tenant is said to refuse writes: %s", why)
	}
	s.admin("POST /v1/migrations", `{"name": "2_unique", "sql": "CREATE UNIQUE INDEX once ON t(v)"}`).is(http.StatusCreated)
	s.soon("it is shown", func() bool { return bodyOf[api.Tenant](s.admin("GET /v1/tenants/acme", "")).WritesRefused != "" })
	s.terminal().Prints("refused: .*2_unique, which has failed", "tenant show acme")
	listed := func(state string) {
		t.Helper()
		list := bodyOf[api.TenantList](s.admin("GET /v1/tenants", "")).Tenants
		if list[0].State != state || !strings.Contains(list[0].WritesRefused, "which has failed") || list[1].WritesRefused != "" {
			t.Errorf("the list is %+v", list)
		}
	}
	listed(api.TenantOpen)
	s.admin("POST /v1/tenants/acme/sleep", "").is(http.StatusOK)
	listed(api.TenantCold)
	s.terminal().Prints("refused: .*2_unique, which has failed", "tenant show acme")
}

func TestATenantWhoseWriterIsSilentIsListedSoWithoutTheCoordinators(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.withRow("acme")
	s.admin("POST /v1/tenants/acme/move", `{"to": "worker-1"}`).is(http.StatusOK)
	s.showComplete("acme")
	for _, name := range []string{"coordinator-0", "worker-1", "worker-2"} {
		s.Node(name).Pause()
		defer s.Node(name).Resume()
	}
	if list := bodyOf[api.TenantList](s.admin("GET /v1/tenants", "")).Tenants; !list[0].Stale {
		t.Errorf("the list is %+v", list)
	}
}

func TestANewWriterIsNotSaidToBeSilent(t *testing.T) {
	devtest.Long(t)
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.withRow("acme")
	old, other := s.Node("worker-0"), s.Node("worker-1")
	s.admin("POST /v1/tenants/acme/move", `{"to": "worker-0"}`).is(http.StatusOK)
	s.showComplete("acme")
	old.Pause()
	defer old.Resume()
	var shows sync.WaitGroup
	for range 20 { // so that some are under way while it is taken over
		shows.Go(func() {
			reply := s.sendTo(other.URL, s.AdminToken, "GET /v1/tenants/acme", "")
			if shown := bodyOf[api.Tenant](reply); shown.Stale && shown.Writer != old.Name {
				t.Errorf("it is shown as %s", reply.body)
			}
		})
		time.Sleep(100 * time.Millisecond)
	}
	shows.Wait()
}
