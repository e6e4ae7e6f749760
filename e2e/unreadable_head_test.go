package e2e

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/storage/s3/s3test"
)

// siteThatCanRefuse has a bucket that refuses the head of bolt on demand.
func siteThatCanRefuse(t *testing.T, workers int) (site, *atomic.Bool) {
	var refusing atomic.Bool
	endpoint := s3test.Proxy(t, s3test.Start(t), func(r *http.Request) s3test.Fault {
		if refusing.Load() && strings.HasSuffix(r.URL.Path, "/heads/bolt") {
			return s3test.Deny
		}
		return s3test.None
	})
	s := startSite(t, devcluster.Config{
		Storage: s3test.Location(endpoint, "books"), Coordinators: 1, Workers: workers,
		Prepare: func(n *devcluster.Node) { n.Env = append(n.Env, s3test.Env...) },
	})
	return s, &refusing
}

func TestMigrationsGoOnPastATenantWhoseHeadCantBeRead(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, refusing := siteThatCanRefuse(t, 3)
	cli, acme, bolt := s.terminal(), s.create("acme", ""), s.create("bolt", "")
	cli.With("CREATE TABLE t AS SELECT 7 x").Prints("", "migrate add - --name table")
	cli.With("UPDATE t SET x = x * 1000").Prints("", "migrate add - --name cents")
	s.sql(acme, "SELECT x FROM t").gives("7000")
	s.sql(bolt, "SELECT x FROM t").gives("7000")
	cli.Prints("", "tenant sleep bolt")

	refusing.Store(true)
	cli.With("SELECT 1").Prints("acme", "migrate dry-run -")
	cli.With("UPDATE t SET x = x + 1").Prints("refuses their heads: bolt", "migrate add - --name fee")
	cli.Fails("bolt can.t be read", "migrate tenants cents")
	cli.Fails("1 tenants may still have", "migrate roll-back cents --yes")
	cli.With("UPDATE t SET x = x * 100").Prints("", "migrate amend cents -")
	cli.Prints("", "migrate resume cents")
	cli.Fails("bolt can.t be read", "migrate release-all cents")
	s.sql(acme, "SELECT x FROM t").gives("701")

	refusing.Store(false)
	s.sql(bolt, "UPDATE t SET x = 0").refused(api.Conflict).has("--at-txid")
}

func TestAHeadThatCantBeReadStopsNeitherTheFeedNorTheCareOfWorkers(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, refusing := siteThatCanRefuse(t, 4)
	s.sql(s.create("bolt", ""), "CREATE TABLE t(x)").gives("")
	writer := s.Node(s.show("bolt").Writer) // whose list of leases keeps it for a while
	s.admin("POST /v1/tenants/bolt/sleep", "").is(http.StatusOK)
	refusing.Store(true)
	s.create("cold", "")
	s.soon("the feed has the other tenant", func() bool { return strings.Contains(string(s.admin("GET /v1/changes", "").body), `"cold"`) })

	workers := slices.Insert(slices.DeleteFunc(s.Role("worker"), func(w *devcluster.Node) bool { return w == writer }), 1, writer)
	for _, worker := range workers[1:3] {
		worker.Kill()
	}
	for _, worker := range workers[1:3] {
		s.must(worker.Start())
	}
	s.must(s.WaitReady(t.Context()))
	s.awaitStatus(true, "commits: bolt")
	s.terminal().Fails("no other waits.*bolt", "accept-loss --all --yes")
	last := workers[3]
	last.Kill()
	cli := s.terminal() // only now, so that it calls a worker that runs
	cli.Fails("can't be read: bolt", "node remove --yes", last.Name)
	s.must(last.Start())
	s.must(s.WaitReady(t.Context()))
	cli.Prints("", "node drain", last.Name)
	cli.Prints("", "node remove --yes", last.Name)
}
