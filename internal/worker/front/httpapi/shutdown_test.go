package httpapi

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"paddock/internal/base/call"
	"paddock/internal/base/mux"
	"paddock/internal/cluster/token"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/front/audit"
)

// inBackground doesn't wait in Start, as the real router doesn't.
type inBackground struct{ routerFunc }

func (b inBackground) Start(ctx context.Context, req *call.Request, done func(call.Answer, error)) {
	go b.routerFunc.Start(ctx, req, done)
}

// Such a request may yet be applied, at another worker.
func TestRequestsThatOutlastTheShutdownAreAudited(t *testing.T) {
	events := audit.New(audit.Config{Storage: memory.New(), Dir: t.TempDir(), Now: time.Now, Logger: slog.New(slog.DiscardHandler)})
	running := make(chan struct{})
	r := newRig(t, nil, func(c *Config) {
		c.Audit, c.Router = events, inBackground{func(ctx context.Context, _ *call.Request) (call.Answer, error) {
			running <- struct{}{}
			<-ctx.Done()
			return call.Answer{}, ctx.Err()
		}}
	})
	r.begin(2, "{}")
	shared := r.share()
	go func() {
		_, _ = shared.Call(t.Context(), mux.Request[string]{Tenant: "other", Token: token.Admin(secret)})
	}()
	<-running
	<-running

	over, cancel := context.WithCancel(t.Context())
	cancel()
	r.Shutdown(over)
	events.Run(over)
	if page, err := events.Read(t.Context(), audit.Query{Since: time.Now().Add(-time.Hour)}); err != nil || len(page.Events) != 2 {
		t.Errorf("the audit log has %+v, %v", page.Events, err)
	}
}
