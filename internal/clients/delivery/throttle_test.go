package delivery

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"paddock/internal/base/pace"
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

func TestAFailoverPassesTheWakesThatHaveNoRouteEither(t *testing.T) {
	t.Parallel()
	s, to, _ := sharingWorker(t)
	to.indirect.gate.Resize(1, time.Hour, 10)
	turn, _ := to.indirect.gate.TryEnter()
	cold, failed := &Request{Tenant: "cold", began: time.Now()}, &Request{Tenant: "failed", began: time.Now()}
	s.answered.Add(failed.tenantHash(), failed.began)
	next := make(chan string, 2)
	for _, r := range []*Request{cold, failed} {
		to.indirect.gate.Queue(s.joinLine(&to.indirect, r, false), func(pace.Turn, bool) { next <- r.Tenant })
	}
	if turn.End(pace.Unfelt); <-next != "failed" {
		t.Error("the cold tenant went first")
	}
}
