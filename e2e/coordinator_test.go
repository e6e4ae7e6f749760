package e2e

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func (s site) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s site) nodes() []api.Node {
	s.t.Helper()
	return bodyOf[api.NodeList](s.admin("GET /v1/nodes", "").is(http.StatusOK)).Nodes
}

func TestTenantsAreServedWithNoCoordinator(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Workers: 4})
	warm, cold := s.create("warm", ""), s.create("cold", "")
	for _, token := range []string{warm, cold} {
		s.sql(token, "CREATE TABLE t(n)", "INSERT INTO t VALUES (1)").gives("")
	}
	s.admin("POST /v1/tenants/cold/sleep", "").is(http.StatusOK)
	s.admin("POST /v1/nodes/worker-3/drain", "").is(http.StatusNoContent)
	writer := s.Node(s.show("warm").Writer)
	waitUntil(t, "the writer has saved its view", func() bool {
		_, err := os.Stat(writer.Dir + "/cluster/view")
		return err == nil
	})
	for _, c := range s.Role("coordinator") {
		s.must(c.Wipe())
	}

	writer.Kill()
	s.sql(warm, "INSERT INTO t VALUES (2)", "SELECT sum(n) FROM t").gives("3")
	s.sql(cold, "INSERT INTO t VALUES (3)", "SELECT sum(n) FROM t").gives("4")
	s.must(writer.Start())
	viaWorker(t, writer.URL, s.AdminToken).sql(warm, "SELECT sum(n) FROM t").gives("3")

	s.must(s.Restart(t.Context()))
	s.awaitStatus(true, "")
	waitUntil(t, "worker-3 is known to be drained still", func() bool {
		return slices.ContainsFunc(s.nodes(), func(n api.Node) bool { return n.Name == "worker-3" && n.State == api.NodeDrained })
	})
	_, err := s.AddWorker(t.Context())
	s.must(err)
}

// One standby was away while the coordinators began afresh and the other joined, so no coordinator ever listed both.
func TestStandbysThatNoCoordinatorIntroducedTakeOver(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Workers: 2, Coordinators: 1})
	writer, away, coordinator := s.Node("worker-0"), s.Node("worker-1"), s.Node("coordinator-0")
	token := s.create("acme", "")
	s.sql(token, "CREATE TABLE t AS SELECT 1 AS n").gives("")
	s.admin("POST /v1/tenants/acme/sleep", "").is(http.StatusOK)
	s.must(away.Stop())
	s.must(coordinator.Wipe())
	s.must(coordinator.Start())
	added, err := s.AddWorker(t.Context())
	s.must(err)
	coordinator.Kill()
	s.must(away.Start())

	through := viaWorker(t, writer.URL, s.AdminToken)
	waitUntil(t, "both stand by", func() bool {
		through.admin("POST /v1/tenants/acme/move", `{"to":"worker-0"}`).is(http.StatusOK)
		return len(through.show("acme").Standbys) == 2
	})
	through.sql(token, "INSERT INTO t VALUES (2)").gives("")
	writer.Kill()
	for _, standby := range []*devcluster.Node{away, added} {
		viaWorker(t, standby.URL, s.AdminToken).sql(token, "SELECT sum(n) FROM t").gives("3")
	}
}

func TestAReplacedStoreThatWakesUpStops(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{})
	token := s.create("acme", "")
	s.sql(token, "CREATE TABLE t AS SELECT 1").gives("")
	old := s.Node("store-1")
	old.Pause()
	addr := s.SpareAddr()
	replacement := startProgram(t, slices.Concat(old.Argv, []string{"--dir", t.TempDir(), "--peer-listen", addr, "--peer-advertise", addr, "--metrics-listen="})...)
	waitUntil(t, "the replacement has caught up", func() bool { return strings.Contains(replacement.LogTail(50), "caught up") })

	old.Resume()
	waitUntil(t, "the old store stops", func() bool { return !old.Running() })
	s.awaitStatus(true, "")
	s.Node("store-0").Kill()
	s.admin("POST /v1/tenants/acme/sleep", "").is(http.StatusOK)
	s.sql(token, "SELECT * FROM t").gives("1")
}

func TestAWokenProcessStopsAndItsReplacementStaysThoughOthersHaveRestarted(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	for _, name := range []string{"worker-2", "store-2"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startSite(t, devcluster.Config{Coordinators: 1})
			old, addr := s.Node(name), s.SpareAddr()
			elsewhere := []string{"--dir", t.TempDir(), "--peer-listen", addr, "--peer-advertise", addr}
			if clients := s.SpareAddr(); old.Role == "worker" {
				elsewhere = append(elsewhere, "--listen", clients, "--url", "http://"+clients)
			} else {
				elsewhere = append(elsewhere, "--metrics-listen=")
			}
			awaitRedundancy := func() {
				waitUntil(t, "the cluster is redundant, with every node up", func() bool {
					status := s.sendTo(s.Node("worker-0").URL, s.AdminToken, "GET /v1/status", "")
					return bodyOf[api.Status](status).Redundant && len(bodyOf[api.Status](status).Problems) == 0
				})
			}
			old.Pause()
			replacement := startProgram(t, slices.Concat(old.Argv, elsewhere)...)
			waitUntil(t, "the replacement serves", func() bool {
				log := replacement.LogTail(50)
				return strings.Contains(log, "caught up") || strings.Contains(log, "msg=serving")
			})
			awaitRedundancy()
			for _, other := range []string{"coordinator-0", "worker-1", "store-0"} {
				s.Node(other).Kill()
				s.must(s.Node(other).Start())
				awaitRedundancy()
			}
			old.Resume()
			waitUntil(t, "the old process stops", func() bool { return !old.Running() })
			if awaitRedundancy(); !replacement.Running() {
				t.Fatal("the replacement has stopped too:", replacement.LogTail(3))
			}
		})
	}
}

func TestTheBalancerFillsANewWorker(t *testing.T) {
	devtest.Long(t)
	const tenants = 120
	s := startSite(t, devcluster.Config{Workers: 2, Coordinators: 1})
	var tokens []string
	for i := range tenants {
		tokens = append(tokens, s.create(fmt.Sprint("t", i), ""))
		s.sql(tokens[i], fmt.Sprint("CREATE TABLE t AS SELECT ", i)).gives("")
	}
	added, err := s.AddWorker(t.Context())
	s.must(err)
	waitUntil(t, "the new worker has its share", func() bool {
		return slices.ContainsFunc(s.nodes(), func(n api.Node) bool { return n.Name == added.Name && n.OpenTenants >= tenants/5 })
	})
	for i, token := range tokens {
		s.sql(token, "SELECT * FROM t").gives(fmt.Sprint(i))
	}
}
