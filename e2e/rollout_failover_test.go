package e2e

import (
	"bytes"
	"net/http"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// The tenant's head says nothing of the migration or of the restore, and no request has made its new writer read the log.
func TestARollbackFindsATenantThatHasFailedOver(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	cli := devtest.Terminal{T: t, Dir: t.TempDir(), Env: []string{"PADDOCK_URL=" + s.URLs()[0], "PADDOCK_TOKEN=" + s.AdminToken}}
	failOver := func() {
		s.Node(s.show("a").Writer).Kill()
		if err := s.Restart(t.Context()); err != nil {
			t.Fatal(err)
		}
		waitUntil(t, "every worker answers", func() bool {
			return !bytes.Contains(s.admin("GET /v1/migrations", "").body, []byte("silent_workers"))
		})
	}
	token := s.create("a", "")
	s.sql(token, "CREATE TABLE t(n)", "INSERT INTO t VALUES (1)").is(http.StatusOK)
	cli.With("UPDATE t SET n = n * 1000").Prints("", "migrate add - --name cents --has none")
	cli.Prints("", "migrate pause cents")
	failOver()
	cli.Prints("", "migrate roll-back cents")
	s.sql(token, "SELECT n FROM t").gives("1")

	cli.With("UPDATE t SET n = n * 100").Prints("", "migrate amend cents -")
	failOver()
	cli.Prints("", "migrate release-all cents")
	cli.Prints("", "migrate resume cents")
	s.sql(token, "SELECT n FROM t").gives("100")
}

func TestTheStatusOfMigrationsIsRightOrUnknownAfterAFailover(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1, Workers: 4})
	token := s.create("a", "")
	s.sql(token, "CREATE TABLE t(n)").is(http.StatusOK)
	s.admin("POST /v1/migrations", `{"has":"none","name":"1","sql":"INSERT INTO t VALUES (1)"}`).is(http.StatusCreated)
	s.sql(token, "SELECT n FROM t").gives("1")
	before := s.showComplete("a")
	other := s.through(before.Standbys[0])
	want := func(applied, unknown int) {
		t.Helper()
		got := bodyOf[api.MigrationStatus](other.admin("GET /v1/migrations", "").is(http.StatusOK))
		if got.Tenants != 1 || got.Migrations[0].Applied != applied || got.Unknown != unknown {
			t.Errorf("got %+v, want %d applied and %d unknown", got, applied, unknown)
		}
	}
	s.Node(before.Writer).Kill()
	waitUntil(t, "a standby has taken over", func() bool { return other.show("a").Lease > before.Lease })
	want(1, 0)

	other.sql(token, "INSERT INTO t VALUES (2)").is(http.StatusOK)
	now := other.showComplete("a")
	other = s.through(now.Standbys[0])
	s.Node(now.Writer).Pause()
	s.Node(now.Standbys[1]).Kill()
	want(0, 1)
}
