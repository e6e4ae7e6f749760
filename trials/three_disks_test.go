package trials

import (
	"context"
	"sync"
	"testing"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/lab/verify"
	"paddock/internal/lab/verify/nemesis"
	"paddock/internal/storage/s3/s3test"
)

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

// Heads that change the mark meet failing checkpoints, moves and sleeps. This server may take seconds over a write, so only safety is judged.
func TestTheSettingComesAndGoesOnAFlakyS3Server(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	cluster := restless(4)
	cluster.Storage = s3test.Location(s3test.Proxy(t, s3test.Start(t), s3test.Sometimes(20, 1)), "verify")
	cluster.Prepare = func(n *devcluster.Node) { n.Env = append(n.Env, s3test.Env...) }
	cluster.CommitDisks = 3
	tr := startTrial(t, verify.Config{Tenants: 6, Episodes: 1, Cluster: cluster, SomeProxy: true})
	tr.Start(lightTraffic)
	ctx, stop := context.WithCancel(t.Context())
	var operator sync.WaitGroup
	operator.Go(func() {
		for i := 0; ctxtime.Sleep(ctx, 2*time.Second); i++ {
			_ = tr.n.SetCommitDisks(ctx, []int{3, 3, 2}[i%3]) // it may meet a fault
		}
	})
	kinds := []string{"kill", "pause", "slow-disk", "power-cut-old-disk"}
	err := tr.n.Run(t.Context(), nemesis.Schedule{Seed: 1, Kinds: kinds, Roles: []string{"worker"}, For: *s3Duration, Longest: 3 * time.Second})
	stop()
	operator.Wait()
	tr.check(err)
	report := tr.report()
	if t.Log("\n", report); !report.Safe() {
		t.Fail()
	}
}
