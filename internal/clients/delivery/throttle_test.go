package delivery

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"paddock/internal/base/timing"
)

func TestACrowdedWayIsKeptForTenantsThatAreAtWork(t *testing.T) {
	t.Parallel()
	worker := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_, _ = w.Write([]byte(`{"results":[]}`))
	}))
	defer worker.Close()
	s, _ := New(Config{URLs: []string{worker.URL}, RetryFor: timing.Hold, MaxConns: 1024})
	defer s.Close()
	request := func(tenant string) *Request {
		return &Request{Kind: Pipeline, Method: http.MethodPost, Path: SQLPath(tenant, Pipeline), Tenant: tenant, Writer: worker.URL, began: time.Now()}
	}
	if _, err := s.Send(t.Context(), request("busy")); err != nil {
		t.Fatal(err)
	}
	w := s.workers.Worker(worker.URL)
	direct := &s.waysTo(w).direct
	for range crowdedAt {
		if s.wayTo(w, request("cold")) != direct {
			t.Fatal("a tenant is turned aside while there is room")
		}
		direct.gate.TryEnter()
	}
	if s.wayTo(w, request("cold")) == direct || s.wayTo(w, request("busy")) != direct {
		t.Error("the rest of the direct way should be for the busy tenant alone")
	}
}
