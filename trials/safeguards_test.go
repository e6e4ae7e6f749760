package trials

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"paddock/api"
	"paddock/client"
	"paddock/internal/base/fault"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/lab/verify"
	"paddock/internal/lab/verify/check"
	"paddock/internal/lab/verify/history"
	"paddock/internal/lab/verify/workload"
)

// Each attack runs on a sound cluster, which must withstand it, and again for each safeguard that it
// aims at with that one switched off, which the checker must notice. Where other safeguards would stop
// the attack too, those are off as well, and one more run shows that it is withstood without them.
func TestCheckerNoticesEachMissingSafeguard(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	attacks := []struct {
		name            string
		run             func(*trial)
		checkpointAfter string
		others          []fault.Rule
		breaks          map[fault.Rule][]check.Promise
	}{
		{"deposed-writer-serves", deposedWriterServes, "1h", nil, map[fault.Rule][]check.Promise{
			fault.C4: {check.Durable}, fault.C5: {check.Linearizable, check.Fenced}, fault.StandbyFence: {check.Linearizable, check.Fenced},
		}},
		{"deposed-writer-answers-proxy", deposedWriterAnswersProxy, "1h", nil, map[fault.Rule][]check.Promise{fault.R3: {check.Linearizable, check.Fenced}}},
		{"deposed-writer-flushes", deposedWriterFlushes, "200ms", []fault.Rule{fault.Marks}, map[fault.Rule][]check.Promise{fault.StoreFence: {check.Durable}}},
		{"standby-forgets", standbyForgets, "1h", nil, map[fault.Rule][]check.Promise{fault.T2Intact: {check.Durable}}},
		{"store-forgets", storeForgets, "1h", []fault.Rule{fault.S4, fault.Marks}, map[fault.Rule][]check.Promise{fault.S2: {check.Durable}}},
		{"standby-goes-back", standbyGoesBack, "1h", nil, map[fault.Rule][]check.Promise{fault.P2Offset: {check.Durable}, fault.W3: {check.Durable}}},
		{"deposed-writer-gives-snapshot", deposedWriterGivesSnapshot, "1h", nil, map[fault.Rule][]check.Promise{fault.C5: {check.Fenced}}},
		{"transactions-overlap", transactionsOverlap, "1h", nil, map[fault.Rule][]check.Promise{fault.Conflicts: {check.Serializable}}},
		{"keys-repeat", keysRepeat, "1h", nil, map[fault.Rule][]check.Promise{fault.Receipts: {check.Once}}},
	}
	for _, attack := range attacks {
		run := func(t *testing.T, off ...fault.Rule) *trial {
			t.Parallel()
			cluster := devcluster.Config{Coordinators: 1, WorkerArgs: []string{"--checkpoint-after", attack.checkpointAfter}}
			tr := startTrial(t, verify.Config{Tenants: 1, Cluster: cluster})
			tr.off = off
			tr.n.Plan(firstWriter, func(p *fault.Plan) { p.Off = []fault.Rule{fault.Timeouts} })
			tr.writeOn(0, firstWriter)
			tr.awaitRedundancy()
			attack.run(tr)
			return tr
		}
		t.Run(attack.name, func(t *testing.T) { run(t).keptEveryPromise() })
		if attack.others != nil {
			t.Run(attack.name+"-unaided", func(t *testing.T) { run(t, attack.others...).keptEveryPromise() })
		}
		for rule, promises := range attack.breaks {
			t.Run(attack.name+"-without-"+string(rule), func(t *testing.T) {
				report := run(t, append(slices.Clone(attack.others), rule)...).report()
				for _, promise := range promises {
					t.Logf("%q was broken %d times", promise, report.Broken[promise].Count)
					if report.Broken[promise].Count == 0 {
						t.Errorf("%q should be broken:\n%s", promise, report)
					}
				}
			})
		}
	}
}

const firstWriter = "worker-0"

// switchOff takes away the safeguards that the trial does without. Each attack calls it once it is set up,
// since the missing rule could spoil that.
func (tr *trial) switchOff() {
	for _, node := range tr.n.Names("") {
		tr.n.Plan(node, func(p *fault.Plan) { p.Off = slices.Concat(p.Off, tr.off) })
	}
	tr.Pause(500 * time.Millisecond) // they look every 20 ms
}

// await returns once a step of the set-up has taken effect.
func (tr *trial) await(what string, done func() bool) {
	tr.Helper()
	for start := time.Now(); !done(); tr.Pause(50 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			tr.Fatal("waited a minute for ", what)
		}
	}
}

func (tr *trial) awaitRedundancy() {
	tr.Helper()
	tr.await("redundancy", func() bool { return tr.n.Redundant(tr.Context(), tr.n.Node(firstWriter)) == nil })
}

// A sound cluster holds an attack's last request until the faults heal, which is after this long.
const temptation = 4 * time.Second

// tempt sends a request, and goes on after its answer or after a while. Call wait once all has healed.
// A cluster that lacks a safeguard gets as long as it takes to answer or refuse.
func (tr *trial) tempt(send func() history.Send) (wait func()) {
	done := make(chan struct{})
	go func() { send(); close(done) }()
	wait = func() { <-done }
	if len(tr.off) > 0 {
		wait()
	}
	select {
	case <-done:
	case <-time.After(temptation):
	}
	return wait
}

// depose cuts the first writer off from every node until another has committed, which it returns.
func depose(tr *trial) (successor string, heal map[string]func()) {
	heal = map[string]func(){}
	for _, node := range tr.n.Names("", firstWriter) {
		heal[node] = tr.n.Network.Split([]string{firstWriter}, []string{node})
	}
	// A read finds the successor. A write could reach the old writer later, when its link heals.
	successor = tr.succeeds(tr.Client(0, "worker-1").Read()).Writer
	tr.succeeds(tr.Client(0, successor).Write())
	return successor, heal
}

// deposedWriterServes lets the old writer reach only its old standby, and asks it to read and write.
func deposedWriterServes(tr *trial) {
	tr.switchOff()
	tr.script(func() {
		successor, heal := depose(tr)
		heal[tr.n.Names("worker", firstWriter, successor)[0]]()
		defer tr.tempt(tr.Client(0, firstWriter).Read)()
		defer tr.tempt(tr.Client(0, firstWriter).Write)()
		for _, h := range heal {
			h()
		}
	})
}

// deposedWriterAnswersProxy reads through a proxy that knows only of the old writer, which nobody else can reach.
func deposedWriterAnswersProxy(tr *trial) {
	tr.check(tr.StartProxy(tr.Context()))
	tr.switchOff()
	tr.script(func() {
		proxy, read := tr.Proxy, tr.Client(0, firstWriter).Read
		tr.await("the proxy to confirm a read", func() bool {
			tr.succeeds(read())
			return tr.metricAt(tr.ProxyNode(), "paddock_proxy_confirmations_total") > 0
		})
		tr.Proxy = ""
		_, heal := depose(tr)
		tr.Proxy = proxy
		defer tr.tempt(read)()
		for _, h := range heal {
			h()
		}
	})
}

// deposedWriterFlushes lets the old writer reach only storage, and gives it something to checkpoint.
func deposedWriterFlushes(tr *trial) {
	tr.script(func() {
		successor, heal := depose(tr)
		tr.succeeds(tr.Client(0, successor).Sleep())
		tr.switchOff()
		for _, store := range tr.n.Names("store") {
			heal[store]()
		}
		wait := tr.tempt(tr.Client(0, firstWriter).Write)
		for _, h := range heal {
			h()
		}
		wait()
		// If the old writer's head has won, it names replicas that are gone, and the tenant waits. Only an
		// operator's consent then shows what was lost. On a sound cluster there is nothing to consent to.
		defer tr.tempt(tr.Client(0, firstWriter).Read)()
		admin, err := client.New(client.Config{URLs: tr.n.URLs(), Token: tr.n.AdminToken})
		tr.check(err)
		defer admin.Close()
		accepted, err := admin.AcceptLoss(tr.Context(), api.AcceptLoss{All: true})
		tr.check(err)
		if len(accepted.Tenants) > 0 && len(tr.off) == 0 {
			tr.Errorf("with every safeguard, %v waited for an operator", accepted.Tenants)
		}
	})
}

// standbyForgets commits on the writer and one standby, cuts off the writer and empties that standby.
func standbyForgets(tr *trial) {
	tr.switchOff()
	tr.script(func() {
		healLagging := tr.n.Network.Split([]string{firstWriter}, []string{"worker-2"})
		tr.succeeds(tr.Client(0, firstWriter).Write())
		healWriter := tr.n.Isolate(firstWriter)
		tr.restartEmpty("worker-1")
		defer tr.tempt(tr.Client(0, "worker-2").Write)()
		healLagging()
		healWriter()
	})
}

// standbyGoesBack is standbyForgets with a copy from a moment before, beside which the standby still has its witness.
func standbyGoesBack(tr *trial) {
	tr.switchOff()
	tr.script(func() {
		standby, copied := tr.n.Node("worker-1"), tr.TempDir()
		log := filepath.Join(standby.Dir, "log") // which is idle
		tr.check(os.CopyFS(copied, os.DirFS(log)))
		healLagging := tr.n.Network.Split([]string{firstWriter}, tr.n.Names("", standby.Name)) // without storage, it keeps its lease
		tr.succeeds(tr.Client(0, firstWriter).Write())
		healWriter := tr.n.Isolate(firstWriter)
		standby.Kill()
		tr.check(errors.Join(os.RemoveAll(log), os.CopyFS(log, os.DirFS(copied)), standby.Start()))
		defer tr.tempt(tr.Client(0, "worker-2").Write)()
		healLagging()
		healWriter()
	})
}

// storeForgets flushes to two stores, kills one and empties the other, and brings back the third.
func storeForgets(tr *trial) {
	tr.script(func() {
		client := tr.Client(0, "worker-1")
		tr.n.Node("store-0").Kill() // so that store-2 is sure to get the cold head, and its file
		tr.succeeds(client.Sleep())
		tr.check(tr.n.Node("store-0").Start())
		tr.awaitRedundancy()
		tr.n.Node("store-2").Kill()
		tr.succeeds(client.Write())
		tr.succeeds(client.Sleep())
		// A replica that was left would prove that storage has gone back.
		tr.await("the replicas to be dropped", func() bool { return tr.metricOf(tr.n.Names("worker"), "paddock_leases_standing_by") == 0 })
		tr.switchOff()
		tr.n.Node("store-0").Kill()
		tr.restartEmpty("store-1")
		tr.check(tr.n.Node("store-2").Start())
		defer tr.tempt(client.Write)()
		tr.check(tr.n.Node("store-0").Start())
	})
}

func keysRepeat(tr *trial) {
	tr.switchOff()
	tr.Start(workload.Traffic{Rate: 200, Clients: 2, Only: []workload.Kind{workload.KeyedWrite}})
	tr.Pause(2 * time.Second)
}

// deposedWriterGivesSnapshot replaces the writer between a transaction's BEGIN and its first statement.
func deposedWriterGivesSnapshot(tr *trial) {
	tr.switchOff()
	tr.script(func() {
		begun, deposed, ended := make(chan struct{}), make(chan struct{}), make(chan history.Send, 1)
		go func() { ended <- tr.Client(0, firstWriter).Concurrent(func() { close(begun); <-deposed }) }()
		<-begun
		_, heal := depose(tr)
		close(deposed)
		defer tr.tempt(func() history.Send { return <-ended })()
		for _, h := range heal {
			h()
		}
	})
}

func transactionsOverlap(tr *trial) {
	tr.switchOff()
	tr.Start(workload.Traffic{Rate: 400, Clients: 3, Only: []workload.Kind{workload.Concurrent}})
	tr.Pause(2 * time.Second)
}
