package e2e

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestAnotherToolsTableOnlySuggestsWhatToDeclare(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	const (
		read, write = "SELECT n FROM t", "UPDATE t SET n = n RETURNING n"
		one         = "CREATE TABLE t AS SELECT 7 n; CREATE TABLE schema_migrations AS SELECT 1 version, 0 dirty"
		two         = "CREATE TABLE t AS SELECT 700 n; CREATE TABLE schema_migrations AS SELECT 2 version, 0 dirty"
	)
	s := startSite(t, devcluster.Config{Coordinators: 1})
	cli := s.terminal()
	folder := s.folderOf("1_t.up.sql", "CREATE TABLE IF NOT EXISTS t(n)", "2_cents.up.sql", "UPDATE t SET n = n * 100", "3_fee.up.sql", "UPDATE t SET n = n + 1")
	fill := func(name, options, sql string) {
		s.sql(s.create(name, options), strings.Split(sql, ";")...).gives("")
		cli.Prints("", "tenant sleep", name)
	}
	fill("acme", "", two)
	cli.Fails("suggest --has 2_cents.up for 1 tenants", "migrate add", folder)
	deploy := bodyOf[api.Token](s.admin("PUT /v1/tokens/named/deploy", `{"scopes": ["migrate"]}`).is(http.StatusCreated)).Token
	cli.Fails("suggest FOLDER` reads", "migrate add --token", deploy, folder)

	// Tenants that differ get no one answer.
	fill("older", "", one)
	fill("dirty", "", strings.Replace(two, "0 dirty", "1 dirty", 1))
	cli.Fails("differ, or leave doubt", "migrate add", folder)
	cli.Prints("There are no migrations", "migrate status")
	cli.Prints("", "migrate add --hold", folder)
	s.sql(s.token("acme", ""), write).refused(api.Conflict)
	cli.Prints(`^paddock migrate release acme --has 2_cents.up\n# dirty: .*\npaddock migrate release older --has 1_t.up`, "migrate suggest")
	cli.Prints("", "migrate add --has 2_cents.up", folder)
	for name, has := range map[string]string{"older": "1_t.up", "dirty": "2_cents.up"} { // whose tables contradict that
		s.sql(s.token(name, ""), write).refused(api.Conflict)
		cli.Prints("", "migrate release --has", has, name)
	}
	for _, name := range []string{"acme", "older", "dirty"} {
		s.sql(s.token(name, ""), write).gives("701")
	}
	cli.Prints("^# No tenant", "migrate suggest", folder)

	// That answer speaks for no later import, and for no template.
	path := filepath.Join(t.TempDir(), "old.db")
	s.plainSQLite(path, one, "SELECT 1")
	cli.Fails("say --has 1_t.up", "tenant import late --has none", path)
	cli.Prints("suggests: paddock migrate release late --has 1_t.up", "tenant import late", path)
	cli.Prints("", "template create books", path)
	s.create("born", `{"template": "books"}`)
	for _, name := range []string{"late", "born"} {
		s.sql(s.token(name, ""), write).refused(api.Conflict)
		cli.Prints("", "migrate release --has 1_t.up", name)
		s.sql(s.token(name, ""), read).gives("701")
	}
}
