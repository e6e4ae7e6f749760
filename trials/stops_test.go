package trials

import (
	"testing"
	"time"

	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/lab/verify"
	"paddock/internal/lab/verify/nemesis"
)

func TestWorkersStopWhileSomethingElseIsWrong(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	tr := startTrial(t, verify.Config{Tenants: 9, Episodes: 1, Disposable: true, Cluster: restless(4)})
	tr.Start(lightTraffic)
	for _, kind := range []string{"stop-slow-storage", "stop-no-storage", "stop-all", "failed-fsyncs"} {
		tr.check(tr.n.Run(t.Context(), nemesis.Schedule{Seed: 1, Kinds: []string{kind}, For: time.Millisecond, Longest: time.Second}))
	}
	tr.keptEveryPromise()
}
