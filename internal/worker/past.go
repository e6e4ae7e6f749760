package worker

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/cluster/token"
	"paddock/internal/worker/feed/commits"
	"paddock/internal/worker/past"
	"paddock/internal/worker/tenant/history"
)

// This file puts together what keeps and serves tenants' past.

func (w *worker) newSealer() *history.Sealer {
	w.tagChanges = promauto.With(w.Node.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "paddock_tag_changes_total", Help: "Tags that this worker has sealed or ended, by which it was: SEAL or END.",
	}, []string{"change"})
	w.tagChanges.WithLabelValues(history.Sealed)
	w.tagChanges.WithLabelValues(history.Ended)
	return &history.Sealer{
		Cache: w.pages, Converter: w.converter, Cluster: w.Node.Cluster.String(), Key: token.TagKey(w.Node.Secret), Note: w.noteTag,
	}
}

// newPast returns what stands in front of the host. It needs the worker's router only once it has a request.
func (w *worker) newPast() *past.Server {
	return past.NewServer(past.Config{
		Finder: &past.Finder{
			Pages: w.pages, Storage: w.storage, Records: w.records, Converter: w.converter, Plan: w.host.Plan,
			Tail: func(ctx context.Context, name string) (*commits.Tail, error) { return w.commits.Whole(ctx, name) },
		},
		Next: w.host, Tokens: w.tokens, Clients: w.records, Metrics: w.Node.Metrics,
	})
}

// locate is [router.Config.Locate]. A read-only name has no writer, so like a cold tenant it goes to its home.
func (w *worker) locate(ctx context.Context, name string) (lease.Route, error) {
	if api.IsPast(name) {
		return lease.Route{}, nil
	}
	return w.replicator.Locate(ctx, name)
}

// noteTag puts what has happened to a tag by itself into the audit log.
func (w *worker) noteTag(action string, tag api.Tag) {
	detail := fmt.Sprintf("%s of the group %s", tag.Name, tag.Group)
	if tag.Proof != nil {
		detail = fmt.Sprintf("%s at txid %d, sha256 %s", tag.Name, tag.Proof.TXID, tag.Proof.SHA256)
	}
	w.tagChanges.WithLabelValues(action).Inc()
	w.events.Add(api.AuditEvent{Token: "paddock", Action: action + " TAG", Tenant: tag.Tenant, Detail: detail, Status: http.StatusOK})
}

func (w *worker) endTags(ctx context.Context, passed time.Time) error {
	ended, err := w.tenants.EndTags(ctx, passed)
	for i := 0; i < len(ended) && err == nil; i++ {
		w.noteTag(history.Ended, ended[i])
	}
	return err
}
