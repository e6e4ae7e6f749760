package e2e

import (
	"net/http"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestUndelete(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	cli := devtest.Terminal{T: t, Dir: t.TempDir(), Env: []string{"PADDOCK_URL=" + s.URLs()[0], "PADDOCK_TOKEN=" + s.AdminToken}}
	const rows = "SELECT group_concat(n) FROM t"
	fill := func(token, n string) siteReply {
		return s.sql(token, "CREATE TABLE IF NOT EXISTS t(n, scan)", "INSERT INTO t VALUES ("+n+", randomblob(50000))").is(http.StatusOK)
	}

	s.admin("POST /v1/migrations", `{"name": "counted", "sql": "CREATE TABLE runs(n); INSERT INTO runs VALUES (1)"}`).is(http.StatusCreated)
	first := s.create("acme", "")
	s.admin("PUT /v1/tenants/acme/limits", `{"sql_time_ms": 4321}`).is(http.StatusOK)
	early := fill(first, "1").header.Get(api.HeaderTXID)
	fill(first, "2") // only in the log when it is deleted
	old := s.show("acme")
	cli.Prints("undelete acme", "tenant delete acme")
	s.sql(first, rows).refused(api.TenantNotFound)
	s.Kill()
	if err := s.Restart(t.Context()); err != nil {
		t.Fatal(err)
	}
	cli.Prints("Created acme", "tenant undelete acme")
	s.sql(first, rows).refused(api.Unauthorized)
	second := s.token("acme", "")
	s.sql(second, rows).gives("1,2")
	s.sql(second, "SELECT count(*) FROM runs").gives("1")
	if now := s.show("acme"); now.ID == old.ID || now.Limits != old.Limits {
		t.Fatalf("it was %+v, and is %+v", old, now)
	}

	fill(second, "3")
	cli.Prints("Deleted", "tenant delete acme")
	fill(s.create("acme", ""), "4")
	cli.Fails("another name", "tenant undelete acme")
	cli.Prints("Created latest", "tenant undelete acme --as latest")
	cli.Prints("Created earliest", "tenant undelete acme --as earliest --id "+old.ID+" --at-txid "+early)
	cli.Fails("OUT_OF_RANGE", "tenant undelete acme --as never --at-txid 999")
	s.sql(s.token("latest", ""), rows).gives("1,2,3")
	s.sql(s.token("earliest", ""), rows).gives("1")
	cli.Prints(`(?s)acme +`+old.ID+`.*acme `, "tenant deleted")

	cli.Prints("Purged", "tenant delete acme --purge")
	cli.Fails("no such deleted tenant", "tenant undelete acme")
	cli.Fails("TENANT_NOT_FOUND", "tenant delete acme --purge")
	s.sql(s.token("latest", ""), rows).gives("1,2,3")

	s.admin("PUT /v1/settings", `{"retention_s": 1}`).is(http.StatusOK)
	cli.Prints("Deleted", "tenant delete latest")
	s.admin("POST /v1/tenants/latest/undelete", `{"as": "earliest"}`).refused(api.AlreadyExists)
	for start := time.Now(); len(bodyOf[api.DeletedList](s.admin("GET /v1/deleted", "")).Tenants) > 0; time.Sleep(200 * time.Millisecond) {
		if time.Since(start) > 2*time.Minute {
			t.Fatal("it is kept past the retention")
		}
	}
}
