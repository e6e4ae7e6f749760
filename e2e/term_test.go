package e2e

import (
	"net/http"
	"slices"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// others returns the names of all nodes but these.
func (s site) others(these []string) (names []string) {
	for _, n := range s.Nodes {
		if !slices.Contains(these, n.Name) {
			names = append(names, n.Name)
		}
	}
	return names
}

func TestWorkersWhoseLossWasAcceptedAnswerNothingThoughTheyStillRun(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	for name, reached := range map[string][]string{"only each other": nil, "a coordinator that is then wiped": {"coordinator-0"}} {
		t.Run("they reach "+name, func(t *testing.T) {
			t.Parallel()
			s, network := startCuttableSite(t, devcluster.Config{Coordinators: 1})
			token := s.withRow("acme")
			s.awaitStatus(true, "All is well")
			tenant := s.showComplete("acme")
			pair := []string{tenant.Writer, tenant.Standbys[0]}
			old, third := viaWorker(t, s.Node(pair[0]).URL, s.AdminToken), viaWorker(t, s.Node(tenant.Standbys[1]).URL, s.AdminToken)
			heal := network.Split(pair, s.others(append(reached, pair...)))
			old.sql(token, "INSERT INTO t VALUES ('given up')").gives("")

			s.soon("the first removal", func() bool {
				return third.admin("POST /v1/nodes/"+pair[1]+"/remove", "").status == http.StatusNoContent
			})
			third.admin("POST /v1/nodes/"+pair[0]+"/remove", `{"accept_loss": true}`).is(http.StatusNoContent)
			for _, name := range reached {
				s.must(s.Node(name).Wipe())
				s.must(s.Node(name).Start())
			}
			s.soon("the takeover", func() bool { return third.sql(token, "SELECT v FROM t").status == http.StatusOK })
			old.sql(token, "INSERT INTO t VALUES ('would vanish')").refused(api.Unavailable)
			old.sql(token, "SELECT v FROM t").refused(api.Unavailable)
			third.sql(token, "SELECT v FROM t").gives("kept")

			heal()
			for _, name := range pair {
				s.soon(name+" ends", func() bool { return !s.Node(name).Running() })
			}
		})
	}
}

func TestAWorkerThatIsCutOffStopsTakingARevokedTokenAndReturnsByItself(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, network := startCuttableSite(t, devcluster.Config{Coordinators: 1})
	token, job := s.withRow("acme"), s.named("job")
	s.admin("POST /v1/tenants/acme/move", `{"to": "worker-0"}`).is(http.StatusOK)
	s.awaitStatus(true, "All is well")
	pair := []string{"worker-0", "worker-1"}
	cut, third := viaWorker(t, s.Node(pair[0]).URL, s.AdminToken), viaWorker(t, s.Node("worker-2").URL, s.AdminToken)
	heal := network.Split(pair, s.others(pair))
	third.admin("DELETE /v1/tokens/named/job", "").refused(api.OutcomeUnknown)

	s.soon("the term's end", func() bool { return cut.sqlOnAcme(job, nil, "SELECT 1").status == http.StatusServiceUnavailable })
	cut.sql(token, "SELECT 1").refused(api.Unavailable).has("without storage for too long")
	heal()
	s.soon("a new term", func() bool {
		if cut.sqlOnAcme(job, nil, "SELECT 1").status == http.StatusOK {
			t.Fatal("it took the revoked token")
		}
		return cut.sql(token, "SELECT v FROM t").status == http.StatusOK
	})
	cut.sqlOnAcme(job, nil, "SELECT 1").refused(api.Unauthorized)
}
