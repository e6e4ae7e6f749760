package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestARestoredTenantThatHadNoMigrationYetIsNoUnknownImport(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, place, path := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir(), filepath.Join(t.TempDir(), "books.db")
	const table = "CREATE TABLE t AS SELECT 1 AS v"
	s.plainSQLite(path, table, "SELECT v FROM t")
	file, err := os.ReadFile(path)
	s.must(err)
	s.admin("PUT /v1/templates/books", string(file)).is(http.StatusCreated)
	for name, sql := range map[string][]string{
		"cold": {table}, "past": {table}, "dirty": {table, "CREATE TABLE schema_migrations AS SELECT 1 AS version, 1 AS dirty"},
	} {
		s.sql(s.create(name, ""), sql...).gives("")
		s.admin("POST /v1/tenants/"+name+"/sleep", "").is(http.StatusOK)
	}
	before := fmt.Sprint("--at-txid=", s.show("past").TXID)
	s.admin("POST /v1/migrations", `{"name": "1_cents.up", "sql": "UPDATE t SET v = v * 100"}`).is(http.StatusConflict).has("dirty")
	s.admin("POST /v1/migrations", `{"hold": true, "name": "1_cents.up", "sql": "UPDATE t SET v = v * 100"}`).is(http.StatusCreated)
	s.sql(s.token("past", ""), "SELECT v FROM t").gives("100")
	s.create("unused", `{"template": "books"}`)
	s.importFile("unknown", file).is(http.StatusCreated)
	cli := s.terminal()
	cli.Prints("", "backup run", place)

	restore := func(to site, name string, want api.Hold, flags ...string) (token string) {
		t.Helper()
		to.terminal().Prints("", "backup restore --as "+name+"-copy", append([]string{place, name}, flags...)...)
		token = to.token(name+"-copy", "")
		to.sql(token, "SELECT v FROM t").gives("1")
		if held := to.show(name + "-copy").Held; held != want {
			t.Fatalf("the copy of %s is held as %q, want %q", name, held, want)
		}
		return token
	}
	for name, flags := range map[string][]string{"unused": nil, "cold": nil, "past": {before}} {
		token := restore(s, name, api.HeldRestore, flags...)
		cli.Prints("", "migrate release --stay "+name+"-copy")
		s.sql(token, "UPDATE t SET v = 2 RETURNING v").gives("2")
		cli.Prints("", "migrate release "+name+"-copy")
		s.sql(token, "SELECT v FROM t").gives("200")
	}

	// What was in doubt stays so.
	restore(s, "unknown", api.HeldImport)
	restore(s, "dirty", api.HeldImport)
	cli.Fails("isn't certain", "migrate release dirty-copy")
	other := startSite(t, devcluster.Config{Coordinators: 1})
	other.admin("POST /v1/migrations", `{"name": "0_baseline", "sql": "CREATE TABLE t(v)"}`).is(http.StatusCreated)
	restore(other, "unused", api.HeldImport)
}

func TestARestoreToAfterAMigrationHoldsNoTenantThatSleptThroughIt(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	cli, times := s.terminal(), map[string]time.Time{}
	for _, name := range []string{"paused", "resumed"} {
		s.sql(s.create(name, ""), "CREATE TABLE t AS SELECT 7 v").gives("")
		cli.Prints("", "tenant sleep", name)
	}
	cli.With("UPDATE t SET v = v * 100").Prints("", "migrate add - --name cents --paused")
	times["paused"] = time.Now()
	cli.Prints("", "migrate resume cents")
	times["resumed"] = time.Now()
	for name, when := range times {
		cli.Prints("", "tenant restore --yes --at-time "+when.Format(time.RFC3339Nano), name)
	}
	s.sql(s.token("paused", ""), "UPDATE t SET v = v + 1").refused(api.Conflict)
	s.sql(s.token("resumed", ""), "UPDATE t SET v = v + 1 RETURNING v").gives("701")
}
