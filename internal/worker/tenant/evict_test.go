package tenant

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/call"
	"paddock/internal/worker/replication"
)

func TestEvictGivesTenantsToFastWorkersOnly(t *testing.T) {
	f := newFleet(t, 4, Config{})
	names := []string{"a", "b", "kept", "returned", "busiest"}
	for _, name := range append(names, "suspect") {
		f.create(name)
	}
	start := time.Now()
	f.admin("kept", call.Move, `{"to":"w0"}`)
	f.expectPin("kept", pinByHand, start)
	for _, to := range []string{`{"to":"w1"}`, `{"to":"w0"}`} {
		f.admin("returned", call.Move, to)
		f.expectPin("returned", pinByHand, start)
	}
	f.workers[0].lookup("suspect").pinned.set(f.workers[0].now() + pinAsSuspect)
	defer f.write()()
	busiest := f.workers[0].lookup("busiest")
	busiest.commits.Add(1 << 62) // so many that its rate stays ahead for minutes
	f.eventually("a survey has seen the commits", func() bool { return busiest.commitsPerS() > 1<<50 })
	for _, i := range []int{0, 1} {
		f.update(i, func(w *replication.Worker) { w.Slow = true })
	}

	if moved := f.workers[0].Evict(t.Context()); moved != len(names) {
		t.Errorf("%d tenants moved", moved)
	}
	for _, name := range names {
		f.eventually(name+" has a fast writer, and both standbys", func() bool {
			route := f.head(name).Route()
			return slices.Contains([]string{"w2", "w3"}, route.Writer) && len(route.Standbys) == 2
		})
		if name == "busiest" {
			f.expectPin(name, pinAsSuspect, start)
		} else {
			f.expectPin(name, 0, start)
		}
	}
	if writer := f.head("suspect").Route().Writer; writer != "w0" {
		t.Errorf("the tenant that came as a suspect went to %s", writer)
	}
}

// expectPin checks that the tenant's writer has pinned it for so long, at some time since the given one.
func (f *fleet) expectPin(name string, want time.Duration, since time.Time) {
	f.Helper()
	writer := f.head(name).Route().Writer
	w := f.workers[slices.IndexFunc(f.workers, func(w *worker) bool { return w.cfg.Node == writer })]
	open := w.lookup(name)
	if open == nil {
		f.Fatalf("%s doesn't have %s", writer, name)
	}
	if left := open.pinned.get() - w.now(); left > want || left < want-time.Since(since) {
		f.Errorf("%s is pinned to %s for %v more, want %v", name, writer, left, want)
	}
}

func TestEvictionsMakeUpForTheTimeThatTheMachineStoodStill(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const runs, stands = 15 * time.Millisecond, 600 * time.Millisecond
		for _, c := range []struct {
			count   int
			crawls  bool
			planned time.Duration
		}{{1, true, evictGap}, {60, true, 60 * evictGap}, {3000, true, crawlWithin}, {3000, false, 3000 * evictGap}, {12_000, false, evictWithin}} {
			count, planned := c.count, c.planned
			start, woke, moved := time.Now(), time.Now(), 0
			for range spaced(t.Context(), make([]ranked, count), hostAmong(replication.Worker{Name: "self", Crawls: c.crawls}).evictTime) {
				if moved++; time.Since(woke) >= runs {
					time.Sleep(stands)
					woke = time.Now()
				}
			}
			if took := time.Since(start); moved != count || took < planned-time.Millisecond || took > planned+2*stands {
				t.Errorf("%d of %d moves began in %v", moved, count, took)
			}
		}
	})
}
