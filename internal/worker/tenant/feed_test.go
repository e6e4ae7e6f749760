package tenant

import (
	"context"
	"testing"

	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/level"
	"paddock/internal/worker/feed/commits"
)

// lateRouter does something before the first request arrives.
type lateRouter struct {
	f     *fleet
	first func()
}

func (r *lateRouter) Serve(_ context.Context, req *call.Request) (call.Answer, error) {
	r.first()
	r.first = func() {}
	return r.f.send(req)
}

func TestATailThatMeetsASleepWakesNobody(t *testing.T) {
	before := level.Own
	level.Own = level.NewTracker(before.Range)
	t.Cleanup(func() { level.Own = before })
	level.Saw(level.Third)
	f := newFleet(t, 1, Config{})
	f.create("a")
	f.sql("a", "SELECT 1")
	var asleep lease.Head
	history := commits.History{
		Storage: f.storage,
		Facts:   func(lease.Head) (commits.Facts, error) { return commits.Facts{}, nil },
		Settled: func(_ context.Context, name string) (lease.Head, error) { return f.head(name), nil },
		Router: &lateRouter{f, func() {
			must(f.send(request("a", call.Sleep, "")))
			asleep = f.head("a")
		}},
	}
	tail := must(history.Tail(t.Context(), "a", commits.None))
	if now := f.head("a"); now.Version != asleep.Version || tail.Last != asleep.TXID {
		t.Errorf("the tail ends at %d of %d, and the head went from %v to %v", tail.Last, asleep.TXID, asleep.Version, now.Version)
	}
}
