package e2e

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/deploy/process"
)

const (
	wrongCents = "UPDATE t SET x = x * 1000"
	rightCents = "UPDATE t SET x = x * 100"
	writeCents = "INSERT INTO t VALUES (500)"
	readCents  = "SELECT x FROM t"
)

func (s site) confirmMigrations() {
	s.t.Helper()
	s.admin("POST /v1/migrations/confirm", "").is(http.StatusOK)
}

// withWrongCents leaves a released migration that no tenant has taken. The tenant "cold" lacks it, and so does the template
// "books". The tenant "current" is in another group, and has all of that one's migrations.
func (s site) withWrongCents() {
	cli := s.terminal()
	cli.Prints("", "group create other")
	cli.With("CREATE TABLE t AS SELECT 700 x").Prints("", "migrate add - --name 1_cents --group other")
	s.sql(s.create("current", `{"group": "other"}`), readCents).gives("700")
	cli.With("CREATE TABLE t AS SELECT 7 x").Prints("", "migrate add - --name 1_table")
	s.sql(s.create("cold", ""), readCents).gives("7")
	s.admin("PUT /v1/templates/books", string(s.admin("GET /v1/tenants/cold/export", "").is(http.StatusOK).body)).is(http.StatusCreated)
	cli.Prints("", "tenant sleep cold")
	cli.Prints("", "tenant sleep current")
	cli.With(wrongCents).Prints("", "migrate add - --name 2_cents")
}

// amendsCentsAgain requires that no tenant takes the wrong SQL, whatever is run before the operator confirms.
func (s site) amendsCentsAgain(cli devtest.Terminal) {
	s.t.Helper()
	tokens := []string{s.token("cold", ""), s.create("new", ""), s.create("templated", `{"template": "books"}`)}
	refuse := func() {
		s.t.Helper()
		for _, token := range tokens {
			s.sql(token, writeCents).refused(api.Conflict).has("paddock migrate confirm")
			s.sql(token, readCents).refused(api.Conflict).has("paddock migrate confirm")
		}
		cli.Prints(`\b7\b`, "shell cold", readCents)
	}
	refuse()
	current := s.token("current", "")
	s.sql(current, writeCents).refused(api.Conflict).has("paddock migrate confirm")
	s.sql(current, readCents).gives("700")
	s.awaitStatus(true, "paddock migrate confirm")
	cli.Prints("paddock migrate confirm", "migrate sweep --rate 1000")
	cli.Prints("", "migrate resume 2_cents")
	cli.With(wrongCents).Prints("paddock migrate confirm", "migrate add - --name 2_cents")
	cli.Fails("all groups", "migrate confirm --group other")
	refuse()

	cli.With(rightCents).Prints("", "migrate amend 2_cents -")
	refuse()
	cli.Prints("confirmed", "migrate confirm")
	for _, token := range tokens {
		s.sql(token, readCents).gives("700")
		s.sql(token, writeCents, readCents).gives("700 500")
	}
	s.awaitStatus(true, "All is well")
}

func TestAnOldCopyOfStorageGivesNoMigrationUntilItIsConfirmed(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	cli, stores := s.terminal(), s.Role(api.RoleStore)
	s.withWrongCents()
	s.must(devcluster.StopInOrder(s.Nodes))
	s.must(copyDirs(stores, "", ".old"))
	s.must(s.Restart(t.Context()))
	cli.With(rightCents).Prints("", "migrate amend 2_cents -")
	s.sql(s.token("cold", ""), readCents).gives("700")
	amended := s.admin("GET /v1/tenants/cold/export", "").is(http.StatusOK).body

	s.must(devcluster.StopInOrder(s.Nodes))
	s.must(copyDirs(stores, ".old", ""))
	for _, n := range s.Role(api.RoleWorker) {
		s.must(os.Remove(filepath.Join(n.Dir, "cluster", "mark")))
	}
	s.must(s.Restart(t.Context()))                                  // and nobody accepts the loss
	s.sql(s.token("current", ""), writeCents).refused(api.Conflict) // before anything else has had a worker check the record
	s.amendsCentsAgain(cli)
	s.importFile("copy", amended).is(http.StatusCreated)
	s.sql(s.token("copy", ""), writeCents, readCents).gives("700 500")
}

func TestATenantWhoseLogHasALostAmendmentKeepsIt(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	cli, stores := s.terminal(), s.Role(api.RoleStore)
	cli.With("CREATE TABLE t AS SELECT 7 x").Prints("", "migrate add - --name 1_table")
	acme := s.create("acme", "")
	s.sql(acme, readCents).gives("7")
	cli.With(wrongCents).Prints("", "migrate add - --name 2_cents --paused")
	s.awaitStatus(true, "All is well")
	s.showComplete("acme")
	s.copyRunning(stores)
	cli.With(rightCents).Prints("", "migrate amend 2_cents -")
	cli.Prints("", "migrate resume 2_cents")
	s.sql(acme, readCents).gives("700")

	killAll(s.Nodes)
	s.must(copyDirs(stores, ".old", ""))
	for _, n := range s.Role(api.RoleWorker) {
		s.must(os.Remove(filepath.Join(n.Dir, "cluster", "mark")))
	}
	s.must(s.Restart(t.Context()))
	s.soon("the tenant serves", func() bool { return s.sql(acme, readCents).status == http.StatusOK })
	cli.Prints("paddock migrate confirm", "accept-loss --all --yes")
	cli.With(rightCents).Prints("", "migrate amend 2_cents -") // which needs no --keep
	cli.Prints("", "migrate resume 2_cents")
	s.sql(s.create("initech", ""), readCents).refused(api.Conflict).has("paddock migrate confirm")
	cli.Prints("", "migrate confirm")
	for _, token := range []string{acme, s.create("globex", "")} {
		s.sql(token, writeCents, readCents).gives("700 500")
	}
}

// acceptLossAtAStore has the third store go on alone by its flag, with all that the others had.
func (s site) acceptLossAtAStore() {
	stores := s.Role(api.RoleStore)
	s.must(stores[2].Stop())
	s.start(stores[2]) // so that it surely has every head
	s.awaitStatus(true, "All is well")

	s.must(devcluster.StopInOrder(s.Nodes)) // the workers keep their marks, so only the stores know
	s.must(process.Each(stores[:2], (*devcluster.Node).Wipe))
	s.startAll(append(s.Role(api.RoleCoordinator), stores...))
	s.logs(stores[2], "--accept-loss=")
	log, err := os.ReadFile(stores[2].Log)
	s.must(errors.Join(err, stores[2].Stop()))
	stores[2].Argv = append(stores[2].Argv, string(regexp.MustCompile(`--accept-loss=\w+`).Find(log)))
	s.must(s.Restart(s.t.Context()))
}

func TestAStoreThatAcceptsALossGivesNoMigrationUntilItIsConfirmed(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.withWrongCents()
	s.acceptLossAtAStore()
	s.sql(s.token("current", ""), writeCents).refused(api.Conflict) // before anything else has had a worker ask the stores
	s.amendsCentsAgain(s.terminal())
}

func TestARestoredClusterGivesNoMigrationUntilItIsConfirmed(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	old, place := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
	old.withWrongCents()
	old.terminal().Prints("", "backup run", place)
	s := startSite(t, devcluster.Config{Coordinators: 1})
	if said, ok := s.restoreClusterSays(place); !ok || !regexp.MustCompile("paddock migrate confirm").MatchString(said) {
		t.Fatalf("the restore said: %s", said)
	}
	s.amendsCentsAgain(s.terminal())
}

func TestAMigrationThatTheBackupLacksConvertsNoNewWrite(t *testing.T) {
	t.Parallel()
	old, place := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
	old.terminal().With("CREATE TABLE t AS SELECT 7 x").Prints("", "migrate add - --name 1_table")
	for _, name := range []string{"open", "cold"} {
		old.sql(old.create(name, ""), readCents).gives("7")
	}
	old.terminal().Prints("", "backup run", place)

	s := startSite(t, devcluster.Config{Coordinators: 1})
	if said, ok := s.restoreClusterSays(place); !ok {
		t.Fatalf("the restore said: %s", said)
	}
	cli, open := s.terminal(), s.token("open", "")
	s.sql(open, writeCents).refused(api.Conflict).has("paddock migrate confirm")
	s.sql(open, readCents).gives("7")
	s.awaitStatus(true, "refuse their applications' writes")
	cli.With(rightCents).Prints("paddock migrate confirm", "migrate add - --name 2_cents")
	s.sql(open, writeCents).refused(api.Conflict).has("paddock migrate confirm")
	cli.Prints("", "migrate confirm")
	for _, token := range []string{open, s.token("cold", "")} {
		s.sql(token, writeCents, readCents).gives("700 500")
	}
}

func TestAPowerCutAndAnEmptyWorkerNeedNoConfirmation(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.withWrongCents()
	s.awaitStatus(true, "All is well")
	s.must(s.PowerOff())
	s.must(s.Role(api.RoleWorker)[0].Wipe())
	s.must(s.Restart(t.Context()))
	for _, worker := range s.Role(api.RoleWorker) {
		viaWorker(t, worker.URL, s.AdminToken).admin("GET /v1/migrations", "").is(http.StatusOK)
	}
	s.sql(s.token("cold", ""), writeCents, readCents).gives("7000 500")
	s.awaitStatus(true, "All is well")
}

func TestALostTransactionsBatonReadsNothingBeforeTheConfirmation(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	cli := s.terminal()
	cli.With("CREATE TABLE t AS SELECT 7 x").Prints("", "migrate add - --name 1_table")
	token := s.create("acme", "")
	begun := bodyOf[siteResults](s.send(token, "POST /v2/pipeline", statements(nil, "BEGIN")).is(http.StatusOK))
	cli.Prints("", "tenant sleep acme")
	cli.With(rightCents).Prints("", "migrate add - --name 2_cents")
	cli.Prints("", "accept-loss --all --yes")
	again := statements(begun.Baton, "ROLLBACK", readCents)
	s.send(token, "POST /v2/pipeline", again).has("paddock migrate confirm")
	cli.Prints("", "migrate confirm")
	s.send(token, "POST /v2/pipeline", again).gives("700")
}

func TestATenantThatIsBehindCommitsNoLentTransaction(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1, SimulatedMachines: true})
	s.sql(s.create("sound", ""), "CREATE TABLE t (n)").gives("") // or else the step would hold nobody back
	x := s.lend("acme")
	x.at(x.borrower, "ROLLBACK")
	s.sql(x.token, "INSERT INTO t VALUES (7), (7)").gives("")
	s.admin("POST /v1/migrations", `{"has": "none", "name": "once", "sql": "CREATE UNIQUE INDEX once ON t(n)"}`).is(http.StatusCreated)
	s.soon("it is behind", func() bool {
		s.admin("GET /v1/migrations", "")
		return s.show("acme").WritesRefused != ""
	})
	s.soon("a loan", func() bool {
		tenant, before := s.show("acme"), s.borrowedRequests()
		if len(tenant.Standbys) == 0 {
			return false
		}
		x.borrower, x.baton = s.Node(tenant.Standbys[0]), nil
		x.at(x.borrower, "BEGIN IMMEDIATE", "INSERT INTO t VALUES (1)")
		x.at(x.borrower, "INSERT INTO t VALUES (2)")
		x.at(x.borrower, "COMMIT")
		x.at(x.borrower, "ROLLBACK")
		return s.borrowedRequests() > before
	})
	s.sql(x.token, "SELECT n FROM t").gives("7 7")
}
