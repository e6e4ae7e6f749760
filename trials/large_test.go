package trials

import (
	"testing"
	"time"

	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/lab/verify"
	"paddock/internal/lab/verify/workload"
)

// harmALargeTenant fails the writer of a tenant with random keys, each time after its standby has had
// time to follow it.
func harmALargeTenant(t *testing.T) *trial {
	tr := startTrial(t, verify.Config{Tenants: 1, LargeMB: 10, Cluster: devcluster.Config{Workers: 4}})
	tr.Start(workload.Traffic{Rate: 400, Clients: 2, Only: []workload.Kind{workload.Write, workload.KeyedWrite, workload.Read}})
	for _, kind := range []string{"kill", "pause"} {
		tr.succeeds(tr.Client(0, firstWriter).Move(firstWriter))
		for start := time.Now(); tr.metric("paddock_pages_followed_tenants") < 2; tr.Pause(100 * time.Millisecond) {
			if time.Since(start) > time.Minute {
				t.Fatal("the standbys don't follow the tenant")
			}
		}
		tr.Pause(time.Second)
		if !tr.n.Inflict(t.Context(), kind, firstWriter, 2*time.Second) {
			break
		}
	}
	return tr
}

func TestALargeTenantFailsOverWarm(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	tr := harmALargeTenant(t)
	if tr.metric("paddock_pages_warm_opens_total") == 0 {
		t.Error("no worker took over from the pages that it had followed")
	}
	tr.keptEveryPromise()
}
