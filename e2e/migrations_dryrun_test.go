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
