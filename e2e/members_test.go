package e2e

import (
	"net/http"
	"os"
	"slices"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
)

// unmount kills the workers, and starts them on empty directories. It returns a function that gives one its own again.
func (s site) unmount(workers ...*devcluster.Node) (mount func(*devcluster.Node)) {
	s.t.Helper()
	all := s.Role(api.RoleWorker)
	for _, n := range all {
		n.Pause() // so that none takes over meanwhile
	}
	for _, n := range all {
		n.Kill()
	}
	aside := s.t.TempDir()
	for _, n := range all {
		if slices.Contains(workers, n) {
			s.must(os.Rename(n.Dir, aside+"/"+n.Name))
		}
		s.must(n.Start())
	}
	s.must(s.WaitReady(s.t.Context()))
	return func(n *devcluster.Node) {
		n.Kill()
		s.must(os.RemoveAll(n.Dir))
		s.must(os.Rename(aside+"/"+n.Name, n.Dir))
		s.start(n)
	}
}

func TestWorkersOnOtherDirectoriesLoseNothingWithoutConsent(t *testing.T) {
	s := startSite(t, devcluster.Config{Coordinators: 1})
	workers := s.Role(api.RoleWorker)
	tokens := s.counters(2)
	sleep := func() {
		for name := range tokens {
			s.admin("POST /v1/tenants/"+name+"/sleep", "").is(http.StatusOK)
		}
	}
	sleep()
	s.run("cold tenants need no worker's directory", func(s site) {
		s.unmount(workers...)
		s.awaitStatus(true, "All is well")
		s.sql(tokens["counter-0"], "UPDATE counter SET n = 1 RETURNING n").gives("1")
	})
	s.run("an open tenant waits until the directories return", func(s site) {
		mount := s.unmount(workers...)
		s.awaitStatus(false, "storage their heads: counter-0.") // before anyone has asked for it
		s.sql(tokens["counter-0"], "SELECT n FROM counter").refused(api.Unavailable).has("paddock accept-loss counter-0")
		mount(workers[0])
		mount(workers[1])
		s.sql(tokens["counter-0"], "SELECT n FROM counter").gives("1")
		s.awaitStatus(true, "All is well")
	})
	s.run("or until the operator accepts the loss", func(s site) {
		sleep()
		s.sql(tokens["counter-0"], "UPDATE counter SET n = 2").gives("")
		s.sql(tokens["counter-1"], "UPDATE counter SET n = 2").gives("")
		s.admin("POST /v1/accept-loss", `{"all": true}`).is(http.StatusOK).has(`"tenants":[]`) // and it covers no later loss
		s.unmount(workers...)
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
