package router

import (
	"context"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/placement"
)

// newLargeFleet has worker a reach all others through d.
func newLargeFleet(t *testing.T) *fleet {
	f, all := newFleet(t, onB, time.Minute), new(placement.Relays)
	for circle := range all {
		all[circle] = []string{"d"}
	}
	f.routers["a"].relays.Store(all)
	f.routers["a"].table.Learn("acme", onB)
	return f
}

func TestOnlySteadyTrafficConnectsTwoWorkersOfALargeFleet(t *testing.T) {
	f := newLargeFleet(t)
	for i := range passesPerDial {
		if f.peers["a"].Linked("b") {
			t.Fatalf("they were connected after %d requests", i)
		}
		if visits := f.expect(t, "b"); len(visits) != 1 || visits[0].Sender != "d" {
			t.Fatalf("request %d visited %v", i, visits)
		}
	}
	for start := time.Now(); !f.peers["a"].Linked("b"); time.Sleep(time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatal("they never connected")
		}
	}
	if visits := f.expect(t, "b"); visits[0].Sender != "a" {
		t.Errorf("once they were connected, a request came from %s", visits[0].Sender)
	}
}

func TestARequestOutlivesItsRelay(t *testing.T) {
	for name, fail := range map[string]func(*fleet){
		"dead":   func(f *fleet) { f.peers["d"].Close() },
		"paused": func(f *fleet) { f.pause("d") },
	} {
		t.Run(name, func(t *testing.T) {
			f := newLargeFleet(t)
			f.on("b", func(context.Context, *call.Request) (call.Answer, error) {
				f.on("b", nil)
				fail(f)
				return call.Answer{Route: onB}, nil
			})
			visits := f.expect(t, "b")
			if sameKey(t, visits); len(visits) != 2 || visits[1].Sender != "a" {
				t.Errorf("the request visited %v", visits)
			}
		})
	}
}

func TestARelayLeavesAPausedWriterForItsSuccessor(t *testing.T) {
	f := newLargeFleet(t)
	f.on("b", func(ctx context.Context, _ *call.Request) (call.Answer, error) {
		f.pause("b")
		f.setRoute(onC)
		<-ctx.Done()
		return call.Answer{}, ctx.Err()
	})
	sameKey(t, f.expect(t, "c"))
}

func TestARelayPassesARefusalBack(t *testing.T) {
	f := newLargeFleet(t)
	f.on("b", refuse(api.Overloaded))
	_, err := f.routers["a"].Serve(t.Context(), request())
	if visits := f.visits(); api.CodeOf(err) != api.Overloaded || len(visits) != 1 {
		t.Errorf("got %v after %v", err, visits)
	}
}
