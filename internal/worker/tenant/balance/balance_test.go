package balance

import (
	"slices"
	"testing"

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

func TestAWorkerWhoseCoresAreStolenShedsPartOfItsLoadAndIsGivenNone(t *testing.T) {
	workers := []placement.Load{
		candidate(cluster.Member{Name: "robbed"}, cluster.Load{OpenTenants: 2600, CommitsPerS: 1000, CPU: 2.8, Stolen: 4.4, Cores: 8}),
		candidate(cluster.Member{Name: "a"}, cluster.Load{OpenTenants: 3700, CommitsPerS: 1400, CPU: 3.6, Stolen: 0.8, Cores: 8}),
		candidate(cluster.Member{Name: "b"}, cluster.Load{OpenTenants: 3700, CommitsPerS: 1400, CPU: 3.6, Stolen: 0.8, Cores: 8}),
	}
	var planner placement.Planner
	planner.Plan(workers)
	orders := planner.Plan(workers)
	if len(orders) != 1 || orders[0].From != "robbed" || orders[0].CommitsPerS < 100 || orders[0].CommitsPerS > 300 {
		t.Errorf("ordered %+v", orders)
	}
}
