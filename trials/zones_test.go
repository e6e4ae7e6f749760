package trials

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/lab/verify"
	"paddock/internal/lab/verify/nemesis"
)

func startInZones(t *testing.T) *trial {
	devtest.Long(t)
	t.Parallel()
	return startTrial(t, verify.Config{Tenants: 9, Cluster: nemesis.InZones(restless(6))})
}

func (tr *trial) get(path string, answer any) {
	tr.Helper()
	body, err := tr.n.Call(tr.Context(), http.MethodGet, tr.n.Node("worker-2").URL+path)
	tr.check(err)
	tr.check(json.Unmarshal(body, answer))
}

func TestEveryFaultOnAZone(t *testing.T) {
	t.Parallel()
	for i, kind := range slices.DeleteFunc(nemesis.Kinds(), func(kind string) bool { return !nemesis.Zonal(kind) }) {
		t.Run(kind, func(t *testing.T) {
			tr := startInZones(t)
			tr.Start(lightTraffic)
			tr.n.InflictOnZone(t.Context(), kind, 0, 12*time.Second, uint64(i))
			var list api.NodeList
			tr.get("/v1/nodes", &list)
			for _, node := range list.Nodes {
				flapped := node.Role == api.RoleWorker && slices.Contains(tr.n.Zone(0), node.Name) && strings.HasPrefix(kind, "flapping")
				if strings.Contains(node.Slow, "falling silent") != flapped || flapped && node.State != api.NodeSlow {
					t.Errorf("afterwards: %+v", node)
				}
			}
			tr.keptEveryPromise()
		})
	}
}

func TestAWriterFailsOverWhileItsStandbysZonesCannotReachEachOther(t *testing.T) {
	const writer = "worker-5"
	tr := startInZones(t)
	tr.unnoticed("none", nil, func() {}) // which waits until the cluster is redundant
	var status api.Status
	var zone api.CanStop
	tr.get("/v1/status", &status)
	tr.get("/v1/can-stop?target=zone-1", &zone)
	if !status.ZoneRedundant || !zone.OK || len(zone.Nodes) != 4 {
		t.Errorf("at first: %+v, and %+v", status, zone)
	}

	standbys := []string{"worker-0", "worker-1", "worker-3", "worker-4"}
	tr.script(func() {
		defer tr.n.Network.Split(tr.n.Zone(0), tr.n.Zone(1))()
		tr.Pause(2 * time.Second)
		tr.writeOn(0, writer)
		tr.n.Node(writer).Kill()
		// No request asks for the tenant, so only a standby would take it over.
		for deadline := time.Now().Add(10 * time.Second); tr.metricOf(standbys, `paddock_takeovers_total{kind="failover"`) == 0; tr.Pause(100 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("no standby has taken over")
			}
		}
		tr.succeeds(tr.Client(0, "worker-0").Write())
		tr.succeeds(tr.Client(0, "worker-1").Write())
	})
	tr.keptEveryPromise()
}
