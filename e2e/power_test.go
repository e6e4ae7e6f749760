package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// A powerSite has seven open tenants with a row each, on three workers.
type powerSite struct {
	site
	terminal devtest.Terminal
	tenants  []string
	tokens   []string
}

func startPowerSite(t *testing.T) powerSite {
	devtest.Long(t)
	t.Parallel()
	dir := t.TempDir()
	s := powerSite{site: startSite(t, devcluster.Config{Dir: filepath.Join(dir, devcluster.DefaultDir), WorkerArgs: []string{"--balance=false"}})}
	s.terminal = devtest.Terminal{T: t, Dir: dir}
	for i := range 7 {
		s.tenants = append(s.tenants, fmt.Sprint("t", i))
		s.tokens = append(s.tokens, s.create(s.tenants[i], ""))
		s.sql(s.tokens[i], "CREATE TABLE t AS SELECT 1 AS n").is(http.StatusOK)
	}
	s.await("two standbys each", func() bool {
		return !slices.ContainsFunc(s.tenants, func(name string) bool { return len(s.show(name).Standbys) < 2 })
	})
	return s
}

func (s powerSite) await(what string, done func() bool) {
	s.t.Helper()
	for start := time.Now(); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			s.t.Fatalf("waited in vain for %s. The status is %s", what, s.admin("GET /v1/status", "").body)
		}
	}
}

func (s powerSite) cutPower(off ...string) {
	s.must(s.PowerOff())
	for _, n := range s.Nodes {
		if !slices.Contains(off, n.Name) {
			s.must(n.Start())
		}
	}
	s.must(s.WaitReady(s.t.Context()))
}

func (s powerSite) allGive(sum string) {
	for _, token := range s.tokens {
		s.await("an answer", func() bool {
			return s.send(token, "POST /v2/pipeline", statements(nil, "SELECT 1")).status == http.StatusOK
		})
		s.sql(token, "SELECT sum(n) FROM t").gives(sum)
	}
}

func TestTenantsOnThreeDisksAreServedAfterAPowerCutThatLeavesAWorkerOff(t *testing.T) {
	s := startPowerSite(t)
	s.terminal.Prints("2 disks", "commit-disks")
	s.terminal.Fails("neither 2 nor 3", "commit-disks 1")
	s.admin("PUT /v1/settings", `{"commit_disks": 4}`).refused(api.BadRequest)
	s.terminal.Prints("3 disks", "commit-disks 3")
	s.admin("PUT /v1/settings", `{"retention_s": 9999999}`).has(`"commit_disks":3`)
	for _, token := range s.tokens {
		s.sql(token, "INSERT INTO t VALUES (2)").is(http.StatusOK)
	}
	for _, url := range s.URLs() {
		s.await("full heads", func() bool {
			return strings.Contains(string(s.sendTo(url, s.AdminToken, "GET /metrics", "").body), "\npaddock_leases_on_two_disks 0\n")
		})
	}
	s.cutPower("worker-2")
	s.allGive("3")
}

func TestTheStatusNamesEachTenantThatWaitsAndTheCommandThatEndsItsWait(t *testing.T) {
	t.Parallel()
	for command, off := range map[string][]string{
		"node remove worker-2":                        {"worker-2"},
		"node remove worker-1 worker-2 --accept-loss": {"worker-1", "worker-2"},
	} {
		t.Run(fmt.Sprint(len(off), " off"), func(t *testing.T) {
			s := startPowerSite(t)
			time.Sleep(time.Second) // for the spare standbys' copies
			s.cutPower(off...)
			s.await("all of them to be named, once", func() bool {
				named := slices.DeleteFunc(bodyOf[api.Status](s.admin("GET /v1/status", "")).Problems, func(p api.Problem) bool { return p.Tenants == nil })
				return len(named) == 1 && slices.Equal(named[0].Tenants, s.tenants) && strings.Contains(named[0].Do, "`paddock "+command+"`")
			})
			s.terminal.Prints(`t4 and 2 more(?s:.*)\n    t6\n`, "status --all-tenants")
			if len(off) > 1 { // to accept that loss would take a term for each worker
				s.terminal.Fails("removed worker-1, but not worker-2: WOULD_LOSE_DATA", "node remove worker-1 worker-2")
				s.awaitStatus(false, "`paddock node remove worker-2 --accept-loss`")
				s.must(s.Node("worker-2").Start())
				s.must(s.WaitReady(t.Context()))
			} else {
				s.terminal.Prints("Removed", command)
			}
			s.allGive("1")
		})
	}
}
