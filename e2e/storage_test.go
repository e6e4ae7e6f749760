package e2e

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"paddock/api"
	"paddock/client"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/storage/s3/s3test"
	"paddock/internal/storage/storagetest"
)

// A tally is a tenant's count, and the lease under which it was last put to sleep.
type tally struct {
	count int
	lease uint64
}

// churn counts up on each tenant and often puts it to sleep, so that all its commits go through
// storage. stop returns once every tenant has been put to sleep.
func (s site) churn(tokens map[string]string) (stop func() map[string]tally) {
	c, err := client.New(client.Config{URLs: s.URLs(), Token: s.AdminToken})
	storagetest.Must(s.t, err)
	var load sync.WaitGroup
	var mu sync.Mutex
	counts := map[string]tally{}
	ctx := s.t.Context()
	loading, cancel := context.WithCancel(ctx)
	s.t.Cleanup(load.Wait)
	for name := range tokens {
		load.Go(func() {
			for want := 1; want == 1 || loading.Err() == nil; want++ {
				var got int
				var asleep api.Tenant
				err := c.Tenant(name).QueryRow(ctx, "UPDATE counter SET n = n + 1 RETURNING n").Scan(&got)
				if err == nil {
					asleep, err = c.SleepTenant(ctx, name)
				}
				if err != nil || got != want {
					s.t.Errorf("%s: got %d, %v; want %d", name, got, err, want)
					return
				}
				mu.Lock()
				counts[name] = tally{got, asleep.Lease}
				mu.Unlock()
				time.Sleep(50 * time.Millisecond)
			}
		})
	}
	return func() map[string]tally {
		cancel()
		load.Wait()
		c.Close()
		return counts
	}
}

func (s site) checkCounters(tokens map[string]string, counts map[string]tally) {
	s.t.Helper()
	for name, token := range tokens {
		s.admin("GET /v1/tenants", "").has(`"` + name + `"`)
		s.sql(token, "SELECT n FROM counter").gives(fmt.Sprint(counts[name].count))
	}
}

// forgetAllButStorage restarts the whole cluster, the workers with empty disks.
func (s site) forgetAllButStorage() {
	s.Kill()
	for _, n := range s.Role("worker") {
		storagetest.Must(s.t, n.Wipe())
	}
	storagetest.Must(s.t, s.Restart(s.t.Context()))
}

func TestAStoreGroupJoinsUnderLoad(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Stores: 6, UnusedStores: true})
	tokens := s.counters(24)
	stop := s.churn(tokens)
	s.admin("POST /v1/store-groups", `{"stores": ["store-2", "store-3", "store-4"]}`).refused(api.Conflict)
	add := exec.Command(devtest.Binary(t), "node", "add-stores", "store-3", "store-4", "store-5")
	add.Env = append(os.Environ(), "PADDOCK_URL="+s.url(), "PADDOCK_TOKEN="+s.AdminToken)
	if out, err := add.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	for began := time.Now(); !strings.Contains(s.Node("store-3").LogTail(50), "moved slots"); time.Sleep(5 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("no slot has moved")
		}
	}
	s.Node("store-3").Kill() // the mover: the next store finishes its work
	s.awaitStatus(false, "store-3")
	s.start(s.Node("store-3"))
	s.awaitStatus(true, `"problems":[]`)
	counts := stop()
	s.forgetAllButStorage()
	s.checkCounters(tokens, counts)
}

func TestAStoreGroupIsWeighedDrainedAndRemovedUnderLoad(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Stores: 6})
	run := func(succeeds bool, want string, args ...string) {
		t.Helper()
		cmd := exec.Command(devtest.Binary(t), append([]string{"store-group"}, args...)...)
		cmd.Env = append(os.Environ(), "PADDOCK_URL="+s.url(), "PADDOCK_TOKEN="+s.AdminToken)
		if out, err := cmd.CombinedOutput(); (err == nil) != succeeds || !strings.Contains(string(out), want) {
			t.Fatalf("%q: %v: %s", args, err, out)
		}
	}
	tokens := s.counters(24)
	for name := range tokens {
		s.admin("PUT /v1/tenants/"+name+"/tags/before", "{}").is(http.StatusCreated)
	}
	stop := s.churn(tokens)
	run(false, "no group has a store named", "drain", "worker-0")
	run(false, "drain it", "weight", "store-3", "0")
	run(false, "drain it first", "remove", "store-3")
	run(true, "has the weight 300", "weight", "store-4", "300")
	s.awaitStatus(true, `"problems":[]`)
	run(true, "75.0%", "list")

	run(true, "is drained", "drain", "store-0", "--wait")
	run(false, "never removed", "remove", "store-0")
	run(false, "no other group", "drain", "store-3")
	run(true, "takes tenants again", "undrain", "store-0")
	s.Node("store-0").Kill() // which would fetch the slots
	run(true, "is being drained", "drain", "store-3")
	s.start(s.Node("store-0"))
	run(true, "is drained", "drain", "store-3", "--wait")
	for range 2 {
		run(true, "Removed the group", "remove", "store-3")
	}
	for _, store := range s.Role("store")[3:] {
		store.Kill()
	}
	s.awaitStatus(true, `"problems":[]`)
	if nodes := string(s.admin("GET /v1/nodes", "").body); strings.Contains(nodes, "store-3") {
		t.Errorf("the nodes are %s", nodes)
	}
	counts := stop()
	s.Nodes = slices.DeleteFunc(s.Nodes, func(n *devcluster.Node) bool { return n.Role == "store" && n.Name >= "store-3" })
	s.forgetAllButStorage()
	s.checkCounters(tokens, counts)
	for name := range tokens {
		s.admin("POST /v1/tenants/"+name+"/fork", `{"name": "`+name+`-then", "at_tag": "before"}`).is(http.StatusCreated)
	}
}

func TestEveryStoreIsReplacedAtANewAddress(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{})
	tokens := s.counters(8)
	stop := s.churn(tokens)
	for _, n := range s.Role("store") {
		n.Kill()
		storagetest.Must(t, n.Wipe())
		addr := s.SpareAddr()
		for _, flag := range []string{"--peer-listen", "--peer-advertise"} {
			n.Argv[slices.Index(n.Argv, flag)+1] = addr
		}
		s.start(n)
		s.awaitStatus(true, "")
	}
	counts := stop()
	s.forgetAllButStorage()
	s.checkCounters(tokens, counts)
}

func TestANewClusterNeedsOnlyTheBucketAndTheKeys(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	flaky := s3test.Proxy(t, s3test.Start(t), s3test.Sometimes(20, 1))
	config := devcluster.Config{
		Storage: s3test.Location(flaky, "books"), Coordinators: 1,
		Prepare: func(n *devcluster.Node) { n.Env = append(n.Env, s3test.Env...) },
	}
	old := startSite(t, config)
	tokens := old.counters(8)
	stop := old.churn(tokens)
	time.Sleep(2 * time.Second)
	counts := stop()
	old.create("deleted", "")
	old.admin("DELETE /v1/tenants/deleted", "").is(http.StatusNoContent)
	old.Kill()

	secret, err := os.ReadFile(filepath.Join(old.Dir, "secret"))
	config.Dir, config.Workers = t.TempDir(), 2
	storagetest.Must(t, err)
	storagetest.Must(t, os.WriteFile(filepath.Join(config.Dir, "secret"), secret, 0o600))
	s := startSite(t, config)
	cold := 0
	for name, last := range counts {
		// A late copy of a request wakes its tenant and changes nothing. The head then names old workers.
		switch tenant := s.show(name); {
		case tenant.State == api.TenantCold:
			cold++
		case tenant.Lease <= last.lease:
			t.Fatalf("the sleep left %+v", tenant)
		case tenant.Writer == "worker-2" || slices.Contains(tenant.Standbys, "worker-2"):
			s.admin("POST /v1/nodes/worker-2/remove", "").is(http.StatusNoContent)
		}
	}
	if cold <= len(counts)/2 { // such copies are rare
		t.Errorf("only %d of %d tenants stayed cold", cold, len(counts))
	}
	s.admin("POST /v1/accept-loss", `{"all": true}`).is(http.StatusOK)
	s.checkCounters(tokens, counts)
	s.admin("GET /v1/tenants/deleted", "").is(http.StatusNotFound)
}

func TestAdministrationIsRefusedInTimeWhileStorageHangs(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.sql(s.create("acme", ""), "CREATE TABLE t(v)").gives("")
	file := string(s.admin("GET /v1/tenants/acme/export", "").is(http.StatusOK).body)
	for _, n := range s.Role("store") {
		n.Pause()
		defer n.Resume()
	}
	s.client.Timeout = 15 * time.Second // with slack: the stores never answer
	var calls sync.WaitGroup
	for what, body := range map[string]string{
		"PUT /v1/tenants/new": "", "PUT /v1/tenants/imported": file, "PUT /v1/templates/new": file,
		"GET /v1/tenants": "", "GET /v1/tenants/acme": "", "DELETE /v1/tenants/acme": "", "POST /v1/tenants/acme/tokens": "",
		"POST /v1/tenants/acme/fork": `{"name": "copy"}`, "POST /v1/tenants/acme/restore": `{"at_txid": 0}`,
		"POST /v1/migrations": `{"name": "m", "sql": "SELECT 1"}`, "GET /v1/migrations": "", "POST /v1/migrations/dry-run": `{"sql": "SELECT 1"}`,
		"PUT /v1/settings": `{"retention_s": 60}`, "POST /v1/keys": "", "POST /v1/nodes/worker-0/remove": "", "POST /v1/nodes/worker-1/drain": "",
	} {
		calls.Go(func() {
			s.run(what, func(s site) {
				if reply := s.admin(what, body); reply.status != http.StatusGatewayTimeout {
					reply.refused(api.Unavailable)
				}
			})
		})
	}
	calls.Wait()
}
