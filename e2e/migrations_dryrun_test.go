package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"paddock/internal/deploy/devcluster"
)

func TestADryRunTakesAFolderOrTheStoredMigrations(t *testing.T) {
	t.Parallel()
	s, folder := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
	cli := s.terminal()
	write := func(name, sql string) { s.must(os.WriteFile(filepath.Join(folder, name), []byte(sql), 0o600)) }
	write("1_users.sql", `CREATE TABLE "users"("name")`)
	cli.Prints("no tenant to try it on", "migrate dry-run", folder)
	cli.Prints("", "migrate add", folder)
	acme := s.create("acme", "")
	cli.Prints("nothing to try", "migrate dry-run", folder)
	cli.Prints("hold only names", "migrate dry-run --stored")

	write("2_role.sql", `ALTER TABLE users ADD role`)
	write("3_guest.sql", `UPDATE users SET role = "guest"; UPDATE users SET name = "full_name"`)
	s.migrate(false, `no such column: "guest"`, "dry-run", folder)
	s.sql(acme, "SELECT count(*) FROM pragma_table_info('users')").gives("1")

	cli.Fails("up to 3_guest are stored", "migrate add", folder)
	cli.With(`DELETE FROM imported WHERE "old"`).Fails("has failed", "migrate add - --name 4_tidy")
	s.migrate(false, `3_guest "guest" is no column 3_guest "full_name" is no column 4_tidy not checked`, "dry-run", "--stored")
	cli.With(`UPDATE users SET role = 'guest'`).Fails("has failed", "migrate amend 3_guest -")
	cli.With("CREATE TABLE imported(old)").Prints("hold only names", "migrate dry-run --stored -")
}

func TestADryRunStartsEachFileAnewAndIsFree(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	acme := s.create("acme", "")
	s.sql(acme, "CREATE TABLE clients(name)", "INSERT INTO clients VALUES ('Testa'), ('TESTUDO'), ('Other')").gives("")
	before := s.show("acme").Usage
	s.terminal().Prints(`acme .* ms +4 +ok`, "migrate dry-run", s.folderOf(
		"1_a.sql", "PRAGMA case_sensitive_like = ON; CREATE TEMP TABLE scratch(n); CREATE TABLE log(n); INSERT INTO log VALUES (1)",
		"2_b.sql", "CREATE TEMP TABLE scratch(n); DELETE FROM clients WHERE name LIKE 'test%'; DELETE FROM log"))
	if after := s.show("acme").Usage; after.RowsWritten != before.RowsWritten {
		t.Errorf("the usage went from %+v to %+v", before, after)
	}
	s.sql(acme, "CREATE TABLE log(other)", "SELECT count(*) FROM clients").gives("3")
}
