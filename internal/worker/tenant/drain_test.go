package tenant

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/placement"
	"paddock/internal/worker/replication"
)

func TestDrainPrefersTheStandbyWithRoomUnlessThatIsSlow(t *testing.T) {
	for heir, slow := range map[string]bool{"w1": false, "w2": true} {
		t.Run(heir, func(t *testing.T) {
			open := map[string]int{"w1": 0, "w2": 5000}
			f := newFleet(t, 3, Config{Loads: func(_ context.Context, workers []string) map[string]placement.Load {
				loads := map[string]placement.Load{}
				for _, name := range workers {
					loads[name] = placement.Load{OpenTenants: open[name], Cores: 8}
				}
				return loads
			}})
			const tenants = 8
			for i := range tenants {
				f.create(fmt.Sprint("t", i))
			}
			f.update(1, func(w *replication.Worker) { w.Slow = slow })
			f.update(0, func(w *replication.Worker) { w.Draining = true })
			must(0, f.workers[0].Drain(t.Context()))
			for i := range tenants {
				if writer := f.head(fmt.Sprint("t", i)).Route().Writer; writer != heir {
					t.Errorf("the writer of t%d is %q", i, writer)
				}
			}
		})
	}
}

// hostAmong returns a host named self that has nothing but its knowledge of the fleet.
func hostAmong(workers ...replication.Worker) *Host {
	h := &Host{cfg: Config{Node: "self"}}
	h.fleet.Store(&workers)
	return h
}

func TestADrainSpreadsItsMovesWhileAnyWorkerTakesTenants(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		for _, c := range []struct {
			count        int
			crawls, heir bool
			planned      time.Duration
		}{{50, false, true, 50 * evictGap}, {5000, false, true, drainWithin}, {5000, true, true, crawlWithin}, {5000, false, false, 0}} {
			h := hostAmong(replication.Worker{Name: "self", Up: true, Draining: true, Crawls: c.crawls},
				replication.Worker{Name: "down"}, replication.Worker{Name: "other", Up: true, Draining: !c.heir})
			start, moved := time.Now(), 0
			for range spaced(t.Context(), make([]ranked, c.count), h.drainTime) {
				moved++
			}
			if took := time.Since(start); moved != c.count || took != c.planned {
				t.Errorf("%+v: %d moves began in %v", c, moved, took)
			}
		}
	})
}
