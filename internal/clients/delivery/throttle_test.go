package delivery

import (
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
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

// shedFor has a worker shed a request every 10 ms, with so many held up in all.
func shedFor(long time.Duration, heldUp int, direct, indirect *throttle) {
	for range heldUp {
		direct.backlog.join(new(Request))
	}
	for range long / (10 * time.Millisecond) {
		time.Sleep(10 * time.Millisecond)
		direct.backlog.join(new(Request))
		direct.shed()
		indirect.follow(direct)
	}
}

func newThrottles() (direct, indirect *throttle) {
	b := new(backlog)
	b.floodedUntil.Store(math.MinInt64) // a bubble's clock is behind the epoch
	return newThrottle(2048, b), newThrottle(2048, b)
}

func TestRequestsThatWaitForFailoversDoNotKeepAWindowClosed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		direct, indirect := newThrottles()
		shedFor(3*time.Second, 0, direct, indirect)
		if direct.gate.Size() != 1 || indirect.gate.Size() != indirect.most {
			t.Errorf("a burst has left windows of %v and %v", direct.gate.Size(), indirect.gate.Size())
		}
		began := time.Now()
		for range 16 { // none is answered
			if _, err := direct.gate.Await(t.Context(), pace.Work{Patience: pace.MaxWait}); err != nil {
				t.Fatal(err)
			}
		}
		if waited := time.Since(began); waited >= slowAfter {
			t.Errorf("the last request waited %v for a worker that sheds nothing", waited)
		}
	})
}

func TestAFloodsWindowsStayNarrowUntilTheWorkerIsCalm(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		direct, indirect := newThrottles()
		shedFor(3*time.Second, floodAt, direct, indirect)
		if time.Sleep(calmAfter - widenEvery); direct.gate.Size() != 1 || indirect.gate.Size() != leastIndirect {
			t.Errorf("a flood has windows of %v and %v", direct.gate.Size(), indirect.gate.Size())
		}
		if time.Sleep(2 * calmAfter); direct.gate.Size() != direct.most || indirect.gate.Size() != indirect.most {
			t.Errorf("it has left windows of %v and %v", direct.gate.Size(), indirect.gate.Size())
		}
	})
}

func TestAFailuresBacklogGoesInOrderAndAFloodByShares(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name                     string
		failed, sheds, overflows bool
		want                     string
	}{
		{"calm", false, false, false, "light"},
		{"after a failure", true, false, false, "left"},
		{"after a failure in a flood", true, true, false, "light"},
		{"after a failure whose backlog overflows", true, false, true, "light"},
	} {
		s, _ := New(Config{URLs: []string{"http://127.0.0.1:1", "http://127.0.0.1:2"}, RetryFor: timing.Hold, MaxConns: 1})
		survivor := s.workers.Worker(s.config.URLs[0])
		if c.failed {
			s.workers.Worker(s.config.URLs[1]).Fail()
		}
		if c.sheds {
			survivor.Shedding()
		}
		if c.overflows {
			s.backlog.overflow()
		}
		gate := newThrottle(1, &s.backlog).gate
		turn, _ := gate.TryEnter()
		var order []string
		queue := func(name string, r *Request) {
			r.began = time.Now()
			gate.Queue(s.joinLine(survivor, r, false), func(next pace.Turn, _ bool) { order, turn = append(order, name), next })
		}
		for range 100 {
			queue("busy", &Request{Tenant: "busy", Attempts: 1})
		}
		queue("light", &Request{Tenant: "light", Attempts: 1})
		queue("left", &Request{Tenant: "busy", Attempts: 2})
		for range 102 {
			last := turn
			last.End(pace.Unfelt)
		}
		if light := slices.Index(order, "light"); c.want == "light" && light > 10 || c.want == "left" && (order[0] != "left" || light != 101) {
			t.Errorf("%s: the order was %v", c.name, order)
		}
		s.Close()
	}
}
