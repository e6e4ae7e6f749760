package trials

import (
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/lab/verify"
	"paddock/internal/lab/verify/check"
	"paddock/internal/lab/verify/history"
	"paddock/internal/lab/verify/nemesis"
	"paddock/internal/lab/verify/workload"
	"paddock/internal/storage/s3/s3test"
)

// A trial is a cluster whose clients' history is checked at the end of the test.
type trial struct {
	*verify.Run
	*testing.T
	n      *nemesis.Nemesis
	off    []fault.Rule
	report func() *check.Report // ends the run
}

var lightTraffic = workload.Traffic{Rate: 150, Clients: 2}

func startTrial(t *testing.T, c verify.Config) *trial {
	t.Helper()
	c.Dir, c.Seed, c.Cluster.Binary = t.TempDir(), 1, devtest.Binary(t)
	run, err := verify.Start(t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	tr := &trial{Run: run, T: t, n: run.Nemesis}
	tr.report = sync.OnceValue(func() *check.Report {
		report, err := run.Finish(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		return report
	})
	t.Cleanup(func() {
		run.Nemesis.Kill()
		if t.Failed() {
			keep, _ := os.MkdirTemp("", "paddock-failed-")
			t.Logf("the history and the logs are in %s (%v)", keep, os.Rename(c.Dir, filepath.Join(keep, "run")))
		}
	})
	return tr
}

// keptEveryPromise ends the run.
func (tr *trial) keptEveryPromise() *check.Report {
	tr.Helper()
	report := tr.report()
	if !report.OK() {
		tr.Fatal("\n", report)
	}
	return report
}

func (tr *trial) check(err error) {
	tr.Helper()
	if err != nil {
		tr.Fatal(err)
	}
}

func (tr *trial) restartEmpty(name string) {
	tr.Helper()
	node := tr.n.Node(name)
	tr.check(node.Wipe())
	tr.check(node.Start())
}

// succeeds requires a request to have succeeded.
func (tr *trial) succeeds(s history.Send) history.Send {
	tr.Helper()
	if !s.OK() {
		tr.Fatalf("%+v", s)
	}
	return s
}

// writeOn moves a tenant to a worker, and writes there.
func (tr *trial) writeOn(tenant int, worker string) {
	tr.Helper()
	tr.succeeds(tr.Client(tenant, worker).Move(worker))
	tr.succeeds(tr.Client(tenant, worker).Write())
}

// script records several faults as one, during which only safety is checked.
func (tr *trial) script(harm func()) {
	tr.n.Record(tr.Context(), history.Fault{Kind: "script", Victims: tr.n.Names(""), Silences: true, Compound: true}, func(*history.Fault) { harm() })
}

// unnoticed records faults that no client may notice, although they hit several nodes.
func (tr *trial) unnoticed(kind string, victims []string, harm func()) {
	tr.n.Record(tr.Context(), history.Fault{Kind: kind, Victims: victims, Silences: true}, func(*history.Fault) { harm() })
}

// metric adds up, over all workers and stores, the series whose names and labels start with prefix.
func (tr *trial) metric(prefix string) float64 {
	tr.Helper()
	return tr.metricOf(tr.n.Names(""), prefix)
}

func (tr *trial) metricOf(nodes []string, prefix string) (sum float64) {
	tr.Helper()
	for _, name := range nodes {
		if node := tr.n.Node(name); node.MetricsURL != "" && node.Running() {
			sum += tr.metricAt(node, prefix)
		}
	}
	return sum
}

func (tr *trial) metricAt(node *devcluster.Node, prefix string) (sum float64) {
	tr.Helper()
	text, err := tr.n.Call(tr.Context(), http.MethodGet, node.MetricsURL)
	tr.check(err)
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); strings.HasPrefix(line, prefix) {
			value, _ := strconv.ParseFloat(fields[len(fields)-1], 64)
			sum += value
		}
	}
	return sum
}

func restless(workers int) devcluster.Config {
	return verify.Restless(devcluster.Config{Workers: workers})
}

func TestEveryFaultOnEveryRole(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"worker", "store", "coordinator"} {
		t.Run(role, func(t *testing.T) {
			if role != "worker" {
				devtest.Long(t)
			}
			t.Parallel()
			tr := startTrial(t, verify.Config{Tenants: 9, Episodes: 1, Disposable: true, Cluster: restless(4)})
			tr.Start(lightTraffic)
			for i, kind := range nemesis.Kinds() {
				if !nemesis.Single(kind) || (kind == "drain" || kind == "abandon" || kind == "no-storage") && role != "worker" {
					continue
				}
				if !tr.n.Inflict(t.Context(), kind, fmt.Sprint(role, "-", i%3), 2*time.Second) {
					break
				}
			}
			tr.keptEveryPromise()
		})
	}
}

func TestStormsAndBlackouts(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	tr := startTrial(t, verify.Config{Tenants: 9, Episodes: 1, Disposable: true, Cluster: restless(4)})
	tr.Start(lightTraffic)
	for seed, kind := range []string{"storm", "blackout", "storm"} {
		if err := tr.n.Run(t.Context(), nemesis.Schedule{Seed: uint64(seed), Kinds: []string{kind}, For: time.Millisecond, Longest: 3 * time.Second}); err != nil {
			t.Fatal(err)
		}
	}
	if tr.keptEveryPromise().Shared == 0 {
		t.Error("no request went on a shared connection")
	}
}

func TestGroupsOfStoresAreDrainedAndRemovedUnderFaults(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	cluster := restless(3)
	cluster.Coordinators, cluster.Stores, cluster.UnusedStores = 1, 6, true
	tr := startTrial(t, verify.Config{Tenants: 9, Episodes: 1, Cluster: cluster})
	tr.Start(lightTraffic)
	tr.check(tr.n.Run(t.Context(), nemesis.Schedule{
		Seed: 1, Kinds: []string{"kill", "lost-packs"}, Roles: []string{"store"}, For: 20 * time.Second, Longest: time.Second, Drains: true,
	}))
	tr.Pause(3 * time.Second) // without the group
	var kinds []string
	for _, f := range tr.keptEveryPromise().Faults {
		kinds = append(kinds, f.Kind)
	}
	if !slices.Contains(kinds, "weigh-stores") || !slices.Contains(kinds, "remove-stores") {
		t.Errorf("the faults were %q", kinds)
	}
}

// At least two of the three workers that are killed together share a lease, so one removal must be refused.
func TestWorkersAreRemovedAndStoresAddedUnderFaults(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	cluster := restless(5)
	cluster.Coordinators, cluster.Stores, cluster.UnusedStores, cluster.WorkerArgs = 1, 6, true, []string{"--checkpoint-after", "1h"}
	tr := startTrial(t, verify.Config{Tenants: 9, Episodes: 1, Cluster: cluster})
	tr.Start(lightTraffic)
	tr.check(tr.n.Run(t.Context(), nemesis.Schedule{Seed: 1, Kinds: []string{"kill"}, Roles: []string{"store"}, For: 2 * time.Second, Longest: time.Second}))
	tr.n.Remove(t.Context(), "pause", "worker-4")
	tr.writeOn(0, "worker-0")
	tr.n.Remove(t.Context(), "kill", "worker-0", "worker-1", "worker-2")

	var kinds []string
	for _, f := range tr.keptEveryPromise().Faults {
		kinds = append(kinds, f.Kind+" "+f.Detail)
	}
	for _, want := range []string{"add-stores", "pause: removed", "refused"} {
		if !strings.Contains(fmt.Sprint(kinds), want) {
			t.Errorf("no %q among %q", want, kinds)
		}
	}
}

// The old writer has every timeout switched off, so only lease numbers stand in its way.
// Whoever it meets first tells it the news, so it wakes once among workers and once among stores.
func TestZombieWriterIsRefusedAndRejoins(t *testing.T) {
	t.Parallel()
	t.Run("standby", func(t *testing.T) { testZombie(t, "standby", "store") })
	t.Run("store", func(t *testing.T) { testZombie(t, "store", "worker") })
}

func testZombie(t *testing.T, refusedAt, laterRole string) {
	t.Parallel()
	const zombie, other = "worker-0", "worker-1"
	tr := startTrial(t, verify.Config{Tenants: 6, Cluster: restless(4)})
	tr.n.Plan(zombie, func(p *fault.Plan) { p.Off = []fault.Rule{fault.Timeouts} })
	for tenant := range tr.Tenants {
		tr.writeOn(tenant, zombie)
	}
	tr.Start(workload.Traffic{Rate: 150, Clients: 2, Only: []workload.Kind{workload.Read, workload.CursorRead, workload.Write, workload.KeyedWrite}})
	tr.Pause(time.Second)

	// Moves and rival claims are counted too, so only a rise shows that the zombie was refused.
	witnesses := map[string][]string{refusedAt: tr.n.Names("", zombie), "writer": {zombie}}
	refusals := func(at string) float64 { return tr.metricOf(witnesses[at], `paddock_fenced_total{at="`+at) }
	before := map[string]float64{"writer": refusals("writer")}

	tr.unnoticed("zombie", []string{zombie}, func() {
		commit := tr.Client(0, zombie).Transact(func() {
			// Commits that it has run but nobody has received are still in its buffers when it wakes.
			heal := tr.n.Network.Cut([]string{zombie}, tr.n.Names(""))
			tr.Pause(200 * time.Millisecond)
			// Before the takeover, or news of it would wait in the zombie's sockets.
			healLater := tr.n.Network.Split([]string{zombie}, tr.n.Names(laterRole))
			tr.n.Node(zombie).Pause()
			tr.Pause(20 * time.Second)
			if s := tr.succeeds(tr.Client(0, other).Write()); s.Writer == zombie {
				t.Errorf("the paused worker still writes: %+v", s)
			}
			before[refusedAt] = refusals(refusedAt)
			time.AfterFunc(4*time.Second, healLater)
			heal()
			tr.n.Node(zombie).Resume()
		})
		if commit.OK() {
			t.Errorf("the zombie committed its old transaction: %+v", commit)
		}
		tr.Pause(4 * time.Second)
	})

	for at, earlier := range before {
		if refusals(at) <= earlier {
			t.Errorf("no refusal was counted at a %s", at)
		}
	}
	tr.writeOn(0, zombie)
	tr.keptEveryPromise()
}

// The old writer's attempt at a fork is still waiting for storage when the fork is made by its
// successor, and deleted.
func TestADeposedWritersForkStaysDeleted(t *testing.T) {
	t.Parallel()
	tr := startTrial(t, verify.Config{Tenants: 1})
	tr.writeOn(0, firstWriter)
	tr.succeeds(tr.Client(0, "worker-1").Write())
	tr.script(func() {
		healStorage := tr.n.Network.Split([]string{firstWriter}, tr.n.Names("store"))
		healRest := make(chan func(), 1)
		time.AfterFunc(500*time.Millisecond, func() { healRest <- tr.n.Isolate(firstWriter) })
		ghost := tr.Client(0, "worker-1").Fork(func() {
			healStorage()
			(<-healRest)()
			tr.Pause(4 * time.Second)
		})
		if ghost.Step != history.Ghost {
			t.Errorf("the fork wasn't made and deleted: %+v", ghost)
		}
	})
	tr.keptEveryPromise()
}

// The first attempt at a fork is stuck in the network while a relayed one succeeds, and the fork is deleted.
func TestADelayedForkStaysDeleted(t *testing.T) {
	t.Parallel()
	tr := startTrial(t, verify.Config{Tenants: 1})
	tr.writeOn(0, firstWriter)
	client := tr.Client(0, "worker-1")
	tr.succeeds(client.Write())
	tr.script(func() {
		heal := tr.n.Network.Split([]string{firstWriter}, []string{"worker-1"})
		if ghost := client.Fork(func() { heal(); tr.Pause(2 * time.Second) }); ghost.Step != history.Ghost {
			t.Errorf("the fork wasn't made and deleted: %+v", ghost)
		}
	})
	tr.keptEveryPromise()
}

// This server may take seconds over a contested write, so only safety is judged.
func TestFaultsOnAFlakyS3Server(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	cluster := restless(4)
	cluster.Storage = s3test.Location(s3test.Proxy(t, s3test.Start(t), s3test.Sometimes(20, 1)), "verify")
	cluster.Prepare = func(n *devcluster.Node) { n.Env = append(n.Env, s3test.Env...) }
	tr := startTrial(t, verify.Config{Tenants: 6, Episodes: 1, Cluster: cluster})
	tr.Start(lightTraffic)
	tr.check(tr.n.Run(t.Context(), nemesis.Schedule{Seed: 1, Roles: []string{"worker"}, For: *s3Duration, Longest: 3 * time.Second}))
	report := tr.report()
	t.Log("\n", report)
	if !report.Safe() {
		t.Fail()
	}
}

var s3Duration = flag.Duration("s3-faults-for", 20*time.Second, "how long TestFaultsOnAFlakyS3Server runs")

func TestServesWithoutCoordinators(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	tr := startTrial(t, verify.Config{Tenants: 6, Cluster: restless(4)})
	tr.Start(lightTraffic)
	for i, kind := range []string{"coordinators-down", "coordinators-wiped"} {
		writer := fmt.Sprint("worker-", i)
		tr.unnoticed(kind, append(tr.n.Names("coordinator"), writer), func() {
			for _, c := range tr.n.Role("coordinator") {
				c.Kill()
				if kind == "coordinators-wiped" {
					tr.check(c.Wipe())
				}
			}
			tr.Pause(5 * time.Second)
			client := tr.Client(0, "worker-3")
			tr.succeeds(client.Sleep())
			tr.succeeds(client.Write()) // a cold open
			tr.writeOn(0, writer)
			tr.n.Node(writer).Kill()
			tr.succeeds(client.Write()) // a failover
			tr.Pause(2 * time.Second)
		})
	}
	tr.keptEveryPromise()
}

func TestWarmTenantsOutliveAMinuteWithoutStorage(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	cluster := restless(3)
	cluster.IdleAfter = time.Hour
	tr := startTrial(t, verify.Config{Tenants: 4, Cluster: cluster})
	tr.Start(workload.Traffic{Rate: 150, Clients: 2, Only: []workload.Kind{workload.Read, workload.Write, workload.KeyedWrite, workload.Transaction}})
	tr.Pause(2 * time.Second)

	tr.unnoticed("storage-down", tr.n.Names("store"), func() {
		for _, store := range tr.n.Role("store") {
			store.Kill()
		}
		before := tr.metric("paddock_log_bytes")
		tr.Pause(time.Minute)
		if after := tr.metric("paddock_log_bytes"); after <= before {
			t.Errorf("the backlog isn't visible: the logs went from %v to %v bytes", before, after)
		}
		if tr.n.Redundant(t.Context(), tr.n.Node("worker-0")) == nil {
			t.Error("the status says redundant")
		}
	})
	tr.keptEveryPromise() // the books are read through storage, so a gap would show
}

// Run with -v, this prints the longest commit during each fault.
func TestLosingAStandbyStoreOrCoordinatorFailsNoCommit(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	const writer = "worker-0"
	tr := startTrial(t, verify.Config{Tenants: 2, Cluster: restless(3)})
	for tenant := range tr.Tenants {
		tr.writeOn(tenant, writer)
	}
	tr.Start(workload.Traffic{Rate: 300, Clients: 4, Only: []workload.Kind{workload.Write}, Via: []string{writer}})
	tr.unnoticed("none", nil, func() { tr.Pause(3 * time.Second) })
	for _, victim := range []string{"worker-1", "store-0", "coordinator-0"} {
		for _, kind := range []string{"kill", "pause"} {
			tr.n.Inflict(t.Context(), kind, victim, 3*time.Second)
		}
	}
	for _, f := range tr.keptEveryPromise().Faults {
		t.Logf("%s %v: %v", f.Kind, f.Victims, f.LongestWrite)
	}
}
