package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster/devtest"
)

const migratedDir = "testdata/released/migrations"

const takenSQL = "SELECT taken FROM books"

// The archives hold what each release's own program wrote of tenants in every state of migration, while
// the fourth of five migrations was paused. They are never made again.
func TestEveryReleaseKeepsItsLevelsAndHolds(t *testing.T) {
	t.Parallel()
	if *newRelease != "" {
		saveArchive(t, migratedDir, savingConfig(t, ""), site.fillMigrations)
	}
	type state struct {
		taken string
		held  api.Hold
	}
	const three, five = "0;1;2;", "0;1;2;3;4;"
	third := func() map[string]state {
		return map[string]state{
			"skipper": {three, ""},
			"short":   {three, ""}, "restored": {"0;1;", api.HeldRestore}, "forked": {"0;1;", api.HeldFork}, "imported": {"0;1;", api.HeldImport},
			"short-backup": {three, api.HeldRestore}, "restored-backup": {"0;1;", api.HeldRestore}, "past-backup": {"0;1;", api.HeldRestore}, "deleted": {three, ""},
		}
	}
	for release, tenants := range map[string]map[string]state{
		// Its heads lag behind its logs, so nothing tells the gap before a skip from a lost row.
		"0.1": {"short": {three, api.HeldUnlisted}, "skipper": {three, api.HeldUnclear}},
		"0.2": {
			"skipper": {three, ""},
			"short":   {three, ""}, "restored": {"0;1;", api.HeldRestore}, "forked": {"0;1;", api.HeldFork}, "imported": {"0;1;", api.HeldImport},
			// These are made here, from its backup and its deleted tenant.
			"short-backup": {three, api.HeldRestore}, "restored-backup": {"0;1;", api.HeldImport}, "past-backup": {"0;1;", api.HeldRestore}, "deleted": {three, ""},
		},
		"0.3": third(), "0.3.0": third(), "0.4.0": third(), "0.5.0": third(), "0.6.0": third(),
	} {
		t.Run(release, func(t *testing.T) {
			if release != quickRelease {
				devtest.Long(t)
			}
			atEachLevel(t, filepath.Join(migratedDir, release+".tar.gz"), "", func(s site, facts releasedFacts) {
				t := s.t
				cli, before, shortAt := s.terminal(), facts.History[0].TXID, facts.History[1].TXID
				if place := filepath.Join(s.Dir, backupDir); release != "0.1" {
					cli.Prints("", "backup restore --as short-backup", place, "short")
					cli.Prints("", "backup restore --as restored-backup", place, "restored")
					cli.Prints("", "backup restore --as past-backup", place, "cold", fmt.Sprint("--at-txid=", facts.History[2].TXID))
					s.admin("POST /v1/tenants/deleted/undelete", "").is(http.StatusCreated)
				}
				s.admin("POST /v1/tenants/tail/fork", fmt.Sprintf(`{"name": "past", "at_txid": %d}`, before)).is(http.StatusCreated)
				s.admin("POST /v1/tenants/short/fork", fmt.Sprintf(`{"name": "short-past", "at_txid": %d}`, shortAt)).is(http.StatusCreated)
				tenants["past"], tenants["short-past"] = state{"0;1;", api.HeldFork}, state{three, api.HeldFork}
				if release != "0.1" { // which knew the txid of that step
					tenants["short-past"] = state{three, ""}
				}
				for _, name := range []string{"cold", "tail", "behind"} {
					tenants[name] = state{three, ""}
				}
				tenants["stuck"] = state{"0;1;", ""}

				for name, want := range tenants {
					s.sql(s.token(name, ""), takenSQL).gives(want.taken)
					if got := s.show(name); got.Held != want.held || want.held == "" && got.Migration != strings.Count(want.taken, ";") {
						t.Errorf("got %+v, want %+v", got, want)
					}
				}
				s.admin("GET /v1/migrations", "").has("the year is closed")
				for name, want := range tenants {
					if name == "stuck" || want.held != "" && want.held != api.HeldUnclear { // which is in doubt only of the paused step
						s.sql(s.token(name, ""), "CREATE TABLE too_soon(n)").refused(api.Conflict)
					}
				}
				s.repair("stuck", "DROP TRIGGER closed")
				s.admin("POST /v1/migrations/step-2/retry", "").is(http.StatusOK)
				s.sql(s.token("cold", ""), "DELETE FROM libsql_migrations", "INSERT INTO libsql_migrations VALUES ('step-3', 'never')").gives("")
				if release != "0.1" {
					cli.Prints(`tail +\d+\n`, "migrate tenants step-2")
				}

				cli.Prints("", "migrate resume step-3")
				for name, want := range tenants {
					if want.held != "" {
						s.sql(s.token(name, ""), takenSQL).gives(want.taken)
						release := fmt.Sprintf(`{"tenant": %q}`, name)
						if s.admin("POST /v1/migrations/release", release).status == http.StatusConflict {
							cli.Prints("", "migrate release --has", stepName(strings.Count(want.taken, ";")-1), name)
						}
					}
					if name == "skipper" {
						s.sql(s.token(name, ""), takenSQL).gives("0;1;2;3;")
					} else {
						s.sql(s.token(name, ""), takenSQL).gives(five)
					}
				}
			})
		})
	}
}

func (s site) fillMigrations() releasedFacts {
	facts, tokens := releasedFacts{AdminToken: s.AdminToken}, map[string]string{}
	add := func(step int, more string) {
		s.admin("POST /v1/migrations", fmt.Sprintf(`{"name": %q, "sql": %q%s}`, stepName(step), stepSQL(step), more)).is(http.StatusCreated)
	}
	sleep := func(name string) { s.admin("POST /v1/tenants/"+name+"/sleep", "").is(http.StatusOK) }
	point := func(name string) releasedPoint { return releasedPoint{Tenant: name, TXID: s.show(name).TXID} }
	names := []string{"cold", "tail", "behind", "skipper", "stuck", "short", "restored", "deleted"}
	add(0, "")
	add(1, "")
	before := map[string]releasedPoint{}
	for _, name := range names {
		tokens[name] = s.create(name, "")
		s.sql(tokens[name], takenSQL).gives("0;1;")
		before[name] = point(name)
	}
	sleep("behind")
	s.sql(tokens["stuck"], "CREATE TRIGGER closed BEFORE UPDATE ON books BEGIN SELECT RAISE(ABORT, 'the year is closed'); END").gives("")
	add(2, "")
	add(3, `, "paused": true`)
	add(4, "")
	s.admin("POST /v1/migrations/step-4/skip", `{"tenant": "skipper"}`).is(http.StatusOK)
	const shorten = "DELETE FROM libsql_migrations WHERE name = 'step-2'"
	s.sql(tokens["short"], shorten, takenSQL).gives("0;1;2;")
	facts.History = []releasedPoint{before["tail"], point("short"), before["cold"]}
	for _, name := range []string{"cold", "short", "stuck"} {
		sleep(name)
	}

	s.admin("POST /v1/tenants/restored/restore", fmt.Sprintf(`{"at_txid": %d}`, before["restored"].TXID)).is(http.StatusOK)
	s.admin("POST /v1/tenants/cold/fork", fmt.Sprintf(`{"name": "forked", "at_txid": %d}`, before["cold"].TXID)).is(http.StatusCreated)
	path := filepath.Join(s.t.TempDir(), "books.db")
	s.plainSQLite(path, stepSQL(0)+";"+stepSQL(1), "SELECT 1")
	file, err := os.ReadFile(path)
	s.ok(err)
	s.importFile("imported", file).is(http.StatusCreated)
	s.sql(tokens["deleted"], shorten).gives("")
	s.admin("DELETE /v1/tenants/deleted", "").is(http.StatusNoContent)
	s.terminal().Prints("Snapshot", "backup run", backupDir)

	// A backup checkpoints the open tenants, so these are for the log alone.
	s.admin("POST /v1/tenants/tail/restore", fmt.Sprintf(`{"at_txid": %d}`, before["tail"].TXID)).is(http.StatusOK)
	s.admin("POST /v1/migrations/release", `{"tenant": "tail"}`).is(http.StatusOK)
	return facts
}
