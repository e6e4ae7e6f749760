package trials

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/lab/partition"
	"paddock/internal/lab/verify"
)

func (tr *trial) node(via, name string) (node api.Node) {
	tr.Helper()
	body, err := tr.n.Call(tr.Context(), http.MethodGet, tr.n.Node(via).URL+"/v1/nodes")
	tr.check(err)
	var list api.NodeList
	tr.check(json.Unmarshal(body, &list))
	for _, n := range list.Nodes {
		if n.Name == name {
			node = n
		}
	}
	return node
}

func TestASlowWorkerLosesItsTenants(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	const victim, other = "worker-1", "worker-0"
	tr := startTrial(t, verify.Config{Tenants: 9, Cluster: devcluster.Config{Workers: 3, Coordinators: 1}})
	tr.Start(lightTraffic)
	for tr.node(other, victim).OpenTenants == 0 {
		time.Sleep(50 * time.Millisecond)
	}
	tr.unnoticed("slow-net", nil, func() {
		defer tr.n.Network.Slow(victim, partition.Lag{Delay: 80 * time.Millisecond})()
		for start := time.Now(); ; time.Sleep(200 * time.Millisecond) {
			n := tr.node(other, victim)
			if n.State == api.NodeSlow && n.OpenTenants == 0 {
				break
			}
			if time.Since(start) > time.Minute {
				t.Fatalf("it is still %+v", n)
			}
		}
		if _, err := tr.n.Call(t.Context(), http.MethodGet, tr.n.Node(victim).URL+"/readyz"); err == nil {
			t.Error("it still says that it is ready")
		}
		status, err := tr.n.Call(t.Context(), http.MethodGet, tr.n.Node(other).URL+"/v1/status")
		if err != nil || !strings.Contains(string(status), "Workers that are slow: "+victim+" (it") {
			t.Errorf("the status is %s, %v", status, err)
		}
		// With three workers, nobody else can be the second standby.
		for start := time.Now(); tr.node(other, victim).StandingBy == 0; time.Sleep(200 * time.Millisecond) {
			if time.Since(start) > time.Minute {
				t.Fatal("it stands by for nobody")
			}
		}
	})
	tr.keptEveryPromise()
}
