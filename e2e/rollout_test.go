package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestAMigrationGoesToSomeTenantsFirstAndCanBeRolledBack(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	cli := devtest.Terminal{T: t, Dir: t.TempDir(), Env: []string{"PADDOCK_URL=" + s.URLs()[0], "PADDOCK_TOKEN=" + s.AdminToken}}
	cli.With("CREATE TABLE t(n); INSERT INTO t VALUES (1)").Prints("", "migrate add - --name first")
	var tokens []string
	for i := range 20 {
		tokens = append(tokens, s.create(fmt.Sprint("t", i), ""))
	}
	const rows = "SELECT group_concat(n) FROM t"
	holding := func(want string) (n int) {
		for _, token := range tokens {
			if strings.Contains(string(s.sql(token, rows).is(http.StatusOK).body), `"`+want+`"`) {
				n++
			}
		}
		return n
	}

	cli.With("UPDATE t SET n = n * 1000").Fails("percentage", "migrate add - --name cents --percent 101")
	cli.With("UPDATE t SET n = n * 1000").Prints("only", "migrate add - --name cents --tenant t0,t1")
	if n := holding("1000"); n != 2 {
		t.Fatalf("%d tenants took it, of a list of 2", n)
	}
	cli.With("CREATE TABLE later(n)").Fails("roll-out cents", "migrate add - --name later")
	cli.Prints("", "migrate roll-out cents --percent 50 --tenant t0,t1")
	took := holding("1000")
	if listed := strings.Count(cli.Prints("t0 ", "migrate tenants cents"), "\n"); took < 5 || took > 16 || listed != took {
		t.Fatalf("%d of 20 tenants took it at 50%%, and %d are listed", took, listed)
	}

	s.sql(tokens[0], "INSERT INTO t VALUES (7)").gives("")
	s.admin("POST /v1/tenants/t1/sleep", "").is(http.StatusOK)
	s.admin("POST /v1/tenants/t1/fork", `{"name": "copy"}`).is(http.StatusCreated)
	// Each has also taken the migration after it, which is one record. So are the insert and the fork.
	cli.Prints(`(?s)copy .*isn't known.*t0 +\d+ +\d+ +2\nt1 +\d+ +\d+ +2`, "migrate roll-back cents --dry-run")
	s.sql(tokens[0], rows).gives("1000,7")
	cli.Fails("1 tenants may still have", "migrate roll-back cents")
	s.sql(s.token("copy", ""), rows).gives("1000")
	if n := holding("1"); n != len(tokens) {
		t.Fatalf("%d tenants are as they were", n)
	}

	cli.With("UPDATE t SET n = n * 100").Prints("", "migrate amend cents -")
	cli.Prints("", "migrate roll-out cents --percent 100")
	cli.Prints("", "migrate resume cents")
	if n := holding("1"); n != took {
		t.Fatalf("%d tenants are held, of %d that were restored", n, took)
	}
	cli.Prints("", "migrate release-all cents")
	if n := holding("100"); n != len(tokens) {
		t.Fatalf("%d tenants took the amended migration once", n)
	}

	cli.With("INSERT INTO missing VALUES (1)").Fails("has failed", "migrate add - --name broken --tenant t3")
	s.admin("POST /v1/tenants/t3/sleep", "").is(http.StatusOK)
	s.awaitStatus(true, "broken")
	waitUntil(t, "the metric shows it", func() bool {
		return strings.Contains(string(s.admin("GET /metrics", "").body), "paddock_migrations_stuck 1")
	})
	cli.With("SELECT 1").Prints("", "migrate amend broken -")
	s.awaitStatus(true, "All is well")
}

func TestTheStatusNamesAFailedMigrationAtOnce(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	token := s.create("acme", "")
	s.admin("POST /v1/migrations", `{"name": "broken", "sql": "SELECT * FROM missing"}`).is(http.StatusCreated)
	for range 3 {
		s.admin("POST /v1/tenants/acme/sleep", "").is(http.StatusOK)
		s.admin("POST /v1/migrations/broken/retry", "").is(http.StatusOK)
		s.sql(token, "SELECT 1").gives("1") // it wakes, and tries the migration first
		s.admin("GET /v1/status", "").has("broken")
	}
}
