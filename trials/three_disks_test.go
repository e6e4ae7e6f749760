package trials

import (
	"slices"
	"testing"
	"time"

	"paddock/internal/base/voting"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/lab/verify"
	"paddock/internal/lab/verify/check"
	"paddock/internal/lab/verify/nemesis"
)

func TestThreeDisksServeAfterAPowerCutThatLeavesAWorkerAndAStoreOff(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	const pastThePromise = 11 * time.Second
	cluster := restless(4)
	cluster.GroupSize, cluster.CommitDisks = voting.Wide, 3
	tr := startTrial(t, verify.Config{Tenants: 9, Cluster: cluster})
	tr.Start(lightTraffic)
	for _, cut := range []nemesis.PowerCut{
		{Off: []string{"worker-0", "store-0"}, Length: pastThePromise},
		{Off: []string{"worker-1", "store-5"}, OldDisks: []string{"worker-2", "store-1"}, Length: pastThePromise},
		{Off: []string{"worker-3"}, OldDisks: []string{"worker-0"}, Length: pastThePromise},
	} {
		tr.Pause(2 * time.Second)
		if !tr.n.CutPower(t.Context(), cut) {
			break
		}
	}
	// A tenant that is just moving, or has a late standby, is on two disks and must wait.
	if report := tr.keptEveryPromise(); !slices.ContainsFunc(report.Faults, func(f check.Impact) bool { return f.Kind == nemesis.StaysOff && !f.Compound }) {
		t.Error("every power cut left tenants waiting:\n", report)
	}
}

func TestThreeDisksKeepThePromisesUnderEachFaultOfAWorker(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	cluster := restless(4)
	cluster.CommitDisks = 3
	tr := startTrial(t, verify.Config{Tenants: 9, Cluster: cluster, SomeProxy: true})
	tr.Start(lightTraffic)
	for i, kind := range []string{"kill", "pause", "one-way", "no-storage", "slow-disk", "old-disk"} {
		if !tr.n.Inflict(t.Context(), kind, tr.n.Names("worker")[i%4], 3*time.Second) {
			break
		}
	}
	if tr.metric("paddock_two_disk_fallbacks_total") == 0 {
		t.Error("no tenant went back to two disks")
	}
	tr.keptEveryPromise()
}
