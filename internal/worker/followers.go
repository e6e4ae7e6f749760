package worker

import (
	"context"

	"paddock/internal/base/peer"
	"paddock/internal/worker/feed/commits"
	"paddock/internal/worker/front/admin"
)

// heapPerOutboxByte lets the records that wait for a continuous backup take a sixteenth of the heap.
const heapPerOutboxByte = 16

func (w *worker) newFollowers(history *commits.History) *admin.Followers {
	w.records.ReportLag(w.Node.Metrics, w.clock)
	peers := w.node.Peers()
	peers.Handle(peer.Outbox, func(req *peer.Request) error {
		page, err := w.outbox.Answer(req.Body, w.host)
		if err != nil {
			return err
		}
		return req.Reply(page)
	})
	return &admin.Followers{
		Tenants: w.tenants, Tail: history.Tail,
		Ask: func(ctx context.Context, worker string, question []byte) ([]byte, error) {
			if worker == peers.Name() {
				return w.outbox.Answer(question, w.host)
			}
			return peers.Call(ctx, worker, peer.Outbox, question)
		},
	}
}
