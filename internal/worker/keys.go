package worker

import (
	"cmp"
	"context"
	"sync"
	"time"

	"paddock/internal/base/clusterid"
	"paddock/internal/base/ctxtime"
	"paddock/internal/cluster"
	"paddock/internal/cluster/token"
)

const (
	// A worker waits so long for its first term before it joins the protocol, and so long for each token that finds it without one.
	termWaitAtStart = 2 * time.Second
	termWait        = 150 * time.Millisecond // a token may wait for two such rounds, and should still hear the reason
)

// followKeys returns an authority that follows the cluster record. It takes no token while the worker has no term. Before
// the first it lacks earlier revocations, and isn't told of later ones. After one has ended it may have missed any.
func (w *worker) followKeys() *token.Authority {
	tokens := token.New(w.Node.Key(), func(ctx context.Context) (token.Ring, error) {
		if err := w.awaitTerm(ctx, termWait); err != nil {
			return token.Ring{}, cmp.Or(w.binding.Wrong(), err)
		}
		record, err := w.records.Refresh(ctx)
		if err != nil {
			return token.Ring{}, err
		}
		return w.ringOf(record)
	})
	tokens.Clock, tokens.Sure = w.clock, w.node.InTerm
	tokens.KeyOf = func(id clusterid.ID) []byte { return id.Key(w.Node.Secret) }
	w.followIssuers(tokens)
	var mu sync.Mutex // so that the last to set the ring has read the latest
	follow := func() {
		mu.Lock()
		defer mu.Unlock()
		if ring, err := w.ringOf(w.records.Current()); err != nil {
			w.fail(err) // or retired keys would go on working
		} else {
			tokens.SetRing(ring)
		}
	}
	w.records.OnChange(func(*cluster.Record) { follow() })
	w.node.OnEndings(follow)
	return tokens
}

func (w *worker) awaitTerm(ctx context.Context, wait time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	for {
		if err := w.node.Lapsed(); err == nil || !ctxtime.Sleep(ctx, 5*time.Millisecond) {
			return err
		}
	}
}

func (w *worker) ringOf(record *cluster.Record) (token.Ring, error) {
	ring, err := token.ParseRing(record.Keys)
	ring.End(w.node.Endings())
	ring.Version = record.Version
	return ring, err
}
