package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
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
		for !strings.Contains(newcomer.LogTail(20), "the worker worker-0 belongs to the storage") {
			time.Sleep(20 * time.Millisecond)
			s.ok(t.Context().Err())
		}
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
		s.ok(swap(stores[0]))
		s.ok(stores[0].Start())
		s.awaitStatus(false, "another cluster's, or empty in their whole group: store-0")
		s.admin("GET /v1/tenants/stranger", "").refused(api.TenantNotFound)
		s.sql(token, "SELECT v FROM t").gives("kept")

		s.ok(process.Each(stores[1:], swap))
		s.ok(s.Restart(t.Context()))
		s.servesNothing(token)
		remount()
		s.ok(s.Restart(t.Context()))
		s.servesAgain(token)
		s.admin("GET /v1/tenants/stranger", "").refused(api.TenantNotFound)
	})
}

const waitsForCoordinators = "a new cluster starts on it only once the coordinators have answered"

func TestANewWorkerFoundsNoSecondClusterWhileTheCoordinatorsAreDown(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	stores, coordinator, newcomer, token := s.Role("store"), s.Node("coordinator-0"), s.Node("worker-2"), s.withRow("acme")
	s.awaitStatus(true, "All is well")
	coordinator.Kill()
	killAll(stores)
	s.ok(newcomer.Unmount())
	s.ok(process.Each(stores, (*devcluster.Node).Unmount))
	s.ok(process.Each(stores, (*devcluster.Node).Start))
	s.ok(newcomer.Start())
	s.soon("it waits", func() bool { return strings.Contains(newcomer.LogTail(20), waitsForCoordinators) })

	s.ok(coordinator.Start()) // it knows of nobody at first
	s.soon("it refuses the stores", func() bool { return strings.Contains(newcomer.LogTail(20), "belongs to the storage") })

	s.ok(newcomer.Remount())
	killAll(stores)
	s.ok(process.Each(stores, (*devcluster.Node).Remount))
	s.ok(s.Restart(t.Context()))
	s.servesAgain(token)
}

func TestANewClusterStartsThoughItsCoordinatorsComeLast(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.Kill()
	s.ok(process.Each(s.Nodes, (*devcluster.Node).Wipe))
	s.ok(process.Each(append(s.Role("store"), s.Role("worker")...), (*devcluster.Node).Start))
	for _, worker := range s.Role("worker") {
		s.soon(worker.Name+" waits", func() bool { return strings.Contains(worker.LogTail(20), waitsForCoordinators) })
	}
	s.ok(s.Restart(t.Context()))
	s.servesAgain(s.withRow("acme"))
}

func TestAnotherS3EndpointLosesNothing(t *testing.T) {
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
