package balance

import (
	"slices"
	"testing"
	"time"

	"paddock/internal/base/placement"
	"paddock/internal/cluster"
)

func TestTheFirstWorkerThatIsUpIsElected(t *testing.T) {
	view := &cluster.View{Live: true, Members: []cluster.Member{
		{Name: "a", Role: cluster.Store, State: cluster.Up},
		{Name: "b", Role: cluster.Worker, State: cluster.Down},
		{Name: "c", Role: cluster.Worker, State: cluster.Up},
	}}
	if got := elected(view); got != "c" {
		t.Errorf("elected %q", got)
	}
	if got := elected(&cluster.View{Members: view.Members}); got != "" {
		t.Errorf("elected %q with no coordinator", got)
	}
}

func FuzzReadOrder(f *testing.F) {
	f.Add(encode(placement.Order{To: "w", CommitsPerS: 1.5, Tenants: 3}))
	f.Add(encode(placement.Order{To: "w", Tenants: 3, Follows: true}))
	f.Fuzz(func(t *testing.T, b []byte) {
		if o, err := readOrder(b); err == nil {
			if again, err := readOrder(encode(o)); err != nil || !slices.Equal(encode(again), encode(o)) {
				t.Errorf("%+v came back as %+v, %v", o, again, err)
			}
		}
	})
}

func TestAWorkerWhoseWorkQueuesShedsAtOnceToThoseWithIdleCores(t *testing.T) {
	worker := func(name string, taken float64, queue time.Duration) placement.Load {
		return candidate(cluster.Member{Name: name}, cluster.Load{OpenTenants: 3600, CommitsPerS: 1400, CPU: 3.9, Taken: taken, Queue: queue, Cores: 8})
	}
	var planner placement.Planner
	orders := planner.Plan([]placement.Load{worker("full", 3.2, 100*time.Millisecond), worker("robbed", 3, 0), worker("queues", 1, 10*time.Millisecond), worker("free", 1, 0)})
	if len(orders) != 1 || orders[0].From != "full" || orders[0].To != "free" || orders[0].CommitsPerS < 200 || orders[0].CommitsPerS > 400 {
		t.Errorf("ordered %+v", orders)
	}
}
