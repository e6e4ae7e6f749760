package trials

import (
	"slices"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/lab/verify/nemesis"
)

func TestWorkersThatLimpTogetherLoseTheirTenants(t *testing.T) {
	t.Parallel()
	for i, kind := range slices.DeleteFunc(nemesis.Kinds(), func(kind string) bool { return !nemesis.Limping(kind) }) {
		t.Run(kind, func(t *testing.T) {
			tr := startInZones(t)
			tr.Start(lightTraffic)
			tr.Pause(2 * time.Second)
			tr.n.Limp(t.Context(), kind, 0, uint64(i), func(victims []string) {
				isVictim := func(name string) bool { return slices.Contains(victims, name) }
				for start := time.Now(); ; tr.Pause(200 * time.Millisecond) {
					var list api.NodeList
					tr.get("/v1/nodes", &list)
					left := slices.DeleteFunc(list.Nodes, func(n api.Node) bool {
						return n.Role != api.RoleWorker || !isVictim(n.Name) || n.State != api.NodeUp && n.OpenTenants == 0
					})
					if len(left) == 0 {
						break
					}
					if time.Since(start) > time.Minute {
						t.Errorf("these are still at work: %+v", left)
						break
					}
				}
				tr.Pause(5 * time.Second)
			})
			tr.keptEveryPromise()
		})
	}
}
