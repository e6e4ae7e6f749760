package e2e

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/storage/s3/s3test"
)

func TestMigrationsGoOnPastATenantWhoseHeadCantBeRead(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	var refusing atomic.Bool
	endpoint := s3test.Proxy(t, s3test.Start(t), func(r *http.Request) s3test.Fault {
		if refusing.Load() && strings.HasSuffix(r.URL.Path, "/heads/bolt") {
			return s3test.Deny
		}
		return s3test.None
	})
	s := startSite(t, devcluster.Config{
		Storage: s3test.Location(endpoint, "books"), Coordinators: 1,
		Prepare: func(n *devcluster.Node) { n.Env = append(n.Env, s3test.Env...) },
	})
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
