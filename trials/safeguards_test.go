package trials

import (
	"testing"
	"time"

	"paddock/api"
	"paddock/client"
	"paddock/internal/base/fault"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/lab/verify"
	"paddock/internal/lab/verify/check"
	"paddock/internal/lab/verify/history"
	"paddock/internal/lab/verify/workload"
)

// Each attack runs on a sound cluster, which must withstand it, and again for each safeguard that it
// aims at with that one switched off, which the checker must notice.
func TestCheckerNoticesEachMissingSafeguard(t *testing.T) {
	t.Parallel()
	attacks := []struct {
		name            string
		run             func(*trial)
		checkpointAfter string
		breaks          map[fault.Rule][]check.Promise
	}{
		{"deposed-writer-serves", deposedWriterServes, "1h", map[fault.Rule][]check.Promise{
			fault.C4: {check.Durable}, fault.C5: {check.Linearizable, check.Fenced}, fault.StandbyFence: {check.Linearizable, check.Fenced},
		}},
		{"deposed-writer-flushes", deposedWriterFlushes, "200ms", map[fault.Rule][]check.Promise{fault.StoreFence: {check.Durable}}},
		{"standby-forgets", standbyForgets, "1h", map[fault.Rule][]check.Promise{fault.T2Intact: {check.Durable}}},
		{"store-forgets", storeForgets, "1h", map[fault.Rule][]check.Promise{fault.S2: {check.Durable}}},
		{"deposed-writer-gives-snapshot", deposedWriterGivesSnapshot, "1h", map[fault.Rule][]check.Promise{fault.C5: {check.Fenced}}},
		{"transactions-overlap", transactionsOverlap, "1h", map[fault.Rule][]check.Promise{fault.Conflicts: {check.Serializable}}},
		{"keys-repeat", keysRepeat, "1h", map[fault.Rule][]check.Promise{fault.Receipts: {check.Once}}},
	}
	for _, attack := range attacks {
		run := func(t *testing.T, off ...fault.Rule) *trial {
			t.Parallel()
			cluster := devcluster.Config{Coordinators: 1, WorkerArgs: []string{"--checkpoint-after", attack.checkpointAfter}}
			tr := startTrial(t, verify.Config{Tenants: 1, Cluster: cluster, Off: off})
			tr.n.Plan(firstWriter, func(p *fault.Plan) { p.Off = append(p.Off, fault.Timeouts) })
			tr.writeOn(0, firstWriter)
			tr.Pause(500 * time.Millisecond) // for its second standby
			attack.run(tr)
			return tr
		}
		t.Run(attack.name, func(t *testing.T) { run(t).keptEveryPromise() })
		for rule, promises := range attack.breaks {
			t.Run(attack.name+"-without-"+string(rule), func(t *testing.T) {
				report := run(t, rule).report()
				for _, promise := range promises {
					if report.Broken[promise].Count == 0 {
						t.Errorf("%q should be broken:\n%s", promise, report)
					}
				}
			})
		}
	}
}

const firstWriter = "worker-0"

// A sound cluster holds an attack's last request until the faults heal. A broken one has this long to answer.
const temptation = 4 * time.Second

// tempt sends a request, and goes on after its answer or after a while. Call wait once all has healed.
func tempt(send func() history.Send) (wait func()) {
	done := make(chan struct{})
	go func() { send(); close(done) }()
	select {
	case <-done:
	case <-time.After(temptation):
	}
	return func() { <-done }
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
	tr.script(func() {
		successor, heal := depose(tr)
		heal[tr.n.Names("worker", firstWriter, successor)[0]]()
		defer tempt(tr.Client(0, firstWriter).Read)()
		defer tempt(tr.Client(0, firstWriter).Write)()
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
		for _, store := range tr.n.Names("store") {
			heal[store]()
		}
		wait := tempt(tr.Client(0, firstWriter).Write)
		for _, h := range heal {
			h()
		}
		wait()
		// If the old writer's head has won, it names replicas that are gone, and the tenant waits. Only an
		// operator's consent then shows what was lost. On a sound cluster there is nothing to consent to.
		defer tempt(tr.Client(0, firstWriter).Read)()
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
	tr.script(func() {
		healLagging := tr.n.Network.Split([]string{firstWriter}, []string{"worker-2"})
		tr.succeeds(tr.Client(0, firstWriter).Write())
		healWriter := tr.n.Isolate(firstWriter)
		tr.restartEmpty("worker-1")
		defer tempt(tr.Client(0, "worker-2").Write)()
		healLagging()
		healWriter()
	})
}

// storeForgets flushes to two stores, kills one and empties the other, and brings back the third.
func storeForgets(tr *trial) {
	tr.script(func() {
		client := tr.Client(0, "worker-1")
		tr.succeeds(client.Sleep())
		tr.n.Node("store-2").Kill()
		tr.succeeds(client.Write())
		tr.succeeds(client.Sleep())
		tr.n.Node("store-0").Kill()
		tr.restartEmpty("store-1")
		tr.check(tr.n.Node("store-2").Start())
		defer tempt(client.Write)()
		tr.check(tr.n.Node("store-0").Start())
	})
}

func keysRepeat(tr *trial) {
	tr.Start(workload.Traffic{Rate: 200, Clients: 2, Only: []workload.Kind{workload.KeyedWrite}})
	tr.Pause(2 * time.Second)
}

// deposedWriterGivesSnapshot replaces the writer between a transaction's BEGIN and its first statement.
func deposedWriterGivesSnapshot(tr *trial) {
	tr.script(func() {
		begun, deposed, ended := make(chan struct{}), make(chan struct{}), make(chan history.Send, 1)
		go func() { ended <- tr.Client(0, firstWriter).Concurrent(func() { close(begun); <-deposed }) }()
		<-begun
		_, heal := depose(tr)
		close(deposed)
		defer tempt(func() history.Send { return <-ended })()
		for _, h := range heal {
			h()
		}
	})
}

func transactionsOverlap(tr *trial) {
	tr.Start(workload.Traffic{Rate: 400, Clients: 3, Only: []workload.Kind{workload.Concurrent}})
	tr.Pause(2 * time.Second)
}
