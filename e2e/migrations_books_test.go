package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// Whatever an operator ordinarily does, amounts become cents once.
func TestMigrationsNeverDamageBooks(t *testing.T) {
	t.Parallel()
	const amounts = "SELECT group_concat(amount) FROM entries"
	s, dir := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
	folder, shell := filepath.Join(dir, "migrations"), devtest.Terminal{T: t}
	write := func(name, sql string) {
		path := filepath.Join(folder, name)
		s.ok(os.MkdirAll(filepath.Dir(path), 0o700))
		s.ok(os.WriteFile(path, []byte(sql), 0o600))
	}
	acme := s.create("acme", "")
	write("1_entries.up.sql", "CREATE TABLE IF NOT EXISTS entries(amount);")
	write("1_entries.down.sql", "DROP TABLE entries;")
	s.migrate(true, "Left out 1", "add", folder)
	s.sql(acme, "INSERT INTO entries VALUES (7)").gives("")
	dollars := fmt.Sprint(s.show("acme").TXID)

	write("2_cents.sql", "-- +goose Up\rUPDATE entries SET amount = amount * 100;\r-- +goose Down\rUPDATE entries SET amount = amount / 100;\r")
	write("10_fee/migration.sql", "-- a cent more\r\nUPDATE entries SET amount = amount + 1;\r\n")
	write("11_unclear.sql", "SELECT 1;\n-- Down\nDROP TABLE entries;\n")
	s.migrate(false, "11_unclear.sql: line 3", "add", folder)
	s.sql(acme, amounts).gives("7")
	s.ok(os.Remove(filepath.Join(folder, "11_unclear.sql")))
	s.migrate(true, "10_fee 1 0 0", "add", folder)
	s.migrate(true, "10_fee 1 0 0", "add", folder)
	s.sql(acme, amounts).gives("701")

	s.run("a lost list", func(s site) {
		s.sql(acme, "DROP TABLE libsql_migrations").gives("")
		s.Node(s.show("acme").Writer).Kill()
		s.sql(acme, amounts).gives("701")
		s.sql(acme, "DROP TABLE libsql_migrations").gives("")
		copied := bodyOf[api.Tenant](s.importFile("copy", s.admin("GET /v1/tenants/acme/export", "").is(http.StatusOK).body).is(http.StatusCreated))
		if copied.Held != "" {
			s.t.Errorf("the import of an export is %+v", copied)
		}
		s.sql(s.token("copy", ""), amounts).gives("701")
	})
	s.run("the past", func(s site) {
		shell.Prints("paddock migrate release look", "tenant fork acme look --cluster", s.Dir, "--at-txid", dollars)
		shell.Prints("paddock migrate release acme", "tenant restore acme --cluster", s.Dir, "--at-txid", dollars)
		s.admin("POST /v1/tenants/acme/sleep", "").is(http.StatusOK)
		s.migrate(true, "acme 2_cents restored look 2_cents forked", "add", folder)
		s.sql(s.token("look", ""), amounts).gives("7")
		s.sql(acme, "INSERT INTO entries VALUES (800)").refused(api.Conflict)
		s.migrate(true, "", "release", "--stay", "acme")
		s.sql(acme, "INSERT INTO entries VALUES (8)", amounts).gives("7,8")
		s.migrate(true, "", "release", "acme")
		s.sql(acme, amounts).gives("701,801")
	})
	s.run("a dump", func(s site) {
		const rows = "INSERT INTO entries VALUES(5);\n"
		const tables = "CREATE TABLE IF NOT EXISTS \"entries\"(amount);\n" + rows
		loaded := s.create("loaded", "")
		for _, dump := range []string{"PRAGMA foreign_keys=OFF;\nBEGIN TRANSACTION;\n" + tables + "COMMIT;\n", "PRAGMA defer_foreign_keys=TRUE;\n" + tables} {
			for _, script := range []string{dump, dump + "PRAGMA user_version=1;\n"} {
				shell.With(script).Fails("paddock tenant import", "shell loaded --cluster", s.Dir)
			}
		}
		shell.With("PRAGMA defer_foreign_keys=TRUE;\n"+rows+"-- end of dump\n").Prints("", "shell loaded --cluster", s.Dir)
		s.sql(loaded, amounts).gives("5")
	})
	s.run("imports", func(s site) {
		path := filepath.Join(dir, "cents.db")
		s.plainSQLite(path, "CREATE TABLE entries(amount); INSERT INTO entries VALUES (700)", "SELECT 1")
		shell.Prints("Created said", "tenant import said --has 2_cents --cluster", s.Dir, path)
		s.sql(s.token("said", ""), amounts).gives("701")

		shell.Prints("doesn't say which migrations", "tenant import unsaid --cluster", s.Dir, path)
		unsaid := s.token("unsaid", "")
		s.sql(unsaid, "INSERT INTO entries VALUES (1)").refused(api.Conflict)
		s.migrate(false, "--has NAME", "release", "unsaid")
		for _, name := range []string{"1_entries.up", "2_cents"} {
			s.migrate(true, "", "skip", name, "unsaid")
			s.sql(unsaid, "INSERT INTO entries VALUES (1)").refused(api.Conflict)
			s.sql(unsaid, amounts).gives("700")
		}
		s.migrate(true, "", "release", "unsaid")
		s.sql(unsaid, amounts).gives("701")

		s.send(s.AdminToken, "PUT /v1/tenants/typo?has=2_cent", "SQLite format 3\x00").refused(api.NotFound)
	})
}
