package worker

import (
	"paddock/internal/worker/feed"
	"paddock/internal/worker/feed/commits"
	"paddock/internal/worker/tenant/cold"
)

func (w *worker) newFeeds() *feed.Feeds {
	settled := cold.NewReader(w.pages, w.provisioner, 0).Head
	history := &commits.History{
		Pages: w.pages, Storage: w.storage, Settled: settled, Facts: w.host.Facts, Router: w.router,
		Listen: commits.NewListener(w.node.Peers(), w.host.AwaitRecord).Listen,
	}
	return feed.New(feed.Config{
		History: history, Engine: w.engine, Cores: w.budget.cores, Metrics: w.Node.Metrics,
		Memory: w.pool("feeds", "worker's memory for change feeds", w.budget.heap/4),
	})
}
