package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/storage/s3/s3test"
)

// unmountWorkers starts every worker again, on an empty directory.
func (s site) unmountWorkers() {
	s.t.Helper()
	workers := s.Role(api.RoleWorker)
	for _, n := range workers {
		n.Pause() // so that none takes over meanwhile
	}
	for _, n := range workers {
		s.must(os.RemoveAll(n.Dir + ".unmounted"))
		s.must(n.Unmount())
	}
	for _, n := range workers {
		s.must(n.Start())
	}
	s.must(s.WaitReady(s.t.Context()))
}

func TestWorkersOnOtherDirectoriesLoseNothingWithoutConsent(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	tokens := s.counters(2)
	sleep := func() {
		for name := range tokens {
			s.admin("POST /v1/tenants/"+name+"/sleep", "").is(http.StatusOK)
		}
	}
	sleep()
	s.run("cold tenants need no worker's directory", func(s site) {
		s.unmountWorkers()
		s.awaitStatus(true, "All is well")
		s.sql(tokens["counter-0"], "UPDATE counter SET n = 1 RETURNING n").gives("1")
	})
	s.run("an open tenant waits until the directories return", func(s site) {
		s.unmountWorkers()
		s.awaitStatus(false, "storage their heads: counter-0.") // before anyone has asked for it
		for _, n := range s.Role(api.RoleWorker)[:2] {
			s.must(n.Remount())
			s.start(n)
		}
		s.sql(tokens["counter-0"], "SELECT n FROM counter").gives("1")
		s.awaitStatus(true, "All is well")
	})
	s.run("or until the operator accepts the loss", func(s site) {
		sleep()
		s.sql(tokens["counter-0"], "UPDATE counter SET n = 2").gives("")
		s.sql(tokens["counter-1"], "UPDATE counter SET n = 2").gives("")
		s.admin("POST /v1/accept-loss", `{"all": true}`).is(http.StatusOK).has(`"tenants":[]`) // and it covers no later loss
		s.unmountWorkers()
		s.admin("POST /v1/accept-loss", `{}`).refused(api.BadRequest)
		s.admin("POST /v1/accept-loss", `{"tenants": ["nobody"]}`).refused(api.TenantNotFound)
		s.admin("POST /v1/accept-loss", `{"tenants": ["counter-1"]}`).is(http.StatusOK).has(`"tenants":["counter-1"]`)
		s.awaitStatus(false, "storage their heads: counter-0.")
		terminal := devtest.Terminal{T: s.t, Dir: s.Dir}
		terminal.Fails("name a tenant, or else give --all", "accept-loss --cluster .")
		terminal.Prints("latest commits:\ncounter-0\n$", "accept-loss --all --cluster .")
		terminal.Prints("nothing was given up", "accept-loss counter-0 --cluster .")
		s.sql(tokens["counter-0"], "SELECT n FROM counter").gives("1")
		s.sql(tokens["counter-1"], "SELECT n FROM counter").gives("0")
		s.awaitStatus(true, "All is well")
	})
}

func TestABucketThatIsSharedOrLacksAHeadLosesNothing(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	var hidden atomic.Bool
	endpoint := s3test.Proxy(t, s3test.Start(t), func(r *http.Request) s3test.Fault {
		if hidden.Load() && r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, "heads/counter-0") {
			return s3test.Missing
		}
		return s3test.None
	})
	config := devcluster.Config{
		Storage: s3test.Location(endpoint, "books"), Coordinators: 1,
		Prepare: func(n *devcluster.Node) { n.Env = append(n.Env, s3test.Env...) },
	}
	first := startSite(t, config)
	token := first.counters(1)["counter-0"]
	const add = "UPDATE counter SET n = n + 1 RETURNING n"
	first.sql(token, add).gives("1")

	// A second cluster has the same workers' names.
	secret, err := os.ReadFile(filepath.Join(first.Dir, "secret"))
	first.must(err)
	config.Dir = t.TempDir()
	first.must(os.WriteFile(filepath.Join(config.Dir, "secret"), secret, 0o600))
	second := startSite(t, config)
	second.sql(token, add).refused(api.Unavailable).has("paddock accept-loss counter-0")
	second.awaitStatus(false, "counter-0")
	second.Kill()

	first.sql(token, add).gives("2")

	// The workers start once while the tenant's head is missing.
	first.Kill()
	hidden.Store(true)
	first.must(first.Restart(t.Context()))
	first.awaitStatus(false, "storage their heads: counter-0.")
	first.Kill()
	hidden.Store(false)
	first.must(first.Restart(t.Context()))
	first.sql(token, add).gives("3")
}
