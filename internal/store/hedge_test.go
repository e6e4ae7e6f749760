package store

import (
	"slices"
	"testing"
	"time"

	"paddock/internal/base/health"
	"paddock/internal/base/peer/peertest"
)

func TestSlowAndUnableStoresAreTriedLast(t *testing.T) {
	c, err := NewClient(peertest.New(t).Start("client"), first)
	must(t, err)
	table, now := c.stores.peers.Health(), c.stores.peers.Now()+time.Hour // so that nothing grows stale
	for store, vitals := range map[string]health.Vitals{"a": {Unable: true}, "b": {Wait: [3]time.Duration{health.Disk: 20 * time.Millisecond}}, "c": {}} {
		table.Answered(store, time.Millisecond, now)
		table.Told(store, vitals, now)
	}
	table.EndWindow(health.Vitals{}, health.Window)
	for i := range 20 {
		if got := c.stores.order(first, tenant(i)); !slices.Equal(got, []string{"c", "b", "a"}) {
			t.Fatalf("%s tries %v", tenant(i), got)
		}
	}
}
