package trials

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/lab/verify"
	"paddock/internal/lab/verify/history"
	"paddock/internal/lab/verify/workload"
)

// Large writes, forks and cold opens need storage at once, so they can't wait for this fault to heal.
// The coordinators are out of reach too, as when they share the stores' machines.
func TestAWorkerThatAloneLacksStorageGivesUpItsTenants(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	const isolated = "worker-0"
	cluster := restless(4)
	cluster.IdleAfter = time.Hour
	tr := startTrial(t, verify.Config{Tenants: 3, Cluster: cluster})
	for tenant := range tr.Tenants {
		tr.writeOn(tenant, isolated)
	}
	others := tr.n.Names("worker", isolated)
	tr.Start(workload.Traffic{Rate: 50, Clients: 2, Only: []workload.Kind{workload.Write, workload.Read}, Via: others})

	tr.unnoticed("isolated", []string{isolated}, func() {
		defer tr.n.Network.Split([]string{isolated}, append(tr.n.Names("store"), tr.n.Names("coordinator")...))()
		tr.Start(workload.Traffic{Rate: 1, Clients: 1, Only: []workload.Kind{workload.LargeWrite}, Via: others})
		if ghost := tr.Client(0, others[0]).Fork(func() {}); ghost.Step != history.Ghost {
			t.Errorf("the fork wasn't made and deleted: %+v", ghost)
		}
		tr.Start(workload.Traffic{Rate: 3, Clients: 2, Only: []workload.Kind{workload.Move, workload.Sleep}, Via: others})
		tr.Pause(14 * time.Second)

		for tenant := range tr.Tenants {
			if s := tr.succeeds(tr.Client(tenant, isolated).Write()); s.Writer == isolated {
				t.Errorf("it still writes: %+v", s)
			}
		}
		if _, err := tr.n.Call(t.Context(), http.MethodGet, tr.n.Node(isolated).URL+"/readyz"); err == nil {
			t.Error("it says that it is ready")
		}
		status, err := tr.n.Call(t.Context(), http.MethodGet, tr.n.Node(others[0]).URL+"/v1/status")
		tr.check(err)
		if !strings.Contains(string(status), "though others can: "+isolated) {
			t.Errorf("the status doesn't name it: %s", status)
		}
	})
	tr.writeOn(0, isolated)
	t.Log("\n", tr.keptEveryPromise())
}
