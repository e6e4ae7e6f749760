package e2e

import (
	"net/http"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// It keeps a core busy.
func TestAHandoverInAMigrationServesWhatWasPromised(t *testing.T) {
	devtest.Long(t)
	s := startSite(t, devcluster.Config{Coordinators: 1})
	open, cold := s.create("open", ""), s.create("cold", "")
	for _, token := range []string{open, cold} {
		s.sql(token, "CREATE TABLE t(v)", "INSERT INTO t VALUES (1)").is(http.StatusOK)
	}
	s.admin("POST /v1/tenants/cold/sleep", "").is(http.StatusOK)
	s.admin("POST /v1/migrations", `{"has":"none","name":"endless","sql":"UPDATE t SET v = 2; `+
		`WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n) SELECT count(*) FROM n"}`).is(http.StatusCreated)
	waiting := func() int {
		return bodyOf[api.MigrationStatus](s.admin("GET /v1/migrations", "").is(http.StatusOK)).OpenWaiting
	}
	for _, end := range []func(*devcluster.Node){func(n *devcluster.Node) { s.ok(n.Stop()) }, (*devcluster.Node).Kill} {
		s.awaitStatus(true, "")
		end(s.Node(s.show("open").Writer))
		s.sql(open, "SELECT v FROM t").gives("1")
		if waiting() == 0 {
			t.Fatal("the tenant serves the old schema, and isn't counted")
		}
		s.ok(s.Restart(t.Context()))
	}

	s.admin("DELETE /v1/tenants/open", "").is(http.StatusNoContent)
	s.migrate(true, "", "resume", "endless") // from now on no request may see the old schema
	s.admin("POST /v1/tenants/cold/move", `{"to":"worker-0"}`).is(http.StatusOK)
	s.Node("worker-0").Kill()
	// It is 504 if an attempt went to the dead worker.
	if r := s.sql(cold, "SELECT v FROM t"); r.status != http.StatusServiceUnavailable && r.status != http.StatusGatewayTimeout {
		t.Errorf("a tenant that lacks a promised migration answered %d %s", r.status, r.body)
	}
}
