package e2e

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/api"
	"paddock/client"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestAQueryHasTheCommitsThatOnlyLogsHold(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	onEachStorage(t, func(s querySite) {
		s.addOpen("moved", 1)
		s.addOpen("orphan", 2)
		s.admin("POST /v1/tenants/moved/move", `{"to": "`+s.show("moved").Standbys[0]+`"}`).is(http.StatusOK)
		s.script("moved", "INSERT INTO t VALUES (10)")
		s.Node(s.show("orphan").Writer).Kill()
		s.queried(onAll(sumOfAmounts), "moved 11; orphan 2")

		s.script("orphan", "INSERT INTO t VALUES (20)")
		s.Kill()
		s.must(s.Restart(s.t.Context()))
		s.queried(onAll(sumOfAmounts), "moved 11; orphan 22")
	})
}

// The results are so large that the query stands still while its reader does, with most tenants listed and not yet read.
func TestEveryTenantAppearsOnceWhateverHappensDuringAQuery(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{Stores: 6, UnusedStores: true, IdleAfter: time.Second})
	ctx, names := t.Context(), make([]string, 400)
	var creating errgroup.Group
	creating.SetLimit(16)
	for i := range names {
		names[i] = fmt.Sprintf("t%03d", i)
		creating.Go(func() error {
			if _, err := s.c.CreateTenant(ctx, names[i]); err != nil {
				return err
			}
			return s.c.Tenant(names[i]).Script(ctx, "CREATE TABLE t AS SELECT '"+names[i]+"' AS owner")
		})
	}
	s.must(creating.Wait())
	s.putToSleep(names...)

	purged, reborn, woken := names[380], names[381], names[382]
	troubles := map[string]func(){
		names[0]: func() {
			s.must(s.c.PurgeTenant(ctx, purged))
			s.must(s.c.PurgeTenant(ctx, reborn))
			s.admin("PUT /v1/tenants/"+reborn, "").is(http.StatusCreated)
			s.script(reborn, "CREATE TABLE t AS SELECT '"+reborn+"' AS owner")
			s.script(woken, "VACUUM")
			s.must(s.AddStoreGroups(ctx))
		},
	}
	check := func() {
		t.Helper()
		var got []string
		for r, err := range s.c.QueryTenants(ctx, onAll("SELECT owner, zeroblob(200000) FROM t")) {
			if err != nil || r.Rows[0].Values[0] != r.Tenant {
				t.Fatalf("%s gave %d rows: %v", r.Tenant, len(r.Rows), err)
			}
			if got = append(got, r.Tenant); troubles[r.Tenant] != nil {
				troubles[r.Tenant]()
			}
		}
		if !slices.Equal(got, slices.Concat(names[:380], names[381:])) && (troubles[names[0]] == nil || !slices.Equal(got, names)) {
			t.Fatalf("got %v", got)
		}
	}
	check()

	clear(troubles)
	for i, worker := range s.Role("worker") { // so one of them is the query's own
		troubles[names[10+10*i]] = func() {
			worker.Kill()
			s.must(worker.Start())
			s.must(s.WaitReady(ctx))
		}
		troubles[names[100+100*i]] = func() {
			s.Role("worker")[(i+2)%3].Resume()
			worker.Pause()
		}
		defer worker.Resume()
	}
	check()
}

const countUp = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n, t WHERE i < amount) SELECT max(i) AS i FROM n"

func TestAnInterruptedQueryResumesIntoItsFile(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{Workers: 1})
	for name, amount := range map[string]int{"a": 1, "b": 1e15, "c": 3} {
		s.addOpen(name, amount)
	}
	s.admin("PUT /v1/tenants/b/limits", `{"sql_time_ms": 600000}`).is(http.StatusOK)
	cli := s.terminal()
	path, notes := filepath.Join(cli.Dir, "all.db"), filepath.Join(cli.Dir, "notes")
	said := func(text string) bool {
		all, _ := os.ReadFile(notes)
		return strings.Contains(string(all), text)
	}
	stderr, err := os.Create(notes)
	s.must(err)
	defer stderr.Close()
	cmd := exec.CommandContext(t.Context(), devtest.Binary(t), "query", "--all", "--into", path, countUp)
	cmd.Env, cmd.Stderr = append(os.Environ(), cli.Env...), stderr
	s.must(cmd.Start())
	waitUntil(t, "it shows progress", func() bool { return said("1 tenants have answered") })
	s.must(cmd.Process.Signal(os.Interrupt))
	if _, missing := os.Stat(path); cmd.Wait() == nil || missing == nil || !said("same command to resume") {
		t.Fatal("the interrupted query passed for a whole one")
	}
	waitUntil(t, "its SQL has stopped", func() bool { return len(bodyOf[api.Activity](s.admin("GET /v1/tenants/b/activity", "")).Running) == 0 })

	s.script("a", "UPDATE t SET amount = 100")
	s.script("b", "UPDATE t SET amount = 2")
	cli.Fails("another query.* left", "query --all --into all.db", sumOfAmounts)
	cli.Prints("", "query --all --into all.db", countUp)
	if got := valueIn(t, path, "SELECT group_concat(tenant || i) FROM results"); got != "a1,b2,c3" {
		t.Fatalf("the file has %s", got)
	}
}

func TestASlowTenantDoesNotHoldUpTheWorkOnOthers(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{Workers: 1})
	s.addCold(800)
	s.addOpen("a", 1e15)
	s.admin("PUT /v1/tenants/a/limits", `{"sql_time_ms": 600000}`).is(http.StatusOK)
	results := s.c.QueryTenants(t.Context(), onAll(countUp))
	go results(func(client.TenantResult, error) bool { return false })
	waitUntil(t, "the batches after the slow tenant's have been read", func() bool { return s.coldReads() >= 800-125 })
}

// Each result is so large that a tenant is asked only once the client has nearly come to it.
func TestATenantThatFallsAsleepDuringAQueryStaysCold(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{Workers: 2})
	s.addCold(120)
	s.addOpen("z", 2)
	var asleep api.Tenant
	var total int64
	for r, err := range s.c.QueryTenants(t.Context(), onAll("SELECT amount, hex(zeroblob(300000)) FROM t")) {
		s.must(err)
		if total == 0 {
			s.putToSleep("z")
			asleep = s.show("z")
		}
		total += r.Rows[0].Values[0].(int64)
	}
	if now := s.show("z"); total != 122 || !reflect.DeepEqual(now, asleep) {
		t.Fatalf("the total is %d, and %+v became %+v", total, asleep, now)
	}
}

// addCold adds tenants with the amount 1.
func (s querySite) addCold(count int) {
	var importing errgroup.Group
	importing.SetLimit(8)
	for i := range count {
		importing.Go(func() error {
			_, err := s.c.ImportTenant(s.t.Context(), fmt.Sprint("t", i), strings.NewReader("CREATE TABLE t AS SELECT 1 AS amount;"))
			return err
		})
	}
	s.must(importing.Wait())
}

// coldReads is for a site with one worker.
func (s querySite) coldReads() (count int) {
	_, rest, _ := strings.Cut(string(s.admin("GET /metrics", "").body), `paddock_query_tenants_total{from="storage"}`)
	_, err := fmt.Sscan(rest, &count)
	s.must(err)
	return count
}
