package routing

import (
	"testing"
	"time"

	"paddock/internal/base/call"
	"paddock/internal/base/lease"
)

type withoutWriter struct{ fakePeers }

func (withoutWriter) Reachable(node string) bool { return node != "b" }

// Each home that is asked reads the head, and thousands of tenants may be waiting like this.
func TestATenantThatNobodyCanTakeOverSeldomTroublesItsHomes(t *testing.T) {
	stuck := lease.Route{Lease: 1, Writer: "b", Standbys: []string{"c"}}
	table, req := newTable(fakePeers{}, "a", "b", "c", "d"), request()
	table.Peers, req.Patience = withoutWriter{}, 1500*time.Millisecond
	trip, asked := table.NewTrip(req, stuck, 0), map[string]int{}
	for now := time.Duration(0); ; {
		step := trip.Next(now)
		if step.Node == "" && step.Pause == 0 {
			break
		}
		if now += step.Pause; step.Node != "" {
			asked[step.Node]++
			trip.Refused(call.Elsewhere(stuck))
		}
	}
	if asked["a"] != 2 || asked["d"] > 2 || asked["c"] < 10 {
		t.Errorf("in a second and a half the workers were asked this often: %v", asked)
	}
}
