package trials

import (
	"fmt"
	"testing"
	"time"

	"paddock/internal/lab/verify"
)

// The checker excuses no send through the proxy, whichever worker the fault hits.
func TestNoFaultOfAWorkerShowsThroughTheProxy(t *testing.T) {
	t.Parallel()
	cluster := restless(4)
	cluster.Coordinators = 1
	tr := startTrial(t, verify.Config{Tenants: 9, Episodes: 1, Proxy: true, Cluster: cluster})
	tr.Start(lightTraffic)
	for i, kind := range []string{"kill", "pause", "isolate"} {
		if !tr.n.Inflict(t.Context(), kind, fmt.Sprint("worker-", i), 4*time.Second) {
			break
		}
	}
	tr.keptEveryPromise()
}
