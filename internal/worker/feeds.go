package worker

import (
	"context"

	"paddock/internal/base/peer"
	"paddock/internal/worker/feed"
	"paddock/internal/worker/feed/commits"
	"paddock/internal/worker/feed/notices"
	"paddock/internal/worker/tenant"
	"paddock/internal/worker/tenant/cold"
)

// heapPerNotice lets the ledger of changed tenants take about a thirtieth of the heap.
const heapPerNotice = 8 << 10

func (w *worker) newCommits() *commits.History {
	return &commits.History{
		Pages: w.pages, Storage: w.storage, Settled: cold.NewReader(w.pages, w.provisioner, 0).Head, Facts: w.host.Facts, Due: w.host.MigrationDue, Router: w.router, Home: w.router.Home,
		Listen: commits.NewListener(w.node.Peers(), w.host.AwaitRecord).Listen,
	}
}

func (w *worker) newFeeds() *feed.Feeds {
	return feed.New(feed.Config{
		History: w.commits, Notices: w.startNotices(cold.NewReader(w.pages, w.provisioner, 0)), Engine: w.engine, Cores: w.budget.cores, Metrics: w.Node.Metrics,
		Era:    w.eras.of,
		Memory: w.pool("feeds", "worker's memory for change feeds", w.budget.heap/4),
	})
}

func (w *worker) startNotices(heads *cold.Reader) (fleet *notices.Fleet) {
	peers := w.node.Peers()
	fleet = notices.New(notices.Config{
		Ledger: w.ledger, Survey: w.host.Changed, Storage: w.storage, Settled: heads.Head, Restored: tenant.LastRestore,
		Elected: w.elected(".changes"), Now: w.clock.Now, Logger: w.Node.Logger,
		Workers: func() (names []string) {
			for _, m := range w.node.View().Workers() { // even one that is listed as down may be committing
				names = append(names, m.Name)
			}
			return names
		},
		Ask: func(ctx context.Context, worker string, question []byte) ([]byte, error) {
			if worker == peers.Name() {
				return fleet.Answer(question)
			}
			return peers.Call(ctx, worker, peer.Notices, question)
		},
	})
	peers.Handle(peer.Notices, func(req *peer.Request) error {
		answer, err := fleet.Answer(req.Body)
		if err != nil {
			return err
		}
		return req.Reply(answer)
	})
	w.tasks.Go(func() { fleet.Census.Run(w.ctx) })
	return fleet
}
