package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/deploy/process"
	"paddock/internal/storage/s3/s3test"
)

// withRow makes a tenant whose one row is only in the workers' logs.
func (s site) withRow(name string) (token string) {
	token = s.create(name, "")
	s.sql(token, "CREATE TABLE t(v)", "INSERT INTO t VALUES ('kept')").gives("")
	return token
}

// servesNothing checks every worker, once it has found its storage to be wrong.
func (s site) servesNothing(token string) {
	s.t.Helper()
	for range s.Role("worker") {
		s.awaitStatus(false, "on the wrong storage")
	}
	s.awaitStatus(false, "on the wrong storage: worker-0, worker-1, worker-2")
	for range s.Role("worker") {
		s.admin("GET /metrics", "").has("paddock_storage_wrong 1")
		s.admin("GET /readyz", "").is(http.StatusServiceUnavailable)
		s.sql(token, "SELECT v FROM t").refused(api.Unavailable).has("storage is empty, or is another cluster's")
		s.admin("PUT /v1/tenants/acme", "").refused(api.Unavailable)
	}
}

func (s site) servesAgain(token string) {
	s.t.Helper()
	s.awaitStatus(true, `"problems":[]`)
	s.sql(token, "SELECT v FROM t").gives("kept")
	s.admin("GET /metrics", "").has("paddock_storage_wrong 0")
}

// killAll ends the nodes so that none can act on another's death, as by taking its tenants over.
func killAll(nodes []*devcluster.Node) {
	for _, n := range nodes {
		n.Pause()
	}
	for _, n := range nodes {
		n.Kill()
	}
}

func TestStoresOnTheWrongDirectoriesLoseNothing(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	stores, token := s.Role("store"), s.withRow("acme")
	remount := func() {
		killAll(stores)
		s.ok(process.Each(stores, (*devcluster.Node).Remount))
	}

	s.run("empty, after a crash of every node", func(s site) {
		s.Kill()
		s.ok(process.Each(stores, (*devcluster.Node).Unmount))
		s.ok(s.Restart(t.Context()))
		s.servesNothing(token)
		s.Kill()
		remount()
		s.ok(s.Restart(t.Context()))
		s.servesAgain(token)
	})
	s.run("empty, under running workers and a new one", func(s site) {
		s.ok(process.Each(stores, (*devcluster.Node).Unmount))
		s.ok(s.Restart(t.Context()))
		s.servesNothing(token)

		// It must not take the empty stores for a new cluster's.
		newcomer := s.Node("worker-2")
		s.ok(newcomer.Unmount())
		s.ok(newcomer.Start())
		s.logs(newcomer, awaitsInit)
		s.ok(newcomer.Remount())
		remount()
		s.ok(s.Restart(t.Context()))
		s.servesAgain(token)
	})
	s.run("another cluster's", func(s site) {
		other := startSite(s.t, devcluster.Config{Workers: 1, Coordinators: 1})
		other.withRow("acme")
		other.withRow("stranger")
		other.Kill()
		swap := func(n *devcluster.Node) error {
			if err := n.Unmount(); err != nil {
				return err
			}
			return os.CopyFS(n.Dir, os.DirFS(other.Node(n.Name).Dir))
		}
		const complaint = "belongs to the cluster whose id ends in"
		s.ok(swap(stores[0]))
		s.refusesToStart(stores[0], complaint)
		s.awaitStatus(false, "store-0")
		s.admin("GET /v1/tenants/stranger", "").refused(api.TenantNotFound)
		s.sql(token, "SELECT v FROM t").gives("kept")

		s.ok(process.Each(stores[1:], swap))
		for _, n := range stores {
			s.refusesToStart(n, complaint)
		}
		remount()
		s.ok(s.Restart(t.Context()))
		s.servesAgain(token)
		s.admin("GET /v1/tenants/stranger", "").refused(api.TenantNotFound)
	})
}

// Nobody can tell the new worker of its cluster: the other workers are down, and the coordinator is down or knows nothing.
func TestANewWorkerAloneFoundsNoSecondCluster(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	stores, coordinator, newcomer, token := s.Role("store"), s.Node("coordinator-0"), s.Node("worker-2"), s.withRow("acme")
	s.awaitStatus(true, "All is well")
	killAll(s.Nodes)
	s.ok(newcomer.Unmount())
	s.ok(process.Each(stores, (*devcluster.Node).Unmount))
	s.startAll(stores)
	for range 2 {
		s.ok(os.Truncate(newcomer.Log, 0))
		s.ok(newcomer.Start())
		if s.logs(newcomer, awaitsInit); takesClients(newcomer) {
			t.Fatal("it takes clients")
		}
		s.ok(newcomer.Wipe())
		s.ok(coordinator.Start())
	}

	s.ok(newcomer.Remount())
	killAll(stores)
	s.ok(process.Each(stores, (*devcluster.Node).Remount))
	s.ok(s.Restart(t.Context()))
	s.servesAgain(token)
}

func TestANewWorkerTakesNoOtherClustersBucketWhileTheCoordinatorsAreDown(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	server, withKeys := s3test.Start(t), func(n *devcluster.Node) { n.Env = append(n.Env, s3test.Env...) }
	config := devcluster.Config{Storage: s3test.Location(server, "other"), Workers: 1, Coordinators: 1, Prepare: withKeys}
	other := startSite(t, config)
	theirs := other.withRow("acme")
	config.Storage = s3test.Location(server, "books")
	own := startSite(t, config)
	own.Kill()
	worker := own.Node("worker-0")
	own.must(worker.Wipe())
	*flagOf(worker, "--storage") = s3test.Location(server, "other")
	own.must(worker.Start())
	if own.logs(worker, "is another cluster's"); takesClients(worker) {
		t.Error("it takes clients")
	}
	other.sql(theirs, "SELECT v FROM t").gives("kept")

	worker.Kill()
	*flagOf(worker, "--storage") = config.Storage // its directory is still bound to neither
	own.must(own.Restart(t.Context()))
	own.withRow("acme")
}

func TestAnotherS3EndpointLosesNothing(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	server := s3test.Start(t)
	var behind atomic.Value // what the cluster's endpoint leads to
	behind.Store("books")
	endpoint := s3test.Alias(t, server, "books", func() string { return behind.Load().(string) })
	withKeys := func(n *devcluster.Node) { n.Env = append(n.Env, s3test.Env...) }
	config := devcluster.Config{Storage: s3test.Location(endpoint, "books"), Coordinators: 1, Prepare: withKeys}
	s := startSite(t, config)
	token := s.withRow("acme")

	s.Kill()
	behind.Store("other")
	s.ok(s.Restart(t.Context()))
	s.servesNothing(token)
	behind.Store("books")
	s.servesAgain(token)

	// Now the other server has a cluster of its own, and the address changes under running workers.
	config.Storage, config.Workers, config.Dir = s3test.Location(server, "other"), 1, t.TempDir()
	other := startSite(t, config)
	other.withRow("acme")
	other.admin("PUT /v1/settings", `{"retention_s": 60}`).is(http.StatusOK)
	behind.Store("other")
	s.servesNothing(token)
	behind.Store("books")
	s.servesAgain(token)
}

func TestAWorkerKeepsItsIdentityThroughANewSecretAndALostCache(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.withRow("acme")
	s.Kill()
	s.ok(s.Stop())
	for _, n := range s.Nodes {
		s.ok(os.RemoveAll(filepath.Join(n.Dir, "cluster")))
	}
	s.ok(os.Remove(filepath.Join(s.Dir, "secret")))
	s = startSite(t, devcluster.Config{Coordinators: 1, Dir: s.Dir})
	s.servesAgain(s.token("acme", ""))
}
