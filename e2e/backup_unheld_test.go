package e2e

import (
	"net/http"
	"testing"

	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestABackupTakesATenantWhoseLeaseNobodyHolds(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Workers: 1, Coordinators: 1})
	s.withRow("acme") // with no standby, so the row is in storage
	worker := s.Node("worker-0")
	s.must(worker.Wipe())
	s.start(worker)

	place := t.TempDir()
	cli := devtest.Terminal{T: t, Dir: t.TempDir(), Env: []string{"PADDOCK_URL=" + worker.URL, "PADDOCK_TOKEN=" + s.AdminToken}}
	cli.Prints("", "backup run", place)
	s.admin("DELETE /v1/tenants/acme", "").is(http.StatusNoContent)
	cli.Prints("", "backup restore", place, "acme")
	s.sql(s.token("acme", ""), "SELECT v FROM t").gives("kept")
}
