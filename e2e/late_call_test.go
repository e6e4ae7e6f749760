package e2e

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"paddock/api"
	"paddock/client"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// behindGateway returns a client whose calls, other than reads, go to a function. That may pass each on at any time.
func behindGateway(s site, t *testing.T, take func(w http.ResponseWriter, r *http.Request, pass func(http.ResponseWriter))) *client.Client {
	worker, err := url.Parse(s.URLs()[0])
	s.must(err)
	upstream := httputil.NewSingleHostReverseProxy(worker)
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // the worker refuses one that is short
		kept := r.Clone(t.Context())
		kept.Body = io.NopCloser(bytes.NewReader(body))
		if r.Method == http.MethodGet || r.Method == http.MethodHead {
			upstream.ServeHTTP(w, kept)
		} else {
			take(w, r, func(w http.ResponseWriter) { upstream.ServeHTTP(w, kept) })
		}
	}))
	t.Cleanup(gateway.Close)
	c, err := client.New(client.Config{URLs: []string{gateway.URL}, Token: s.AdminToken, RetryFor: 12 * time.Second})
	s.must(err)
	t.Cleanup(c.Close)
	return c
}

func TestACallThatAGatewayDeliversAfterItHasFailedIsRefused(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	acme := s.create("acme", "")
	s.sql(acme, "CREATE TABLE t AS SELECT 1")
	s.create("gone", "")
	s.admin("DELETE /v1/tenants/gone", "").is(http.StatusNoContent)
	held := make(chan func(http.ResponseWriter), 1)
	var silent atomic.Bool
	c := behindGateway(s, t, func(w http.ResponseWriter, r *http.Request, pass func(http.ResponseWriter)) {
		if held <- pass; silent.Load() {
			<-r.Context().Done()
		}
		w.WriteHeader(http.StatusGatewayTimeout)
	})
	deliver := func(name string, failure error) {
		if !errors.Is(failure, client.ErrOutcomeUnknown) {
			t.Fatalf("the %s gave %v", name, failure)
		}
		answer := httptest.NewRecorder()
		if (<-held)(answer); answer.Code != http.StatusServiceUnavailable {
			t.Errorf("the late %s got %d %s", name, answer.Code, answer.Body)
		}
	}

	err := c.PurgeTenant(t.Context(), "gone") // which shows no id
	later := s.create("gone", "")
	deliver("purge", err)
	s.sql(later, "SELECT 1").gives("1")

	silent.Store(true)
	for name, call := range map[string]func(context.Context) error{
		"deletion": func(ctx context.Context) error { return c.DeleteTenant(ctx, "acme") },
		"setting":  func(ctx context.Context) error { return c.SetSettings(ctx, api.Settings{RetentionS: 3600}) },
		"restore": func(ctx context.Context) error {
			_, err := c.RestoreTenant(client.WithKey(ctx, "k"), "acme", api.Point{AtTXID: new(uint64(0))})
			return err
		},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		deliver(name, call(ctx))
		cancel()
	}
	s.sql(acme, "SELECT * FROM t").gives("1")
}

func TestACallGetsThroughAGatewayThatIsSlowerThanItsFirstDeadline(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	c := behindGateway(s, t, func(w http.ResponseWriter, _ *http.Request, pass func(http.ResponseWriter)) {
		time.Sleep(5500 * time.Millisecond)
		pass(w)
	})
	_, err := c.CreateTenant(t.Context(), "acme")
	s.must(err)
}

func TestAGatewayMayNotKeepTheTimeThatDeadlinesComeFrom(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, s.URLs()[0]+"/v1/time", nil)
	s.must(err)
	answer, err := http.DefaultClient.Do(request)
	s.must(err)
	defer answer.Body.Close()
	if got := answer.Header.Get("Cache-Control"); got != "no-store" {
		t.Errorf("%s came with Cache-Control %q", answer.Status, got)
	}
}
