package e2e

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestNoTenantWithTablesTakesAFirstMigrationUnasked(t *testing.T) {
	t.Parallel()
	const read = "SELECT cents FROM t"
	s := startSite(t, devcluster.Config{Coordinators: 1})
	for _, name := range []string{"loaded", "unseen"} {
		s.sql(s.create(name, ""), "CREATE TABLE t AS SELECT 700 cents").gives("")
	}
	s.admin("PUT /v1/templates/books", string(s.admin("GET /v1/tenants/loaded/export", "").is(http.StatusOK).body)).is(http.StatusCreated)
	s.admin("DELETE /v1/tenants/unseen", "").is(http.StatusNoContent)
	folder := s.folderOf("1_cents.sql", "UPDATE t SET cents = cents * 100")
	s.migrate(false, "loaded", "add", folder)
	s.migrate(true, "", "add", folder, "--has", "1_cents")
	s.admin("POST /v1/tenants/unseen/undelete", "").is(http.StatusCreated)
	s.sql(s.token("loaded", ""), read).gives("700")
	s.sql(s.token("unseen", ""), read).gives("700")
	s.sql(s.token("unseen", ""), "DELETE FROM t").refused(api.Conflict)
	s.migrate(true, "the last migration that the tenant has, or none", "status")

	// A template says that its tenants have none, and so do their copies.
	s.create("unused", `{"template": "books"}`)
	s.admin("POST /v1/tenants/unused/fork", `{"name": "forked"}`).is(http.StatusCreated)
	s.create("exported", `{"template": "books"}`)
	s.importFile("imported", s.admin("GET /v1/tenants/exported/export", "").is(http.StatusOK).body).is(http.StatusCreated)
	s.create("undeleted", `{"template": "books"}`)
	s.admin("DELETE /v1/tenants/undeleted", "").is(http.StatusNoContent)
	s.admin("POST /v1/tenants/undeleted/undelete", "").is(http.StatusCreated)
	for _, name := range []string{"unused", "forked", "imported", "undeleted"} {
		s.sql(s.token(name, ""), read).gives("70000")
	}
}

func TestAToolThatGoesOnAfterTheSwitchMakesNoMigrationRunTwice(t *testing.T) {
	t.Parallel()
	const read, cents = "SELECT x FROM t", "UPDATE t SET x = x * 100"
	s := startSite(t, devcluster.Config{Coordinators: 1})
	cli, tokens := s.terminal(), map[string]string{}
	ran := map[string]string{"amended": cents, "edited": cents + " -- before an edit", "idle": ""}
	for name := range ran {
		tokens[name] = s.create(name, "")
		s.sql(tokens[name], "CREATE TABLE __drizzle_migrations AS SELECT 'of an earlier file' hash").gives("")
	}
	cli.With("-- paddock: not for __drizzle_migrations\nCREATE TABLE t AS SELECT 7 x").Prints("", "migrate add - --name 0001_table --has none")
	for name, sql := range ran {
		if sql != "" {
			s.sql(tokens[name], sql, fmt.Sprintf("INSERT INTO __drizzle_migrations VALUES ('%x')", sha256.Sum256([]byte(sql)))).gives("")
		}
		cli.Prints("", "tenant sleep", name)
	}
	cli.With(cents).Prints("", "migrate add - --name 0002_cents")
	cli.With(cents+" + 0").Prints("", "migrate amend 0002_cents -")
	for name, sql := range ran {
		s.sql(tokens[name], read).gives("700")
		if held := s.show(name).Held; (held == api.HeldUnclear) != (sql != "") {
			t.Errorf("%s is held as %q", name, held)
		}
	}
}

func TestAnAmendmentLeavesNoTenantWithTheEarlierSQLUnasked(t *testing.T) {
	t.Parallel()
	const read, bad, good = "SELECT x FROM t", "UPDATE t SET x = x * 1000", "UPDATE t SET x = x * 100"
	s := startSite(t, devcluster.Config{Coordinators: 1})
	cli := s.terminal()
	cli.Prints("", "migrate add", s.folderOf("1_table.sql", "CREATE TABLE t AS SELECT 7 x", "2_cents.sql", bad))
	s.sql(s.create("acme", ""), read).gives("7000")
	file := s.admin("GET /v1/tenants/acme/export", "").is(http.StatusOK).body
	cli.With(good).Fails("such as acme", "migrate amend 2_cents -")
	cli.Prints("", "tenant sleep acme")
	cli.Prints("", "migrate pause 2_cents")
	cli.With(good).Fails("such as acme", "migrate amend 2_cents -")
	cli.Prints("", "migrate resume 2_cents")

	s.admin("DELETE /v1/tenants/acme", "").is(http.StatusNoContent)
	cli.With(good).Prints("", "migrate amend 2_cents -")
	s.admin("POST /v1/tenants/acme/undelete", "").is(http.StatusCreated)
	s.importFile("imported", file).is(http.StatusCreated)
	for _, name := range []string{"acme", "imported"} {
		s.sql(s.token(name, ""), "DELETE FROM t").refused(api.Conflict)
	}

	keeper := s.create("keeper", "")
	s.sql(keeper, read).gives("700")
	cli.Prints("", "migrate pause 2_cents") // which, after an amendment, is still no rollback
	cli.With(good+" + 0").Fails("such as keeper", "migrate amend 2_cents -")
	cli.With(good+" + 0").Prints("", "migrate amend 2_cents - --keep")
	s.sql(keeper, "UPDATE t SET x = x + 1", read).gives("701")

	s.admin("PUT /v1/templates/books", string(s.admin("GET /v1/tenants/keeper/export", "").is(http.StatusOK).body)).is(http.StatusCreated)
	s.admin("DELETE /v1/tenants/keeper", "").is(http.StatusNoContent)
	cli.With(good).Fails("template books", "migrate amend 2_cents -")
}

func TestAMigrationThatLacksAStepOfItsToolsIsRefused(t *testing.T) {
	t.Parallel()
	const django = "BEGIN;\n--\n-- Raw Python operation\n--\n-- THIS OPERATION CANNOT BE WRITTEN AS SQL\nCOMMIT;\n"
	s := startSite(t, devcluster.Config{Coordinators: 1})
	cli, folder := s.terminal(), s.folderOf("1_table.sql", "CREATE TABLE t(x)", "2_fill.sql", django)
	cli.Fails("2_fill: line 5: a comment of Django's", "migrate add", folder)
	cli.Fails("a comment of Django's", "migrate dry-run", folder)
	cli.Fails("a migration in code", "migrate add", s.folderOf("V1__table.sql", "CREATE TABLE t(x)", "V2__fill.sh", "exit 0"))
	cli.Prints("There are no migrations", "migrate status")
	cli.With("CREATE TABLE t(x)").Prints("", "migrate add - --name 1_table")
	cli.With(django).Fails("a comment of Django's", "migrate amend 1_table -")
}

func TestARestoredClusterAsksBeforeItKeepsAVersionThatWasUndoneByHand(t *testing.T) {
	t.Parallel()
	const good = "UPDATE t SET x = x * 100"
	s, place := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
	s.sql(s.create("acme", ""), "CREATE TABLE t AS SELECT 7 x").gives("")
	cli, before := s.terminal(), s.show("acme").TXID
	cli.With("UPDATE t SET x = x * 1000").Prints("", "migrate add - --name cents --has none")
	cli.Prints("", "backup run", place)
	cli.Prints("", fmt.Sprint("tenant restore acme --yes --at-txid ", before)) // which the backup lacks
	s.ok(s.StartAfresh(t.Context()))
	s.AdminToken = s.terminal().Prints("^paddock-admin-", "backup restore-cluster", place)

	cli = s.terminal()
	cli.With(good).Fails("such as acme", "migrate amend cents -")
	cli.Prints("", "migrate roll-back cents --yes")
	cli.With(good).Prints("", "migrate amend cents -")
	cli.Prints("", "migrate confirm")
	cli.Prints("", "migrate resume cents")
	cli.Prints("", "migrate release-all cents")
	s.sql(s.token("acme", ""), "SELECT x FROM t").gives("700")
}

// Release 0.4.0 noted only the place of the step that a commit ran.
func TestARollbackOfAnEarlierReleasesCommitNeedsTheTenantsOwnList(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, _ := startReleased(t, filepath.Join(migratedDir, "0.4.0.tar.gz"), "")
	cli, cold := s.terminal(), s.token("cold", "")
	s.sql(cold, takenSQL).gives("0;1;2;")
	takers := bodyOf[api.TakerList](s.admin("GET /v1/migrations/step-2/tenants", "").is(http.StatusOK)).Tenants
	took := takers[slices.IndexFunc(takers, func(t api.Taker) bool { return t.Tenant == "cold" })]
	s.admin("POST /v1/tenants/cold/restore", fmt.Sprintf(`{"at_txid": %d, "undoes": "step-1"}`, took.TXID-1)).refused(api.Conflict).has("own list")
	s.sql(cold, takenSQL).gives("0;1;2;")
	cli.Prints("", "migrate roll-back step-2 --yes")
	s.sql(cold, takenSQL).gives("0;1;")
}
