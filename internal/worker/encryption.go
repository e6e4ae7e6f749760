package worker

import (
	"context"

	"paddock/internal/base/crypt"
	"paddock/internal/base/parallel"
	"paddock/internal/base/peer"
	"paddock/internal/cluster"
	"paddock/internal/worker/keys"
)

// This file puts together what keeps tenants' keys.

func (w *worker) newRing() *keys.Ring {
	peers := w.node.Peers()
	ring := keys.New(keys.Config{
		Node: w.Node.Name, Storage: w.restorer, Records: w.records, Clock: w.clock,
		Call: func(ctx context.Context, node string, message []byte) ([]byte, error) {
			return peers.Call(ctx, node, peer.Keys, message)
		},
		Workers: func() int { return len(w.node.View().Workers()) },
		Metrics: w.Node.Metrics, Logger: w.Node.Logger,
	})
	peers.Handle(peer.Keys, func(req *peer.Request) error {
		answer, err := ring.Answer(req.Body)
		if err != nil {
			return err
		}
		return req.Reply(answer)
	})
	w.records.OnChange(func(r *cluster.Record) {
		if r.Encrypts() { // a request that is only forwarded may be an encrypted tenant's too
			crypt.EncryptScratch()
		}
	})
	return ring
}

func (w *worker) tendKeys() {
	news := make(chan struct{}, 1)
	w.records.OnChange(func(*cluster.Record) { parallel.Signal(news) })
	users := keys.Users{InUse: w.pages.KeysInUse, Holds: w.replicator.Holds, Withdrawn: w.pages.FailWithdrawn}
	w.tasks.Go(func() { w.ring.Run(w.ctx, users, news) })
	sweeper := &keys.Sweeper{Ring: w.ring, Files: w.storage, Convert: w.tenants.Convert, Unready: w.tenants.Fleet.Unready, Active: w.elected(".encryption")}
	w.tasks.Go(func() { sweeper.Run(w.ctx) })
	w.tasks.Go(func() { w.ring.RunCounts(w.ctx, sweeper.Active) })
}
