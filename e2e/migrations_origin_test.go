package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
)

// folderOf makes a folder of files' names and their text, in turn.
func (s site) folderOf(files ...string) string {
	folder := s.t.TempDir()
	for i := 0; i < len(files); i += 2 {
		s.ok(os.WriteFile(filepath.Join(folder, files[i]), []byte(files[i+1]), 0o600))
	}
	return folder
}

// Each migration notes its own runs, and survives a second one.
func TestNoOriginMakesAMigrationRunTwiceOrNever(t *testing.T) {
	t.Parallel()
	const (
		table, runs = "CREATE TABLE IF NOT EXISTS runs(step)", "SELECT group_concat(step) FROM runs"
		first       = table + "; INSERT INTO runs VALUES (1);"
	)
	s := startSite(t, devcluster.Config{Coordinators: 1})
	folder, path := s.folderOf("1_a.sql", first, "2_b.sql", "INSERT INTO runs VALUES (2)"), filepath.Join(t.TempDir(), "old.db")
	s.plainSQLite(path, first, "SELECT 1")
	file, err := os.ReadFile(path)
	s.ok(err)
	var names []string
	for _, state := range []string{"open", "cold"} {
		s.importFile("imported-"+state, file).is(http.StatusCreated)
		s.admin("POST /v1/tenants/imported-"+state+"/fork", `{"name": "forked-`+state+`"}`).is(http.StatusCreated)
		s.importFile("undeleted-"+state, file).is(http.StatusCreated)
		s.admin("DELETE /v1/tenants/undeleted-"+state, "").is(http.StatusNoContent)
		s.admin("POST /v1/tenants/undeleted-"+state+"/undelete", "").is(http.StatusCreated)
		s.sql(s.create("by-tool-"+state, ""), table, "INSERT INTO runs VALUES (1)", "CREATE TABLE play_evolutions(id)").gives("")
		s.create("plain-"+state, "")
		for _, origin := range []string{"imported-", "forked-", "undeleted-", "by-tool-", "plain-"} {
			names = append(names, origin+state)
			s.sql(s.token(origin+state, ""), "CREATE TABLE own(n)").gives("")
			if state == "cold" {
				s.admin("POST /v1/tenants/"+origin+state+"/sleep", "").is(http.StatusOK)
			}
		}
	}
	s.migrate(false, "may have some of the migrations", "add", folder)
	refusal := s.admin("POST /v1/migrations", fmt.Sprintf(`{"name": "1_a", "sql": %q}`, first)).is(http.StatusConflict)
	for _, name := range names {
		if !strings.Contains(string(refusal.body), name) {
			t.Errorf("the refusal is wrong about %s: %s", name, refusal.body)
		}
	}
	s.migrate(false, "no migration is named", "add", folder, "--has", "1_typo")
	s.migrate(true, "There are no migrations", "status")

	s.migrate(true, "unclear", "add", folder, "--hold")
	s.sql(s.token("imported-open", ""), runs).gives("1")
	s.sql(s.token("imported-open", ""), "INSERT INTO own VALUES (1)").refused(api.Conflict)
	s.migrate(false, "several kinds", "add", folder, "--has", "1_a")
	s.migrate(true, "", "release", "by-tool-open", "--has", "1_a")
	s.migrate(true, "", "release", "by-tool-cold", "--has", "1_a")
	s.migrate(true, "", "release", "plain-open", "--has", "none")
	s.migrate(true, "", "release", "plain-cold", "--has", "none")
	for range 2 {
		s.migrate(true, "", "add", folder, "--has", "1_a")
	}
	s.migrate(false, "can't be changed", "add", folder, "--has", "2_b")
	for _, name := range names {
		s.sql(s.token(name, ""), "INSERT INTO own VALUES (1)", runs).gives("1,2")
	}

	export := s.admin("GET /v1/tenants/imported-cold/export", "").is(http.StatusOK).body
	s.importFile("again?has=1_a", export).refused(api.Conflict)
	s.importFile("again?has=2_b", export).is(http.StatusCreated)
	s.sql(s.token("again", ""), runs).gives("1,2")
}

func TestAFolderIsAddedWholeOrNotAtAll(t *testing.T) {
	t.Parallel()
	const first = "CREATE TABLE IF NOT EXISTS t(n); INSERT INTO t VALUES (1)"
	s := startSite(t, devcluster.Config{Coordinators: 1})
	for name, sql := range map[string]string{"2_empty": "", "2_a space": "SELECT 1", "2_same": first, "2_long": "SELECT 1 -- " + strings.Repeat("<", 1<<20)} {
		s.migrate(false, strings.Replace(name, "2_long", "bytes of SQL", 1), "add", s.folderOf("1_a.sql", first, name+".sql", sql))
		s.migrate(true, "There are no migrations", "status")
	}
}

func TestARollbackAccountsForCopiesAndDeletedTenants(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.migrate(true, "", "add", s.folderOf("1_a.sql", "CREATE TABLE t(n); INSERT INTO t VALUES (7)", "2_cents.sql", "UPDATE t SET n = n * 1000"))
	for _, name := range []string{"acme", "globex"} {
		s.sql(s.create(name, ""), "SELECT n FROM t").gives("7000")
	}
	globex := s.show("globex")
	s.admin("POST /v1/tenants/acme/fork", `{"name": "copy"}`).is(http.StatusCreated)
	s.admin("DELETE /v1/tenants/globex", "").is(http.StatusNoContent)
	s.create("globex", "") // which leaves no tombstone
	s.admin("DELETE /v1/tenants/acme", "").is(http.StatusNoContent)
	for _, text := range []string{
		"The deleted tenant acme keeps 2_cents",
		fmt.Sprintf("undelete globex --id %s --at-txid %d`", globex.ID, globex.TXID-1),
		"run the amended SQL on it yourself",
	} {
		s.migrate(false, text, "roll-back", "2_cents", "--yes")
	}
	s.migrate(false, "never lowers a count", "release", "copy", "--has", "1_a")
	s.admin("POST /v1/tenants/globex/undelete", fmt.Sprintf(`{"as": "back", "at_txid": %d}`, globex.TXID-1)).is(http.StatusCreated)
	s.sql(s.token("back", ""), "SELECT n FROM t").gives("7")
}

func TestAQueryDoesNotGoOnAcrossAnAmendment(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.admin("POST /v1/migrations", `{"name": "a", "sql": "CREATE TABLE t AS SELECT 7000 n"}`).is(http.StatusCreated)
	s.admin("PUT /v1/migrations/a", `{"name": "", "sql": "CREATE TABLE t AS SELECT 700 n"}`).is(http.StatusOK)
	s.create("globex", "")
	for after, want := range map[string]string{"": `"@:1.1"`, "acme@:1": string(api.WrongSchema), "acme@:1.1": "700"} {
		s.admin("POST /v1/query", fmt.Sprintf(`{"all": true, "sql": "SELECT n FROM t", "after": %q}`, after)).has(want)
	}
}

func TestHasSpeaksOnlyForTheTenantsThatItWasSeenToCover(t *testing.T) {
	t.Parallel()
	const table, read = "CREATE TABLE t AS SELECT 7 n", "SELECT n FROM t"
	s := startSite(t, devcluster.Config{Coordinators: 1})
	folder, path := s.folderOf("1_cents.sql", "UPDATE t SET n = n * 100"), filepath.Join(t.TempDir(), "old.db")
	s.plainSQLite(path, table, "SELECT 1")
	file, err := os.ReadFile(path)
	s.ok(err)
	s.importFile("imported", file).is(http.StatusCreated)
	s.admin("PUT /v1/templates/books", string(file)).is(http.StatusCreated)
	s.sql(s.create("by-tool", `{"template": "books"}`), "CREATE TABLE d1_migrations(name)").gives("")
	s.sql(s.create("loaded", ""), table).gives("")
	s.migrate(false, "several kinds", "add", folder, "--has", "1_cents")
	unseen := []string{"imported", "by-tool", "loaded"}
	for _, name := range unseen {
		s.admin("DELETE /v1/tenants/"+name, "").is(http.StatusNoContent)
	}
	s.migrate(false, "would count for none", "add", folder, "--has", "1_cents")

	s.sql(s.create("meant", ""), table).gives("")
	s.admin("POST /v1/tenants/meant/sleep", "").is(http.StatusOK)
	s.migrate(true, "", "add", folder, "--has", "1_cents")
	s.sql(s.token("meant", ""), "UPDATE t SET n = n + 1", read).gives("8")
	s.sql(s.create("later", `{"template": "books"}`), read).gives("700")
	for _, name := range unseen {
		s.admin("POST /v1/tenants/"+name+"/undelete", "").is(http.StatusCreated)
		s.sql(s.token(name, ""), "DELETE FROM t").refused(api.Conflict)
		s.migrate(true, "", "release", name, "--has", "none")
		s.sql(s.token(name, ""), read).gives("700")
	}
}

func TestTheAuditLogNamesEachMigrationThatAFolderAdds(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	long := "CREATE TABLE " + strings.Repeat("t", 2000) + "(n)"
	s.migrate(true, "", "add", s.folderOf("1_a.sql", long, "2_b.sql", "CREATE TABLE b(n)", "3_c.sql", "DROP TABLE b"))
	for _, text := range []string{"1_a", "2_b", "3_c", "DROP TABLE b"} {
		s.soon("the audit log has "+text, func() bool { return strings.Contains(string(s.admin("GET /v1/audit", "").body), text) })
	}
}
