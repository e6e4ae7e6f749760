package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/fault"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// A diskSite is a cluster whose workers' disks can be made to fail.
type diskSite struct {
	site
	plans, token, writer string
}

func startDiskSite(t *testing.T) diskSite {
	t.Parallel()
	plans := t.TempDir()
	s := diskSite{plans: plans, site: startSite(t, devcluster.Config{Workers: 3, Prepare: func(n *devcluster.Node) {
		n.Env = append(n.Env, "PADDOCK_FAULT_FILE="+filepath.Join(plans, n.Name))
	}})}
	s.token = s.create("books", "")
	s.sql(s.token, "CREATE TABLE t(v, pad)", "INSERT INTO t SELECT 0, randomblob(200) FROM generate_series(1, 20000)").gives("")
	s.writer = s.show("books").Writer
	return s
}

func (s diskSite) set(worker string, plan fault.Plan) {
	s.ok(writeJSON(filepath.Join(s.plans, worker), plan))
}

func (s diskSite) awaitReady(worker string, want int) {
	s.t.Helper()
	for start := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		reply, err := s.client.Get(s.Node(worker).URL + "/readyz")
		s.ok(err)
		s.ok(reply.Body.Close())
		if reply.StatusCode == want {
			return
		}
		if time.Since(start) > time.Minute {
			s.t.Fatalf("%s's /readyz is still %d", worker, reply.StatusCode)
		}
	}
}

func TestAWorkerWithAFullDiskGivesUpItsTenantsIfOthersHaveRoom(t *testing.T) {
	s := startDiskSite(t)
	s.set(s.writer, fault.Plan{FreeDisk: 1})
	s.awaitReady(s.writer, http.StatusServiceUnavailable)
	s.sql(s.token, "UPDATE t SET v = v + 1", "SELECT sum(v) FROM t").gives("20000")
	if now := s.show("books").Writer; now == s.writer {
		t.Errorf("%s is still the writer", now)
	}
	s.awaitStatus(true, s.writer+" (this worker's disk is full)")

	for _, worker := range s.Role("worker") {
		s.set(worker.Name, fault.Plan{FreeDisk: 1})
	}
	s.awaitReady(s.writer, http.StatusOK)
	s.sql(s.create("other", ""), "SELECT 1").gives("1")
	for _, worker := range s.Role("worker") {
		s.set(worker.Name, fault.Plan{})
	}
	s.awaitStatus(true, "All is well")
}

func TestASortThatWouldFillTheDiskIsRefused(t *testing.T) {
	s := startDiskSite(t)
	for _, worker := range s.Role("worker") {
		s.set(worker.Name, fault.Plan{FreeDisk: 140 << 20})
	}
	s.sql(s.token, "UPDATE t SET v = v + 1").gives("")
	s.sql(s.token, "SELECT zeroblob(9999) FROM t ORDER BY pad LIMIT 1 OFFSET 19999").is(http.StatusOK).has("SQLITE_FULL").has("disk can spare")
	s.sql(s.token, "UPDATE t SET v = v + 1", "SELECT sum(v) FROM t").gives("40000")
}

func TestAFullStoreSaysSo(t *testing.T) {
	devtest.Long(t)
	s := startDiskSite(t)
	for _, store := range s.Role("store") {
		s.set(store.Name, fault.Plan{DiskFull: true})
	}
	await := func(want string, text func() string) {
		t.Helper()
		for start := time.Now(); !strings.Contains(text(), want); time.Sleep(100 * time.Millisecond) {
			if time.Since(start) > time.Minute {
				t.Fatalf("no %q in %s", want, text())
			}
		}
	}
	log := func() string { return s.Node("store-1").LogTail(200) }
	s.awaitStatus(false, "Store store-1: its disk is full.")
	await(`"trouble":"its disk is full"`, func() string { return string(s.admin("GET /v1/nodes", "").body) })
	await("its disk is full", log)
	for _, store := range s.Role("store") {
		s.set(store.Name, fault.Plan{})
	}
	await("no longer so: its disk is full", log)
	s.sql(s.create("other", ""), "SELECT 1").gives("1")
}

func TestACallThatTimesOutOnFullStoresSaysSo(t *testing.T) {
	devtest.Long(t)
	s := startDiskSite(t)
	s.seven("deleted", "forked", "tagged")
	for _, store := range s.Role("store") {
		s.set(store.Name, fault.Plan{DiskFull: true})
	}
	s.awaitStatus(false, "its disk is full")
	var calls sync.WaitGroup
	for route, body := range map[string]string{
		"DELETE /v1/tenants/books": "", "DELETE /v1/tenants/deleted": "", "POST /v1/tenants/forked/fork": `{"name": "copy"}`,
		"PUT /v1/tenants/tagged/tags/closed": "{}", "PUT /v1/groups/default/tags/all": "{}",
	} {
		calls.Go(func() {
			if said := string(s.admin(route, body).body); !strings.Contains(said, "disks are full: store-") {
				t.Errorf("%s gave %s", route, said)
			}
		})
	}
	calls.Wait()
}

func TestAStartOnAFullDiskDropsTheCache(t *testing.T) {
	s := startDiskSite(t)
	worker := s.Node(s.writer)
	worker.Kill()
	left := filepath.Join(worker.Dir, "pages", "left")
	s.ok(os.WriteFile(left, nil, 0o600))
	s.set(s.writer, fault.Plan{FreeDisk: 1})
	s.ok(worker.Start())
	for start := time.Now(); !strings.Contains(worker.LogTail(50), "the disk is in trouble"); time.Sleep(100 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatalf("the worker hasn't noticed:\n%s", worker.LogTail(50))
		}
	}
	if _, err := os.Stat(left); err == nil {
		t.Error("the cache's folder is still there")
	}
}

func TestAWorkerWhoseDiskHangsIsNotReady(t *testing.T) {
	devtest.Long(t)
	s := startDiskSite(t)
	s.admin("POST /v1/tenants/books/sleep", "").is(http.StatusOK) // so that only the worker's own probe can tell
	s.set(s.writer, fault.Plan{SyncDelay: 20 * time.Second})
	s.awaitReady(s.writer, http.StatusServiceUnavailable)
	s.awaitStatus(true, s.writer+" (this worker's disk doesn't answer)")
	s.set(s.writer, fault.Plan{})
	s.awaitReady(s.writer, http.StatusOK)
}

func TestAWorkerWhoseReadsHangGivesUpItsTenants(t *testing.T) {
	devtest.Long(t)
	s := startDiskSite(t)
	sick, other := s.Node(s.writer), s.Node("worker-0")
	if other == sick {
		other = s.Node("worker-1")
	}
	through := viaWorker(t, other.URL, s.AdminToken)
	s.set(s.writer, fault.Plan{ReadDelay: time.Hour})
	defer sick.Kill()
	waitUntil(t, "the worker has met its disk", func() bool {
		through.admin("POST /v1/tenants/books/sleep", "") // the worker keeps its file in the disk cache
		through.admin("POST /v1/tenants/books/move", `{"to":"`+s.writer+`"}`)
		through.sql(s.token, "SELECT sum(v) FROM t")
		return strings.Contains(sick.LogTail(200), "disk doesn't answer")
	})
	s.awaitReady(s.writer, http.StatusServiceUnavailable)
	through.sql(s.token, "UPDATE t SET v = v + 1", "SELECT sum(v) FROM t").gives("20000")
	if now := through.show("books").Writer; now == s.writer {
		t.Errorf("%s is still the writer", now)
	}
}

func TestRequestsAtAWriterWhoseDiskHasJustHungAreAnswered(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	for name, sql := range map[string]string{
		"a large change":   "INSERT INTO t VALUES (0, randomblob(1500000)) RETURNING 20000",
		"a read of a file": "SELECT count(pad) FROM t",
	} {
		t.Run(name, func(t *testing.T) {
			s := startDiskSite(t)
			sick := s.Node(s.writer)
			direct := viaWorker(t, sick.URL, s.AdminToken)
			direct.client.Timeout = time.Minute
			s.admin("POST /v1/tenants/books/sleep", "").is(http.StatusOK) // the worker keeps its file in the disk cache
			s.admin("POST /v1/tenants/books/move", `{"to":"`+s.writer+`"}`).is(http.StatusOK)
			direct.sql(s.token, "SELECT v FROM t LIMIT 1").gives("0")
			s.set(s.writer, fault.Plan{ReadDelay: time.Hour, WriteDelay: time.Hour, SyncDelay: time.Hour})
			defer sick.Kill()
			time.Sleep(time.Second) // for the plan to be read, and well before the hang is noticed
			direct.sql(s.token, sql).gives("20000")
		})
	}
}

func TestAFullStoreIsNotListedAsUp(t *testing.T) {
	s := startDiskSite(t)
	listed := func(state string) func() bool {
		return func() bool {
			return slices.ContainsFunc(s.nodes(), func(n api.Node) bool { return n.Name == "store-1" && n.State == state })
		}
	}
	s.soon("it is up", listed(api.NodeUp))
	s.set("store-1", fault.Plan{DiskFull: true})
	s.soon("it is no longer up", func() bool {
		s.admin("POST /v1/tenants/books/sleep", "") // which writes to it
		s.sql(s.token, "INSERT INTO t VALUES (1, 1)")
		return listed(api.NodeCatchingUp)()
	})
	s.set("store-1", fault.Plan{})
	s.soon("it is up again", listed(api.NodeUp))
}
