package e2e

import (
	"fmt"
	"net/http"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestShowMarksWhatIsOldOrHeld(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	acme := s.create("acme", "")
	s.sql(acme, "CREATE TABLE t(v)").gives("")
	file := s.admin("GET /v1/tenants/acme/export", "").is(http.StatusOK).body
	s.admin("POST /v1/migrations", `{"has": "none", "name": "1_more", "sql": "CREATE TABLE more(v)"}`).is(http.StatusCreated)
	s.admin("PUT /v1/tenants/imported", string(file)).is(http.StatusCreated)
	term := devtest.Terminal{T: t, Env: []string{"PADDOCK_TOKEN=" + s.AdminToken}}
	term.Prints(`Held +imported: it takes no write`, "tenant show imported --url "+s.url())

	var open api.Tenant
	waitUntil(t, "its writer describes it, with its standbys", func() bool {
		open = s.show("acme")
		return !open.Stale && len(open.Standbys) == 2
	})
	s.awaitStatus(true, "All is well")
	s.sql(acme, "INSERT INTO t VALUES (1)").gives("")
	killAll([]*devcluster.Node{s.Node(open.Standbys[0]), s.Node(open.Writer)}) // the last member then starts no takeover
	if shown := s.show("acme"); !shown.Stale {
		t.Errorf("without its writer, it is shown as %+v", shown)
	}
	term.Prints(`(?s)doesn't answer.*Txid +\d+ \(at its last checkpoint\)`, "tenant show acme --url "+s.url())
}

func TestANewTenantHasNoneOfItsNamesakesHandovers(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.create("acme", "")
	for _, to := range []string{"worker-0", "worker-1"} {
		s.admin("POST /v1/tenants/acme/move", fmt.Sprintf(`{"to": %q}`, to)).is(http.StatusOK)
	}
	last := s.show("acme").Lease
	s.admin("POST /v1/tenants/acme/purge", "").is(http.StatusNoContent)
	s.sql(s.create("acme", ""), "SELECT 1").gives("1")
	list := bodyOf[api.HandoverList](s.admin("GET /v1/tenants/acme/handovers", "").is(http.StatusOK)).Handovers
	if len(list) == 0 || list[len(list)-1].Lease <= last {
		t.Errorf("the earlier tenant's last lease was %d, and the new one has %+v", last, list)
	}
}
