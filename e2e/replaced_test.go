package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/deploy/process"
	"paddock/internal/storage/s3/s3test"
	"paddock/internal/store/slots"
)

// soon waits for something that takes a few seconds at most.
func (s site) soon(what string, done func() bool) {
	s.t.Helper()
	for start := time.Now(); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			s.t.Fatal("still waiting until", what)
		}
	}
}

// awaitListening waits for a worker that may not get ready.
func (s site) awaitListening(worker *devcluster.Node) {
	s.t.Helper()
	s.soon(worker.Name+" listens", func() bool {
		req, _ := http.NewRequestWithContext(s.t.Context(), http.MethodGet, worker.URL+"/healthz", nil)
		resp, err := s.client.Do(req)
		return err == nil && resp.Body.Close() == nil
	})
}

func copyDirs(nodes []*devcluster.Node, from, to string) error {
	return process.Each(nodes, func(n *devcluster.Node) error {
		if err := os.RemoveAll(n.Dir + to); err != nil {
			return err
		}
		return os.CopyFS(n.Dir+to, os.DirFS(n.Dir+from))
	})
}

func TestRemovingAWorkerNeedsConsentIfAnotherHasLostItsReplica(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Workers: 4, Coordinators: 1})
	token := s.withRow("acme")
	s.awaitStatus(true, "All is well")
	tenant := s.showComplete("acme")
	writer, emptied, third := s.Node(tenant.Writer), s.Node(tenant.Standbys[0]), s.Node(tenant.Standbys[1])
	killAll([]*devcluster.Node{writer, emptied, third})
	s.must(emptied.Wipe())
	s.must(third.Start())
	s.start(emptied)

	remove := "POST /v1/nodes/" + writer.Name + "/remove"
	s.admin(remove, "").refused(api.WouldLoseData).has("acme")
	s.admin("POST /v1/accept-loss", `{"all": true}`).is(http.StatusGatewayTimeout).has("are down or starting: " + writer.Name)
	emptied.Kill()
	s.admin(remove, "").refused(api.WouldLoseData).has("acme")

	s.must(emptied.Start())
	s.start(writer)
	s.awaitStatus(true, "All is well")
	s.sql(token, "SELECT v FROM t").gives("kept")
}

func TestAnOldCopyOfTheStoresServesNothing(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	stores, workers, token := s.Role(api.RoleStore), s.Role(api.RoleWorker), s.withRow("acme")
	stop := func() { s.must(devcluster.StopInOrder(s.Nodes)) }
	s.admin("POST /v1/tenants/acme/sleep", "").is(http.StatusOK)
	stop()
	s.must(copyDirs(stores, "", ".old"))
	s.must(s.Restart(t.Context()))
	s.sql(token, "INSERT INTO t VALUES ('later')").gives("")
	stop()
	s.must(copyDirs(stores, "", ".own"))

	s.must(copyDirs(stores, ".old", ""))
	s.must(os.RemoveAll(filepath.Join(workers[2].Dir, "cluster", "mark"))) // so it must go by the others' word
	s.must(process.Each(s.Nodes, (*devcluster.Node).Start))
	for _, n := range workers {
		s.soon(n.Name+" refuses the copy", func() bool { return strings.Contains(n.LogTail(30), "the storage is an old copy") })
	}

	killAll(stores)
	s.must(copyDirs(stores, ".own", ""))
	s.must(s.Restart(t.Context()))
	s.awaitStatus(true, "All is well")
	s.sql(token, "SELECT v FROM t").gives("kept later")
}

func TestAnOldCopyOfALaterGroupOfStoresServesNothing(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Workers: 1, Stores: 6, Coordinators: 1})
	s.soon("the second group has its slots", func() bool {
		return !strings.Contains(string(s.admin("GET /v1/status", "").body), "still to fetch")
	})
	later, worker, tokens := s.Role(api.RoleStore)[3:], s.Node("worker-0"), s.counters(8)
	s.must(devcluster.StopInOrder(s.Nodes))
	s.must(copyDirs(later, "", ".old"))
	s.must(s.Restart(t.Context()))
	for _, token := range tokens {
		s.sql(token, "UPDATE counter SET n = 1").gives("")
	}
	s.must(devcluster.StopInOrder(s.Nodes))

	s.must(copyDirs(later, ".old", ""))
	s.must(process.Each(s.Nodes, (*devcluster.Node).Start))
	s.soon("the worker refuses the copy", func() bool { return strings.Contains(worker.LogTail(30), "an old copy: its head counter-") })
}

func TestEveryRunningWorkerRefusesAnOldCopyOfALaterGroup(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Stores: 6, Coordinators: 1})
	s.awaitStatus(true, "All is well")
	later, name := s.Role(api.RoleStore)[3:], "t"
	groups, err := slots.First([]string{"a", "b", "c"}).With([]string{"d", "e", "f"})
	s.must(err)
	for !slices.Contains(groups.Owed(1), slots.Of(name)) {
		name += "t"
	}
	s.must(devcluster.StopInOrder(later))
	s.must(copyDirs(later, "", ".old"))
	s.must(s.Restart(t.Context()))
	s.awaitStatus(true, "All is well")
	s.withRow(name) // so at least one worker has written nothing there
	s.admin("POST /v1/tenants/"+name+"/sleep", "").is(http.StatusOK)

	killAll(later)
	s.must(copyDirs(later, ".old", ""))
	s.must(process.Each(later, (*devcluster.Node).Start))
	for _, n := range s.Role(api.RoleWorker) {
		s.soon(n.Name+" refuses the copy", func() bool { return strings.Contains(n.LogTail(30), "the storage is an old copy") })
	}
}

func TestAcceptingALossEndsTheWorkersOnTheFormerDirectories(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	config := devcluster.Config{
		Storage: s3test.Location(s3test.Start(t), "books"), Coordinators: 1,
		Prepare: func(n *devcluster.Node) { n.Env = append(n.Env, s3test.Env...) },
	}
	old := startSite(t, config)
	token := old.withRow("acme")
	old.awaitStatus(true, "All is well")
	secret, err := os.ReadFile(filepath.Join(old.Dir, "secret"))
	old.must(err)
	config.Dir = t.TempDir()
	old.must(os.WriteFile(filepath.Join(config.Dir, "secret"), secret, 0o600))
	s := startSite(t, config)
	s.awaitStatus(false, "acme")
	old.sql(token, "SELECT v FROM t").gives("kept")

	s.admin("POST /v1/accept-loss", `{"all": true}`).is(http.StatusOK)
	for _, n := range old.Role(api.RoleWorker) {
		s.soon(n.Name+" of the old cluster ends", func() bool { return !n.Running() })
	}
	s.sql(token, "SELECT 1").gives("1")
}

func TestADrainedWorkerHandsOverWhatItTookAsALastResort(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	tokens := s.counters(3)
	drain := func() {
		for _, name := range []string{"worker-0", "worker-1"} {
			s.admin("POST /v1/nodes/"+name+"/drain", "").is(http.StatusNoContent)
		}
	}
	drain()
	s.Node("worker-2").Kill()
	for _, token := range tokens {
		s.sql(token, "UPDATE counter SET n = 1 RETURNING n").gives("1")
	}
	s.start(s.Node("worker-2"))
	drain()
	for name, token := range tokens {
		s.sql(token, "SELECT n FROM counter").gives("1")
		if tenant := s.show(name); tenant.Writer != "worker-2" || len(tenant.Standbys) > 0 {
			t.Errorf("after the drain, %+v", tenant)
		}
	}
}

func TestAWorkerOnTheWrongStorageStopsWithoutAHandover(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Workers: 1, Coordinators: 1})
	stores, worker := s.Role(api.RoleStore), s.Node("worker-0")
	s.withRow("acme")
	killAll(stores)
	for _, n := range stores {
		s.must(os.RemoveAll(n.Dir))
	}
	s.must(process.Each(stores, (*devcluster.Node).Start))
	s.soon("the worker refuses the storage", func() bool { return strings.Contains(worker.LogTail(100), "until storage is right") })
	s.must(devcluster.StopInOrder([]*devcluster.Node{worker}))
	if log := worker.LogTail(30); strings.Contains(log, "handing tenants over") {
		t.Errorf("it tried to hand over:\n%s", log)
	}
}
