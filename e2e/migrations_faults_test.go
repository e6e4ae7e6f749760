package e2e

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/lab/partition"
)

// through returns the site as seen through one worker.
func (s site) through(worker string) site {
	s.Cluster = &devcluster.Cluster{Dir: s.Dir, AdminToken: s.AdminToken, Nodes: []*devcluster.Node{s.Node(worker)}}
	return s
}

func startCuttableSite(t *testing.T, config devcluster.Config) (site, *partition.Network) {
	network := partition.New()
	t.Cleanup(network.Close)
	var nodes sync.Map // also those that join later
	config.Advertise, config.Prepare = network.Advertise, func(n *devcluster.Node) { nodes.Store(n.Name, n) }
	network.Identify(func(name string) int {
		if n, known := nodes.Load(name); known {
			return n.(*devcluster.Node).PID()
		}
		return 0
	})
	return startSite(t, config), network
}

// It may hear of the newcomer from other nodes, but can't reach it.
func TestAMigrationNamesAWorkerThatJoinedUnseen(t *testing.T) {
	t.Parallel()
	s, network := startCuttableSite(t, devcluster.Config{Coordinators: 1})
	network.Split([]string{"worker-1"}, []string{"coordinator-0", "worker-3"})
	late, err := s.AddWorker(t.Context())
	s.must(err)
	s.through("worker-1").migrationNamesUntilRemoved(late)
}

func TestAMigrationNamesAWorkerThatOnlyStorageKnows(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.awaitStatus(true, "All is well")
	lost := s.Node("worker-2")
	s.Kill()
	s.must(s.Node("coordinator-0").Wipe())
	for _, n := range s.Nodes {
		s.must(os.RemoveAll(filepath.Join(n.Dir, "cluster", "view")))
		if n != lost {
			s.must(n.Start())
		}
	}
	s.must(s.WaitReady(t.Context()))
	blind := s.through("worker-1")
	s.soon("it takes tokens", func() bool { return blind.admin("GET /v1/tenants", "").status == http.StatusOK })
	// A view would have its domain. Storage has only its name.
	if nodes := blind.nodes(); slices.ContainsFunc(nodes, func(n api.Node) bool { return n.Name == lost.Name && n.Domain != "" }) {
		t.Fatalf("it has heard of %s after all: %+v", lost.Name, nodes)
	}
	blind.migrationNamesUntilRemoved(lost)
}

func (s site) migrationNamesUntilRemoved(silent *devcluster.Node) {
	rollout := bodyOf[api.Rollout](s.admin("POST /v1/migrations", `{"has":"none","name":"1","sql":"INSERT INTO t VALUES (1)"}`).is(http.StatusCreated))
	if !slices.Contains(rollout.Silent, silent.Name) {
		s.t.Errorf("the answer is %+v, from a worker that can't have told %s", rollout, silent.Name)
	}
	s.admin("GET /v1/migrations", "").is(http.StatusOK).has(silent.Name)

	silent.Kill()
	s.admin("POST /v1/nodes/"+silent.Name+"/remove", "").is(http.StatusNoContent)
	if status := bodyOf[api.MigrationStatus](s.admin("GET /v1/migrations", "").is(http.StatusOK)); len(status.Silent) > 0 {
		s.t.Errorf("after its removal, the silent workers are %q", status.Silent)
	}
}

// The copy of the cluster record on a worker's disk may be older than what the worker has confirmed.
func TestARestartedWorkerServesNoOldSchema(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	token, workers := s.create("a", ""), s.Role("worker")
	s.admin("POST /v1/migrations", `{"name":"1","sql":"CREATE TABLE t(n)"}`).is(http.StatusCreated)
	s.sql(token, "SELECT count(*) FROM t").gives("0")
	s.admin("POST /v1/tenants/a/sleep", "").is(http.StatusOK)
	must(workers[0].Stop()) // which saves its copy, and the members
	old, err := os.ReadFile(filepath.Join(workers[0].Dir, "cluster", "record"))
	must(err)
	must(s.Restart(t.Context()))
	if rollout := bodyOf[api.Rollout](s.through("worker-0").admin("POST /v1/migrations", `{"name":"2","sql":"INSERT INTO t VALUES (1)"}`).is(http.StatusCreated)); len(rollout.Silent) > 0 {
		t.Fatalf("the answer is %+v", rollout)
	}
	time.Sleep(1500 * time.Millisecond) // until each has saved its view

	s.Node("coordinator-0").Kill()
	for _, store := range s.Role("store") {
		store.Pause()
	}
	for _, w := range workers {
		w.Kill()
		must(os.WriteFile(filepath.Join(w.Dir, "cluster", "record"), old, 0o600))
		must(w.Start())
	}
	for _, w := range workers {
		for start := time.Now(); ; time.Sleep(20 * time.Millisecond) {
			if resp, err := s.client.Get(w.URL + "/healthz"); err == nil {
				resp.Body.Close()
				break
			} else if time.Since(start) > time.Minute {
				t.Fatal(err)
			}
		}
	}
	for _, store := range s.Role("store") {
		store.Resume()
	}
	var reply siteReply
	s.soon("a worker has reached storage, and so takes tokens", func() bool {
		reply = s.sql(token, "SELECT count(*) FROM t")
		return !strings.Contains(string(reply.body), "hasn't reached storage since it started")
	})
	reply.gives("1")
}

// The writer reaches its standbys, and so serves, but can't read the new migration.
func TestAddingNeverSucceedsWhileAnOldSchemaIsServed(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, network := startCuttableSite(t, devcluster.Config{Coordinators: 1})
	token := s.create("a", "")
	s.sql(token, "CREATE TABLE t(n)").gives("")
	tenant := s.showComplete("a")
	cli := s.through(tenant.Standbys[0]).terminal()
	heal := network.Split([]string{tenant.Writer}, []string{"store-0", "store-1", "store-2"})

	add := exec.CommandContext(t.Context(), devtest.Binary(t), "migrate", "add", "-", "--name", "1", "--has", "none")
	add.Env, add.Stdin = append(os.Environ(), cli.Env...), strings.NewReader("INSERT INTO t VALUES (1)")
	if output, err := add.CombinedOutput(); err == nil { // as it may, if the tenant has left that writer
		s.through(tenant.Writer).sql(token, "SELECT count(*) FROM t").gives("1")
	} else if !strings.Contains(string(output), "may still be served as before by "+tenant.Writer) {
		t.Errorf("%v: %s", err, output)
	}
	heal()
	cli.With("INSERT INTO t VALUES (1)").Prints("", "migrate add - --name 1")
	s.sql(token, "SELECT count(*) FROM t").gives("1")
}

const endlessMigration = `{"has":"none","name":"1","sql":"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) INSERT INTO t SELECT count(*) FROM n"}`

func TestTheTenantsOfAWorkerListedAsDownAreAwaited(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, network := startCuttableSite(t, devcluster.Config{Coordinators: 1})
	defer s.Kill()
	s.sql(s.create("a", ""), "CREATE TABLE t(n)").gives("")
	tenant := s.showComplete("a")
	other := s.through(tenant.Standbys[0])
	status := func() api.MigrationStatus {
		return bodyOf[api.MigrationStatus](other.admin("GET /v1/migrations", "").is(http.StatusOK))
	}
	network.Split([]string{tenant.Writer}, []string{"coordinator-0"})
	waitUntil(t, "the writer is listed as down", func() bool {
		return slices.ContainsFunc(other.nodes(), func(n api.Node) bool { return n.Name == tenant.Writer && n.State == api.NodeDown })
	})
	other.admin("POST /v1/migrations", endlessMigration).is(http.StatusCreated)
	waitUntil(t, "a writer tells of the tenant", func() bool {
		got := status()
		if got.Unknown == 0 && got.OpenWaiting == 0 {
			t.Fatalf("the status is %+v, while the migration runs", got)
		}
		return got.Unknown == 0
	})
}

func TestARollBackAwaitsAMigrationThatOnePollMissed(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	defer s.Kill()
	s.sql(s.create("a", ""), "CREATE TABLE t(n)").gives("")
	s.admin("POST /v1/migrations", endlessMigration).is(http.StatusCreated)
	worker, err := url.Parse(s.URLs()[0])
	s.must(err)
	ctx, enough := context.WithCancel(t.Context())
	defer enough()
	var polls atomic.Int32
	between := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("after") != "~" {
			httputil.NewSingleHostReverseProxy(worker).ServeHTTP(w, r)
		} else if _, _ = io.WriteString(w, `{"silent_workers": ["worker-1"]}`); polls.Add(1) == 3 {
			enough()
		}
	}))
	defer between.Close()
	for ctx.Err() == nil {
		output, err := exec.CommandContext(ctx, devtest.Binary(t), "migrate", "roll-back", "1", "--yes", "--url", between.URL, "--token", s.AdminToken).CombinedOutput()
		if ctx.Err() == nil && !strings.Contains(string(output), "didn't answer") { // as a starved worker may not
			t.Fatalf("it ended with %v while the migration runs: %s", err, output)
		}
	}
}

func TestARollBackGivesNoCountThatItCouldNotMake(t *testing.T) {
	t.Parallel()
	cluster := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/tenants/a" { // as of its last checkpoint
			_, _ = io.WriteString(w, `{"name": "a", "id": "x", "txid": 5, "stale": true}`)
		} else {
			_, _ = io.WriteString(w, `{"tenants": [{"tenant": "a", "id": "x", "txid": 5}]}`)
		}
	}))
	defer cluster.Close()
	term := devtest.Terminal{T: t}
	term.Prints("unknown, since its writer", "migrate roll-back 1 --dry-run --token t --url", cluster.URL)
}
