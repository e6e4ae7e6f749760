package e2e

import (
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestContentFromBeforeTheCountsHistoryTakesEachMigrationOnce(t *testing.T) {
	t.Parallel()
	s, place := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
	cli := s.terminal()
	s.admin("POST /v1/migrations", `{"name": "1_books", "sql": "CREATE TABLE IF NOT EXISTS e(amount); INSERT INTO e VALUES (5)"}`).is(http.StatusCreated)
	token := s.create("acme", "")
	s.sql(token, "INSERT INTO libsql_migrations VALUES ('2_cents', '')").gives("")
	before := s.show("acme").TXID
	s.admin("POST /v1/migrations", `{"name": "2_cents", "sql": "UPDATE e SET amount = amount * 100"}`).is(http.StatusCreated)
	waitUntil(t, "it has both migrations", func() bool { return s.show("acme").Migration == 2 })
	now := fmt.Sprintf(`{"at_txid": %d}`, s.show("acme").TXID)
	for range 130 {
		s.admin("POST /v1/tenants/acme/restore", now).is(http.StatusOK)
	}

	goesOnOnlyWhenTold := func(name string) {
		t.Helper()
		token := s.token(name, "")
		cli.Fails("isn't certain", "migrate release "+name)
		s.admin("POST /v1/tenants/"+name+"/sleep", "").is(http.StatusOK)
		s.sql(token, "SELECT sum(amount) FROM e").gives("5")
		cli.Prints("", "migrate release --has 1_books "+name)
		s.sql(token, "SELECT sum(amount) FROM e").gives("500")
	}
	cli.Prints("", "backup run", place)
	cli.Prints("", "backup restore --as rescued", place, "acme", fmt.Sprint("--at-txid=", before))
	goesOnOnlyWhenTold("rescued")
	s.importFile("imported", s.admin(fmt.Sprint("GET /v1/tenants/acme/export?at_txid=", before), "").is(http.StatusOK).body).is(http.StatusCreated)
	goesOnOnlyWhenTold("imported")
	s.admin("POST /v1/tenants/acme/fork", fmt.Sprintf(`{"name": "forked", "at_txid": %d}`, before)).is(http.StatusCreated)
	goesOnOnlyWhenTold("forked")
	s.admin("POST /v1/tenants/acme/restore", fmt.Sprintf(`{"at_txid": %d}`, before)).is(http.StatusOK)
	goesOnOnlyWhenTold("acme")
	s.admin("DELETE /v1/tenants/acme", "").is(http.StatusNoContent)
	s.admin("POST /v1/tenants/acme/undelete", fmt.Sprintf(`{"as": "revived", "at_txid": %d}`, before)).is(http.StatusCreated)
	goesOnOnlyWhenTold("revived")
}

func TestARollBackNamesAnImportThatMayHaveTheMigration(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.sql(s.create("acme", ""), "CREATE TABLE e(amount)").gives("")
	file := s.admin("GET /v1/tenants/acme/export", "").is(http.StatusOK).body
	s.admin("POST /v1/migrations", `{"has": "none", "name": "1_books", "sql": "CREATE TABLE books(n)"}`).is(http.StatusCreated)
	s.admin("POST /v1/migrations", `{"name": "2_cents", "sql": "UPDATE e SET amount = amount * 100"}`).is(http.StatusCreated)
	s.importFile("stranger", file).is(http.StatusCreated)
	out, err := exec.Command(devtest.Binary(t), "migrate", "roll-back", "2_cents", "--dry-run", "--url", s.URLs()[0], "--token", s.AdminToken).CombinedOutput()
	if err != nil || !strings.Contains(string(out), "stranger stays as it is, and may have 2_cents") {
		t.Fatalf("%v: %s", err, out)
	}
}
