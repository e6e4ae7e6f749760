package worker

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"paddock/internal/base/pulse"
	"paddock/internal/cluster/issuer"
	"paddock/internal/cluster/token"
	"paddock/internal/worker/front/admin"
)

const storeKeysWait = 10 * time.Second

// followIssuers has the authority fetch their keys now and then, and stores those that have changed.
func (w *worker) followIssuers(tokens *token.Authority) {
	fetches := promauto.With(w.Node.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "paddock_issuer_fetches_total", Help: "Times that this worker has asked an issuer for its keys: ok, or failed.",
	}, []string{"outcome"})
	ok, failed := fetches.WithLabelValues("ok"), fetches.WithLabelValues("failed")
	tokens.Fetched = func(from *token.Issuer, keys issuer.Keys, err error) {
		if err != nil {
			failed.Inc()
			w.Node.Logger.Warn("an issuer's keys can't be fetched, so its last ones stay in force", "issuer", from.URL, "error", err)
			return
		}
		if ok.Inc(); keys.Set == from.Keys.Set {
			return
		}
		if err := keys.Check(); err != nil {
			w.Node.Logger.Warn("an issuer's tokens are refused", "issuer", from.URL, "error", err)
		}
		go func() {
			ctx, cancel := context.WithTimeout(w.ctx, storeKeysWait)
			defer cancel()
			_, _ = w.records.Update(ctx, admin.WithKeys(from.ID, keys)) // the next fetch tries again
		}()
	}
	w.tasks.Go(func() {
		for range pulse.Every(w.ctx, token.FetchEvery) {
			tokens.FetchKeys(w.ctx)
		}
	})
}
