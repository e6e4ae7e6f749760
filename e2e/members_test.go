package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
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
		s.sql(tokens["counter-0"], "SELECT n FROM counter").refused(api.Unavailable).has("paddock accept-loss counter-0")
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
		s.admin("POST /v1/accept-loss", `{"all": true}`).is(http.StatusOK).has(`"tenants":["counter-0"]`)
		s.sql(tokens["counter-0"], "SELECT n FROM counter").gives("1")
		s.sql(tokens["counter-1"], "SELECT n FROM counter").gives("0")
		s.awaitStatus(true, "All is well")
	})
}

func TestASecondClusterOnALiveBucketTakesNoOpenTenant(t *testing.T) {
	t.Parallel()
	config := devcluster.Config{
		Storage: s3test.Location(s3test.Start(t), "books"), Coordinators: 1,
		Prepare: func(n *devcluster.Node) { n.Env = append(n.Env, s3test.Env...) },
	}
	first := startSite(t, config)
	token := first.counters(1)["counter-0"]
	const add = "UPDATE counter SET n = n + 1 RETURNING n"
	first.sql(token, add).gives("1")

	secret, err := os.ReadFile(filepath.Join(first.Dir, "secret"))
	first.must(err)
	config.Dir = t.TempDir()
	first.must(os.WriteFile(filepath.Join(config.Dir, "secret"), secret, 0o600))
	second := startSite(t, config)
	second.sql(token, add).refused(api.Unavailable).has("accept-loss")
	second.awaitStatus(false, "counter-0")
	second.Kill()

	first.sql(token, add).gives("2")
	first.Kill()
	first.must(first.Restart(t.Context()))
	first.sql(token, add).gives("3")
}
