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

func TestEveryCopyOfACorrectedTenantIsHeldOnlyWhereItsCorrectionIsLacking(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	own, lacking, place := startSite(t, devcluster.Config{Coordinators: 1}), startSite(t, devcluster.Config{Coordinators: 1, Workers: 4}), t.TempDir()
	for _, s := range []site{own, lacking} {
		s.terminal().With("CREATE TABLE t AS SELECT 7 x").Prints("", "migrate add - --name 1_table")
		s.terminal().With(wrongCents).Prints("", "migrate add - --name 2_cents")
	}
	cli := own.terminal()
	cli.With(rightCents).Prints("", "migrate amend 2_cents -")
	own.sql(own.create("acme", ""), readCents).gives("700")
	files := map[string][]byte{"corrected": own.admin("GET /v1/tenants/acme/export", "").is(http.StatusOK).body}
	cli.With(rightCents+" WHERE true").Prints("", "migrate amend 2_cents - --keep")
	cli.Prints("", "tenant fork acme fork")
	cli.Prints("", "tenant sleep fork")
	files["forked"] = own.admin("GET /v1/tenants/fork/export", "").is(http.StatusOK).body
	cli.Prints("", "backup run", place)
	path := filepath.Join(t.TempDir(), "acme.db")
	cli.Prints("", "backup export", place, "acme", path)
	var err error
	files["saved"], err = os.ReadFile(path)
	own.must(err)

	copies := func(s site) (names []string) {
		cli := s.terminal()
		for name, file := range files {
			s.importFile(name, file).is(http.StatusCreated)
			s.admin("PUT /v1/templates/"+name, string(file)).is(http.StatusCreated)
			s.create(name+"-born", fmt.Sprintf(`{"template": %q}`, name))
			cli.Prints("", fmt.Sprintf("tenant fork %s-born %[1]s-born-fork", name))
			cli.Prints("", fmt.Sprintf("tenant fork %s %[1]s-fork", name))
			s.importFile(name+"-again", s.admin("GET /v1/tenants/"+name+"/export", "").is(http.StatusOK).body).is(http.StatusCreated)
			cli.Prints("", fmt.Sprintf("tenant restore %s --yes --at-txid %d", name, s.show(name).TXID))
			cli.Prints("", "tenant sleep", name+"-fork")
			cli.Prints("", "tenant delete --yes", name+"-again")
			cli.Prints("", "tenant undelete", name+"-again")
			names = append(names, name, name+"-born", name+"-born-fork", name+"-fork", name+"-again")
		}
		return names
	}
	for _, name := range copies(own) {
		own.sql(own.token(name, ""), writeCents, readCents).gives("700 500")
	}

	names := copies(lacking)
	refuse := func(s site) {
		t.Helper()
		for _, name := range names {
			s.sql(s.token(name, ""), writeCents).refused(api.Conflict).has("unknown to its group")
		}
	}
	lacking.terminal().Fails("2_cents", "backup restore", place, "acme")
	refuse(lacking)
	lacking.awaitStatus(true, "")
	writer := lacking.Node(lacking.showComplete("corrected").Writer)
	writer.Kill()
	lacking.start(writer)
	refuse(lacking)
	place = t.TempDir()
	lacking.terminal().Prints("", "backup run", place)
	lacking.must(lacking.StartAfresh(t.Context()))
	lacking.AdminToken = lacking.terminal().Prints("^paddock-admin-", "backup restore-cluster", place)
	lacking.confirmMigrations()
	refuse(lacking)
}
