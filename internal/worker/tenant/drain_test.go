package tenant

import (
	"context"
	"fmt"
	"testing"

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
