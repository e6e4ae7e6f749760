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
	s.admin("DELETE /v1/tenants/dirty", "").is(http.StatusNoContent) // so that --has doesn't speak for it
	s.admin("POST /v1/migrations", `{"has": "none", "name": "1_cents.up", "sql": "UPDATE t SET v = v * 100"}`).is(http.StatusCreated)
	s.admin("POST /v1/tenants/dirty/undelete", "").is(http.StatusCreated)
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
	cli, sleepers := s.terminal(), []string{"a", "b", "c", "d", "e", "f"}
	for _, name := range append(sleepers, "paused") {
		s.sql(s.create(name, ""), "CREATE TABLE t AS SELECT 7 v").gives("")
		cli.Prints("", "tenant sleep", name)
	}
	cli.With("UPDATE t SET v = v * 100").Prints("", "migrate add - --name cents --paused --has none")
	paused := time.Now().Format(time.RFC3339Nano)
	cli.Prints("", "migrate resume cents")
	resumed := fmt.Sprintf(`{"at_time": %q}`, time.Now().Format(time.RFC3339Nano))
	cli.Prints("", "tenant restore --yes paused --at-time", paused)
	s.sql(s.token("paused", ""), "UPDATE t SET v = v + 1").refused(api.Conflict)

	s.sql(s.token(sleepers[0], ""), "SELECT v FROM t").gives("700") // so one is sure to be held
	var spared bool
	for _, name := range sleepers {
		restored := bodyOf[api.Tenant](s.admin("POST /v1/tenants/"+name+"/restore", resumed).is(http.StatusOK))
		if s.show(name).Held == "" {
			spared = true
		} else { // which is right only if the restore undid the migration, which a tenant may take just as the restore wakes it
			cli.Prints("", fmt.Sprintf("tenant fork %s %[1]s-undone --at-txid %d", name, restored.UndoTXID))
			if held := s.show(name + "-undone").Held; held != "" {
				t.Errorf("%s is held, though what the restore undid is itself held as %s", name, held)
			}
			s.sql(s.token(name+"-undone", ""), "SELECT v FROM t").gives("700")
			cli.Prints("", "migrate release", name)
		}
		s.sql(s.token(name, ""), "UPDATE t SET v = v + 1 RETURNING v").gives("701")
	}
	if !spared {
		t.Error("every tenant was held")
	}
}
