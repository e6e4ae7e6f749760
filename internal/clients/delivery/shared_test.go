package delivery

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"paddock/internal/base/duplex"
	"paddock/internal/base/mux"
	"paddock/internal/base/pace"
	"paddock/internal/base/timing"
)

// sharingWorker answers with the way by which a request came, except that it holds the tenant "held" for ever.
func sharingWorker(t *testing.T) (s *Sender, to *ways, upgrades *atomic.Int64) {
	upgrades = new(atomic.Int64)
	worker := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != mux.Path {
			fmt.Fprint(w, "alone")
			return
		}
		upgrades.Add(1)
		socket, _, _ := w.(http.Hijacker).Hijack()
		fmt.Fprint(socket, "HTTP/1.1 101 Switching Protocols\r\n\r\n")
		conn := duplex.New(socket, nil)
		conn.Start(mux.NewServer(conn, func(_ context.Context, in mux.Request[[]byte], slot *mux.Slot) {
			if string(in.Tenant) != "held" {
				slot.Answer(mux.Answer{Status: http.StatusOK, Body: []byte("shared")})
			}
		}, nil))
	}))
	t.Cleanup(worker.Close)
	s, _ = New(Config{URLs: []string{worker.URL}, RetryFor: timing.Hold, MaxConns: 2})
	t.Cleanup(s.Close)
	return s, s.waysTo(s.workers.Worker(worker.URL)), upgrades
}

func awaitShared(t *testing.T, s *Sender, to *ways) *mux.Client {
	t.Helper()
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(time.Millisecond) {
		if conn := s.sharedTo(&to.direct, "token", 0); conn != nil {
			return conn
		}
	}
	t.Fatal("no shared connection has room")
	return nil
}

func TestARequestWithNoRouteSharesAConnectionButMakesNone(t *testing.T) {
	t.Parallel()
	s, to, upgrades := sharingWorker(t)
	send := func() string {
		reply, err := s.Send(t.Context(), &Request{Kind: Pipeline, Method: http.MethodPost, Path: SQLPath("acme", Pipeline), Tenant: "acme"})
		if err != nil {
			t.Fatal(err)
		}
		return string(reply.Body)
	}
	for range 20 {
		if way := send(); way != "alone" || upgrades.Load() > 0 {
			t.Fatalf("it went %s to what may be a load balancer, which was asked for %d upgrades", way, upgrades.Load())
		}
	}
	awaitShared(t, s, to)
	if way := send(); way != "shared" {
		t.Errorf("it went %s to a worker that has a shared connection", way)
	}
}

func TestSharedConnectionsAreAddedAsTheyFill(t *testing.T) {
	t.Parallel()
	s, to, upgrades := sharingWorker(t)
	for call := range 7 {
		if _, err := awaitShared(t, s, to).Start(mux.Request[string]{Tenant: "held"}, mux.Options{}); err != nil {
			t.Fatalf("call %d: %v", call, err)
		}
	}
	if upgrades.Load() != 4 {
		t.Errorf("7 calls took %d connections that hold 2 each", upgrades.Load())
	}
}

type recipient chan error

func (r recipient) Delivered(_ Reply, err error) { r <- err }

// It counts the process's goroutines, and so runs alone.
func TestARequestThatWaitsForAPlaceNeedsNoGoroutine(t *testing.T) {
	const crowd = 500
	s, to, _ := sharingWorker(t)
	awaitShared(t, s, to)
	var turns []pace.Turn
	for turn, entered := to.direct.gate.TryEnter(); entered; turn, entered = to.direct.gate.TryEnter() {
		turns = append(turns, turn)
	}
	ends, before := make(recipient, crowd), runtime.NumGoroutine()
	for range crowd {
		s.Start(t.Context(), &Request{Kind: Pipeline, Method: http.MethodPost, Path: SQLPath("acme", Pipeline), Tenant: "acme", Writer: to.direct.worker.URL}, ends)
	}
	if more := runtime.NumGoroutine() - before; more > crowd/10 {
		t.Errorf("%d requests wait in %d goroutines", to.direct.gate.Waiting(), more)
	}
	turns[0].End(pace.Unfelt)
	for range crowd {
		if err := <-ends; err != nil {
			t.Fatal(err)
		}
	}
	if left := to.direct.gate.UnderWay(); left >= len(turns) {
		t.Errorf("%d places are taken afterwards", left)
	}
}
