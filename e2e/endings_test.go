package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/deploy/process"
)

func TestAnOldCopyOfStorageRevivesNoToken(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	for name, forget := range map[string]func(*devcluster.Node) error{
		"deleted marks":   func(n *devcluster.Node) error { return os.Remove(filepath.Join(n.Dir, "cluster", "mark")) },
		"new directories": (*devcluster.Node).Wipe,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startSite(t, devcluster.Config{Coordinators: 1})
			stores, revoked, job, kept := s.Role(api.RoleStore), s.withRow("acme"), s.named("job"), s.named("kept")
			s.withRow("other")
			s.admin("DELETE /v1/tenants/other/tokens", "").is(http.StatusNoContent)
			renewed := bodyOf[api.Token](s.admin("POST /v1/tenants/other/tokens", "{}")).Token
			ann := s.token("other", `{"subject": "ann"}`)
			s.admin("POST /v1/tenants/acme/sleep", "").is(http.StatusOK)
			s.admin("POST /v1/tenants/other/sleep", "").is(http.StatusOK)
			s.must(devcluster.StopInOrder(s.Nodes))
			s.must(copyDirs(stores, "", ".old"))
			s.must(s.Restart(t.Context()))

			s.admin("DELETE /v1/tenants/acme/tokens", "").is(http.StatusNoContent)
			s.admin("POST /v1/tenants/acme/sleep", "").is(http.StatusOK)
			s.admin("DELETE /v1/tenants/other/tokens?subject=ann", "").is(http.StatusNoContent)
			s.admin("POST /v1/tenants/other/sleep", "").is(http.StatusOK)
			s.admin("DELETE /v1/tokens/named/job", "").is(http.StatusNoContent)
			first := s.AdminToken
			s.AdminToken = bodyOf[api.Token](s.admin("POST /v1/tokens/admin", "").is(http.StatusOK)).Token
			s.must(devcluster.StopInOrder(s.Nodes))
			s.must(copyDirs(stores, ".old", ""))
			s.must(process.Each(s.Role(api.RoleWorker), forget))
			s.must(process.Each(s.Nodes, (*devcluster.Node).Start))
			for _, n := range s.Role(api.RoleWorker) {
				s.awaitListening(n)
			}
			s.soon("the mended record", func() bool { return s.admin("GET /v1/tokens/named", "").status == http.StatusOK })
			s.must(s.WaitReady(t.Context()))
			s.admin("POST /v1/accept-loss", `{"all": true}`).is(http.StatusOK)

			for _, ended := range []string{revoked, job, first} {
				s.sqlOnAcme(ended, nil, "SELECT 1").refused(api.Unauthorized)
			}
			s.sqlOnAcme(kept, nil, "SELECT v FROM t").gives("kept")
			s.sql(ann, "SELECT 1").refused(api.Unauthorized)
			s.sql(renewed, "SELECT v FROM t").gives("kept")
		})
	}
}

func TestAWorkerThatMissedARevocationHearsOfItFromOneNodeOfAnyRole(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	for _, role := range []string{api.RoleStore, api.RoleCoordinator} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			s := startSite(t, devcluster.Config{Coordinators: 1})
			ended, absent := s.AdminToken, s.Node("worker-2")
			s.must(absent.Stop())
			current := bodyOf[api.Token](s.admin("POST /v1/tokens/admin", "").is(http.StatusOK)).Token
			for _, name := range s.others([]string{absent.Name, s.Role(role)[0].Name}) {
				s.Node(name).Kill()
			}
			s.must(absent.Start())
			s.awaitListening(absent)
			via := viaWorker(t, absent.URL, ended)
			s.soon("the token's end", func() bool { return via.admin("GET /v1/nodes", "").status == http.StatusUnauthorized })
			via.admin("POST /v1/accept-loss", `{"stores": true}`).refused(api.Unauthorized)
			viaWorker(t, absent.URL, current).admin("POST /v1/accept-loss", `{"stores": true}`).refused(api.OutcomeUnknown) // and so it got past its token
		})
	}
}

func TestAWorkerWhoseTermTheCoordinatorsRenewHearsOfARevocation(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, network := startCuttableSite(t, devcluster.Config{Coordinators: 1})
	token, job := s.withRow("acme"), s.named("job")
	s.admin("POST /v1/tenants/acme/move", `{"to": "worker-0"}`).is(http.StatusOK)
	s.awaitStatus(true, "All is well")
	cut, third := viaWorker(t, s.Node("worker-0").URL, s.AdminToken), viaWorker(t, s.Node("worker-2").URL, s.AdminToken)
	defer network.Split(strings.Fields("worker-0 worker-1"), strings.Fields("worker-2 store-0 store-1 store-2"))()
	third.admin("DELETE /v1/tokens/named/job", "").refused(api.OutcomeUnknown)
	s.soon("a refusal of that token alone", func() bool {
		return cut.sql(token, "SELECT 1").status == http.StatusOK && cut.sqlOnAcme(job, nil, "SELECT 1").status != http.StatusOK
	})
}
