package trials

import (
	"testing"
	"time"

	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/lab/verify"
	"paddock/internal/lab/verify/nemesis"
)

func TestARestartBesideASilentNode(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	const pastThePromise = 11 * time.Second
	for _, role := range []string{"worker", "store"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			tr := startTrial(t, verify.Config{Tenants: 9, Cluster: restless(4)})
			tr.Start(lightTraffic)
			for _, o := range []nemesis.Overlap{
				{Paused: true, Length: pastThePromise},
				{Planned: true, Length: pastThePromise},
				{OldDisk: true, Length: 3 * time.Second},
				{OldDisk: true, Paused: true, Planned: true, Length: 3 * time.Second},
			} {
				if o.Silent, o.Restarted = role+"-0", role+"-1"; o.Planned { // the last overlap has taken those two workers' tenants
					o.Silent, o.Restarted = role+"-2", role+"-0"
				}
				tr.Pause(time.Second)
				if !tr.n.InflictOverlap(t.Context(), o) {
					break
				}
			}
			tr.keptEveryPromise()
		})
	}
}
