package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/deploy/process"
)

func TestAMigrationThatStorageLostDoesNotPassForOtherSQLOfItsName(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	const read = "SELECT x FROM t"
	s := startSite(t, devcluster.Config{Coordinators: 1})
	cli, stores, workers := s.terminal(), s.Role(api.RoleStore), s.Role(api.RoleWorker)
	cli.With("CREATE TABLE t AS SELECT 7 x").Prints("", "migrate add - --name 1_table")
	token := s.create("acme", "")
	s.sql(token, read).gives("7")
	s.awaitStatus(true, "All is well")
	s.showComplete("acme")
	s.copyRunning(stores)
	cli.With("UPDATE t SET x = x * 1000").Prints("", "migrate add - --name 2_cents")
	s.sql(token, read).gives("7000")
	file := s.admin("GET /v1/tenants/acme/export", "").is(http.StatusOK).body

	killAll(s.Nodes)
	s.must(copyDirs(stores, ".old", ""))
	for _, n := range workers {
		s.must(os.Remove(filepath.Join(n.Dir, "cluster", "mark")))
	}
	s.must(process.Each(s.Nodes, (*devcluster.Node).Start))
	s.must(s.WaitReady(t.Context()))
	s.soon("the tenant serves", func() bool { return s.sql(token, read).status == http.StatusOK })
	s.sql(token, read).gives("7000") // from its log

	cli.Prints("", "migrate confirm")
	cli.With("UPDATE t SET x = x * 100").Prints("it took 2_cents before its group lost that", "migrate add - --name 2_cents")
	s.sql(token, "INSERT INTO t VALUES (500)").refused(api.Conflict)
	cli.Prints("", "migrate roll-back 2_cents --yes")
	cli.Prints("", "migrate resume 2_cents")
	cli.Prints("", "migrate release-all 2_cents")
	s.sql(token, "INSERT INTO t VALUES (500)", read).gives("700 500")

	s.importFile("copy", file).is(http.StatusCreated)
	s.sql(s.token("copy", ""), "INSERT INTO t VALUES (500)").refused(api.Conflict).has("unknown to its group")
}

// copyRunning copies the stores' directories as of one moment.
func (s site) copyRunning(stores []*devcluster.Node) {
	for _, n := range stores {
		n.Pause()
	}
	s.must(copyDirs(stores, "", ".old"))
	for _, n := range stores {
		n.Resume()
	}
}
