package trials

import (
	"fmt"
	"testing"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/lab/verify"
	"paddock/internal/lab/verify/nemesis"
	"paddock/internal/lab/verify/workload"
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

// With slow fsyncs and one tenant, many reads arrive while a commit is under way.
func TestReadsThatPassCommitsOrAreConfirmedByAProxyAreNeverStale(t *testing.T) {
	t.Parallel()
	cluster := restless(3)
	cluster.Coordinators = 1
	tr := startTrial(t, verify.Config{Tenants: 1, SomeProxy: true, Cluster: cluster})
	for _, worker := range tr.n.Names("worker") {
		tr.n.Plan(worker, func(p *fault.Plan) { p.SyncDelay = 10 * time.Millisecond })
	}
	traffic := lightTraffic
	traffic.Only = []workload.Kind{workload.Read, workload.Write}
	tr.Start(traffic)
	tr.await("both kinds of read", func() bool {
		return tr.metric("paddock_sql_earlier_reads_total") >= 50 && tr.metricAt(tr.ProxyNode(), "paddock_proxy_confirmations_total") >= 10
	})
	tr.keptEveryPromise()
}

// The episodes put tenants to sleep, delete them and create them anew, while others read.
func TestLateRepliesFromStorageShowNothingStaleThroughTheProxyInZones(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	tr := startTrial(t, verify.Config{Tenants: 9, Episodes: 3, Disposable: true, Proxy: true, Cluster: nemesis.InZones(restless(6))})
	tr.Start(lightTraffic)
	tr.n.DelayReplies(t.Context(), 30*time.Second)
	tr.keptEveryPromise()
}
