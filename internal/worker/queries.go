package worker

import (
	"cmp"

	"paddock/internal/cluster"
	"paddock/internal/worker/query"
	"paddock/internal/worker/tenant/cold"
)

func (w *worker) newQueries() *query.Fleet {
	return query.New(query.Config{
		Peers: w.node.Peers(), Workers: w.inService, Life: w.ctx, Records: w.records,
		HasClients: func() bool { return w.host.Load().Serving },
		Unfit:      func() error { return cmp.Or(w.withoutStorage(), w.node.Lapsed()) },
		Storage:    w.storage, Latency: w.pages.StorageLatency, Cores: w.budget.cores, Memory: w.budget.heap / 12, TempDir: w.tempDir(), Engine: w.engine,
		Cold: cold.NewReader(w.pages, w.provisioner, w.budget.heap/8), RunCold: w.host.QueryCold, RunTag: w.past.Query, Clock: w.clock,
		Membership: w.host.Membership, Router: w.router, Metrics: w.Node.Metrics,
	})
}

// inService returns the workers that are up, and neither draining nor slow.
func (w *worker) inService() (names []string) {
	for _, m := range w.node.View().Workers() {
		if m.State == cluster.Up && !m.OtherEdition() {
			names = append(names, m.Name)
		}
	}
	return names
}
