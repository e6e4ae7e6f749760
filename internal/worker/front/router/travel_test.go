package router

import (
	"testing"
	"time"

	"paddock/internal/base/lease"
)

// Package routing tests how long the pauses are. A starved machine only makes the attempts fewer.
func TestARequestPausesBetweenItsRounds(t *testing.T) {
	t.Parallel()
	const hold = 1500 * time.Millisecond
	stuck := lease.Route{Lease: 1, Writer: "b", Standbys: []string{"c"}}
	f := newFleet(t, stuck, hold)
	f.routers["a"].table.Learn("acme", stuck)
	f.peers["b"].Close()
	if _, err := f.routers["a"].Serve(t.Context(), request()); err == nil {
		t.Fatal("it was answered")
	}
	if asked := len(f.visits()); asked == 0 || asked > 150 {
		t.Errorf("in %v it made %d attempts", hold, asked)
	}
}
