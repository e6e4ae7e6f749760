package store

import (
	"slices"
	"testing"
	"time"

	"paddock/internal/base/health"
	"paddock/internal/base/peer"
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

func TestAWellStoreOfTheReadersZoneGoesFirst(t *testing.T) {
	id, err := peer.NewIdentity("client", []byte("a secret for tests only"))
	must(t, err)
	domains := map[string]string{"client": "west/1", "a": "east/2", "b": "west/3", "c": "north/4"}
	peers, err := peer.Listen(peer.Config{
		Identity: id, Listen: "127.0.0.1:0", Resolve: func(string) (string, bool) { return "", false }, Domain: func(node string) string { return domains[node] },
	})
	must(t, err)
	defer peers.Close()
	c, err := NewClient(peers, first)
	must(t, err)
	table, now := peers.Health(), peers.Now()+time.Hour // so that nothing grows stale
	for unable, want := range map[bool][]string{false: {"b", "c", "a"}, true: {"c", "a", "b"}} {
		for _, store := range first {
			table.Answered(store, time.Millisecond, now)
			table.Told(store, health.Vitals{Unable: unable && store == "b"}, now)
		}
		order := []string{"c", "a", "b"}
		if c.stores.nearFirst(order); !slices.Equal(order, want) {
			t.Errorf("with the near store unable: %v, the order is %v", unable, order)
		}
	}
}
