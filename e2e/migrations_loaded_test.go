package e2e

import (
	"net/http"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
)

func TestAFirstMigrationOfRowsDoubtsEveryTenantWithTables(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.sql(s.create("own", ""), "CREATE TABLE t(cents)", "INSERT INTO t VALUES(7)").gives("")
	s.sql(s.create("loaded", ""), "PRAGMA foreign_keys=OFF", "BEGIN TRANSACTION", "CREATE TABLE t(cents)", "INSERT INTO t VALUES(700)", "COMMIT",
		"PRAGMA foreign_keys=ON").gives("")
	s.admin("POST /v1/tenants/loaded/sleep", "").is(http.StatusOK)
	folder := s.folderOf("1_cents.sql", "UPDATE t SET cents = cents * 100")
	s.sql(s.create("python", ""), "BEGIN TRANSACTION", "CREATE TABLE t(cents)", `INSERT INTO "t" VALUES(700)`, "COMMIT").gives("")
	s.migrate(false, "imported: loaded", "add", folder)
	s.migrate(true, "", "add", folder, "--hold")
	s.migrate(true, "", "release", "own", "--has", "none")
	s.migrate(true, "", "add", folder, "--has", "1_cents")
	for _, name := range []string{"own", "loaded", "python"} {
		s.sql(s.token(name, ""), "SELECT cents FROM t").gives("700")
	}
}

func TestATenantThatWasLoadedWithSQLTakesNoFirstMigrationUnasked(t *testing.T) {
	t.Parallel()
	const table, read = "CREATE TABLE IF NOT EXISTS t(cents)", "SELECT cents FROM t"
	for has, want := range map[string]string{"2_cents": "700", "none": "70000"} {
		s := startSite(t, devcluster.Config{Coordinators: 1})
		for _, name := range []string{"open", "cold", "deleted"} {
			s.sql(s.create(name, ""), table, "INSERT INTO t VALUES (700)").gives("")
		}
		s.admin("POST /v1/tenants/cold/sleep", "").is(http.StatusOK)
		s.admin("DELETE /v1/tenants/deleted", "").is(http.StatusNoContent)
		s.migrate(false, "with tables and no list", "add", s.folderOf("1_table.sql", table))
		folder := s.folderOf("1_table.sql", table, "2_cents.sql", "UPDATE t SET cents = cents * 100")
		s.migrate(false, "--has NAME", "add", folder)
		s.migrate(true, "unclear", "add", folder, "--hold")
		s.migrate(true, "", "add", folder, "--has", has)
		s.migrate(true, "", "add", folder)
		s.admin("POST /v1/tenants/deleted/undelete", "").is(http.StatusCreated)
		for _, name := range []string{"open", "cold", "deleted"} {
			s.sql(s.token(name, ""), read).gives(want)
		}
	}
}

func TestAHasAfterAPausedHoldDoubtsEveryTenantWithTables(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.sql(s.create("unmarked", ""), "CREATE TABLE t AS SELECT 700 cents").gives("")
	s.importFile("marked", s.admin("GET /v1/tenants/unmarked/export", "").is(http.StatusOK).body).is(http.StatusCreated)
	folder := s.folderOf("1_cents.sql", "UPDATE t SET cents = cents * 100")
	s.migrate(true, "", "add", folder, "--hold", "--paused")
	s.migrate(false, "several kinds", "add", folder, "--paused", "--has", "1_cents")
	s.migrate(true, "", "release", "marked", "--has", "1_cents")
	s.migrate(true, "", "add", folder, "--paused", "--has", "1_cents")
	s.migrate(true, "", "resume", "1_cents")
	s.sql(s.token("unmarked", ""), "SELECT cents FROM t").gives("700")
}

func TestAHasSpeaksForNothingThatComesWhileItsMigrationIsPaused(t *testing.T) {
	t.Parallel()
	const read, cents = "SELECT cents FROM t", "UPDATE t SET cents = cents * 100"
	s := startSite(t, devcluster.Config{Coordinators: 1})
	tokens := map[string]string{}
	for _, name := range []string{"released", "grouped", "idle"} {
		tokens[name] = s.create(name, "")
		s.sql(tokens[name], "CREATE TABLE t AS SELECT 7 cents", "CREATE TABLE gorp_migrations(id)").gives("")
	}
	folder := s.folderOf("1_cents.sql", cents)
	s.migrate(true, "", "add", folder, "--hold", "--paused")
	s.migrate(true, "", "release", "released", "--has", "none")
	s.migrate(true, "", "add", folder, "--paused", "--has", "none")
	for _, name := range []string{"released", "grouped"} {
		s.sql(tokens[name], cents, "INSERT INTO gorp_migrations VALUES ('1_cents.sql')").gives("")
	}
	tokens["loaded"] = s.create("loaded", "")
	s.sql(tokens["loaded"], "PRAGMA foreign_keys=OFF", "BEGIN TRANSACTION", "CREATE TABLE t(cents)", "INSERT INTO t VALUES(700)", "COMMIT",
		"PRAGMA foreign_keys=ON").gives("")
	s.sql(tokens["loaded"], "CREATE INDEX later ON t(cents)").gives("")
	s.migrate(true, "", "resume", "1_cents")
	for name, token := range tokens {
		s.sql(token, read).gives("700")
		if held := s.show(name).Held; (held == api.HeldUnclear) != (name != "idle") {
			t.Errorf("%s is held as %q", name, held)
		}
		s.migrate(true, "", "release", name, "--has", "1_cents")
		s.sql(token, "UPDATE t SET cents = cents + 1", read).gives("701")
	}
}
