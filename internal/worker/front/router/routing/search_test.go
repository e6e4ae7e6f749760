package routing

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/timing"
)

var stuck = lease.Route{Lease: 1, Writer: "b", Standbys: []string{"c"}}

// Each home that is asked reads the head, and thousands of tenants may be waiting like this.
func TestATenantThatNobodyCanTakeOverSeldomTroublesItsHomes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		req, asked := request(), map[string]int{}
		req.Patience = 1500 * time.Millisecond
		travel(t, newTable(fakePeers{dead: "b"}, "a", "b", "c", "d"), req, stuck, func(node string) (lease.Route, *call.Refusal) {
			asked[node]++
			return lease.Route{}, call.Elsewhere(stuck)
		})
		if asked["a"] != 2 || asked["d"] > 2 || asked["c"] < 10 {
			t.Errorf("in a second and a half the workers were asked this often: %v", asked)
		}
	})
}

func TestATenantsRequestsShareOneSearchAndAllGoOnWhenItEnds(t *testing.T) {
	for _, end := range []*call.Refusal{nil, call.Refuse(api.TenantNotFound, "it was deleted")} {
		synctest.Test(t, func(t *testing.T) {
			const requests, lasts = 500, 5 * time.Second
			table, start := newTable(fakePeers{dead: "b"}, "a", "b", "c", "d"), time.Now()
			var mu sync.Mutex
			var all sync.WaitGroup
			inVain := 0
			for range requests {
				all.Go(func() {
					answered := travel(t, table, request(), stuck, func(string) (lease.Route, *call.Refusal) {
						mu.Lock()
						defer mu.Unlock()
						if time.Since(start) >= lasts {
							return lease.Route{Lease: 2, Writer: "c"}, end
						}
						inVain++
						return lease.Route{}, call.Elsewhere(stuck)
					})
					if answered != (end == nil) {
						t.Errorf("with %v, answered is %v", end, answered)
					}
				})
				time.Sleep(lasts / requests)
			}
			all.Wait()
			if took := time.Since(start); inVain > 100 || took > lasts+Pauses.Last || table.Searches.Open() > 0 {
				t.Errorf("%d attempts were in vain, the last request ended after %v, and %d searches are left", inVain, took, table.Searches.Open())
			}
		})
	}
}

func TestAnAttemptLeavesASilentWriterInTurnAndASilentHomeAtOnce(t *testing.T) {
	for parks, route := range map[bool]lease.Route{true: onB, false: {}} {
		table := newTable(fakePeers{}, "b")
		trip := table.NewTrip(request(), route, 0)
		trip.Next(0)
		table.Peers = fakePeers{late: "b"}
		trip.Refused(call.Refuse(api.OutcomeUnknown, "no answer"))
		if step := trip.Next(time.Second); parks != (step.Parking.Longest > 0) || step.Parking.Missed != 0 {
			t.Errorf("with the route %v, it goes on with %+v", route, step)
		}
	}
}

func TestATenantsWaitingAttemptsShareWhatOneHasBeenTold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, onC := newTable(fakePeers{late: "b"}), lease.Route{Lease: 2, Writer: "c"}
		questions := make(chan struct{}, 100)
		var all sync.WaitGroup
		for range cap(questions) {
			all.Go(func() {
				w := table.NewWatch(Attempt{Node: "b", Route: onB, Deadline: timing.Hold}, request(), 0)
				p := w.Look(time.Second).Parking
				turn, _ := table.Searches.Wait(t.Context(), p.Sought, p.Request, p.Longest)
				action := w.Resume(turn, time.Second)
				if action.Kind == Locate {
					questions <- struct{}{}
					action = w.Located(onC, nil)
				}
				if action.Kind != GiveUp || w.Refusal(nil).Route.Writer != "c" {
					t.Errorf("got %+v", action)
				}
			})
		}
		if all.Wait(); len(questions) != 1 {
			t.Errorf("they asked %d times", len(questions))
		}
	})
}
