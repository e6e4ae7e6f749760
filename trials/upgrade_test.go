package trials

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/deploy/process"
	"paddock/internal/lab/verify"
	"paddock/internal/lab/verify/history"
)

// zoneOf puts the nodes of each role into three zones, by their numbers.
func zoneOf(n *devcluster.Node) string { return "zone-" + string("abcabc"[n.Name[len(n.Name)-1]-'0']) }

// roll restarts a zone as soon as it may stop, on this release or as the next, which has other formats and messages.
func (tr *trial) roll(term devtest.Terminal, zone, release string) {
	tr.Helper()
	nodes := slices.DeleteFunc(slices.Clone(tr.n.Nodes), func(n *devcluster.Node) bool { return zoneOf(n) != zone })
	term.Prints("may stop", "node can-stop "+zone+" --wait 1m")
	tr.check(process.Each(nodes, func(n *devcluster.Node) error {
		n.Env = append(n.Env, "PADDOCK_POSE_AS="+release)
		if err := n.Stop(); err != nil {
			return err
		}
		return n.Start()
	}))
}

func TestAFleetOfTwoReleasesRollsBackAndForwardUnderFaults(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	cluster := restless(4)
	cluster.Prepare = func(n *devcluster.Node) { n.Argv[slices.Index(n.Argv, "--domain")+1] = zoneOf(n) }
	tr := startTrial(t, verify.Config{Tenants: 9, Episodes: 1, Disposable: true, Cluster: cluster})
	term := devtest.Terminal{T: t, Dir: t.TempDir(), Env: []string{"PADDOCK_URL=" + strings.Join(tr.n.URLs(), ","), "PADDOCK_TOKEN=" + tr.n.AdminToken}}
	roll := func(release string, zones ...string) {
		tr.n.Record(t.Context(), history.Fault{Kind: "roll", Victims: tr.n.Names(""), Silences: true}, func(*history.Fault) {
			for _, zone := range zones {
				tr.roll(term, zone, release)
			}
		})
	}
	inflict := func(kind, victim string) {
		if !tr.n.Inflict(t.Context(), kind, victim, time.Second) {
			tr.keptEveryPromise()
			t.Fatalf("the cluster didn't recover from %s of %s", kind, victim)
		}
	}
	tr.Start(lightTraffic)

	roll("1", "zone-a", "zone-b")
	tr.awaitLoans()
	term.Fails("earlier release: coordinator-2, store-2, worker-2", "upgrade finish")
	inflict("kill", "worker-1")
	inflict("pause", "worker-2")
	inflict("kill", "store-0")
	roll("0", "zone-b", "zone-a")
	tr.awaitLoans()
	term.Prints("at level 5, and no node", "upgrade status")

	roll("1", "zone-c", "zone-b", "zone-a")
	tr.script(func() { // a worker is cut off as soon as the level has risen
		term.Prints("every node can run at level 6", "upgrade status")
		_, err := tr.n.Call(t.Context(), http.MethodPost, tr.n.URLs()[0]+"/v1/upgrade/finish")
		tr.check(err)
		defer tr.n.Isolate("worker-1")()
		tr.Pause(2 * time.Second)
	})
	inflict("kill", "worker-0")
	term.Prints("at level 6, and no node", "upgrade status")
	roll("2", "zone-b") // a release that has dropped the code of level 5
	tr.keptEveryPromise()
}
