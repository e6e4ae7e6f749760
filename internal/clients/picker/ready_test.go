package picker

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

func TestAWorkerThatIsNotReadyIsAvoidedUntilItIs(t *testing.T) {
	var status atomic.Int64
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(int(status.Load())) }))
	defer slow.Close()
	well := httptest.NewServer(http.NotFoundHandler())
	defer well.Close()
	p := New([]string{slow.URL, well.URL}, nil, nil)
	defer p.Close()
	await := func(want string) {
		t.Helper()
		for start := time.Now(); p.Pick(slow.URL).URL != want; time.Sleep(5 * time.Millisecond) {
			if time.Since(start) > time.Minute {
				t.Fatalf("with status %d, it doesn't pick %s", status.Load(), want)
			}
		}
	}
	status.Store(http.StatusServiceUnavailable)
	p.Worker(slow.URL).Doubt()
	await(well.URL)
	status.Store(http.StatusOK)
	await(slow.URL)
}

func TestAWorkerThatCrawlsIsLeftOnAnothersWord(t *testing.T) {
	var crawls atomic.Bool
	sick := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer sick.Close()
	well := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if crawls.Load() && r.URL.Path == "/healthz" && r.URL.Query().Get("of") == sick.URL {
			w.WriteHeader(http.StatusGone)
		}
	}))
	defer well.Close()
	p := New([]string{sick.URL, well.URL}, nil, nil)
	defer p.Close()
	serving := func(_ context.Context, w *Worker) bool { w.Served(); return true }
	crawls.Store(true)
	ctx, watch := p.Worker(sick.URL).Watch(t.Context(), serving, Times{Sent: time.Now()})
	defer watch.Stop()
	select {
	case <-ctx.Done():
	case <-time.After(time.Minute):
	}
	if !errors.Is(context.Cause(ctx), ErrSilent) {
		t.Fatalf("the request ended with %v", context.Cause(ctx))
	}
	for _, want := range []string{well.URL, sick.URL} {
		for start := time.Now(); p.Pick(sick.URL).URL != want; time.Sleep(5 * time.Millisecond) {
			if time.Since(start) > time.Minute {
				t.Fatalf("it doesn't pick %s", want)
			}
		}
		crawls.Store(false)
	}
}
