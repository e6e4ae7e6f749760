package store

import (
	"testing"

	"paddock/internal/storage"
	"paddock/internal/storage/storagetest"
	"paddock/internal/store/disk"
)

func TestAListingSettlesAHeadOrSaysThatItCannot(t *testing.T) {
	r, ctx := newRig(t, first), t.Context()
	old, stray := storagetest.Head(1, 1), storagetest.Head(1, 2)
	for _, name := range []string{"claimed", "quiet"} {
		must(t, r.Publish(ctx, name, old))
	}
	_, err := r.Claim(ctx, "claimed", 2)
	must(t, err)
	page, err := r.List(ctx, storage.Query{Limit: 10})
	must(t, err)
	if page.Entries[0].Doubt == storage.Settled || page.Entries[1].Doubt != storage.Settled {
		t.Errorf("the listing is %+v", page)
	}

	// One store has a later head of each, and hasn't heard of the claim.
	alone := storage.State{Promised: 1, Head: stray}
	page, err = r.firstPage(ctx, []listed{{name: "claimed", State: alone}, {name: "quiet", State: alone}}, 10)
	must(t, err)
	found, err := r.Claim(ctx, "quiet", 2)
	must(t, err)
	if page.Entries[0].Doubt != storage.Lone || page.Entries[1].Doubt != storage.Settled || found.Version != stray.Version {
		t.Errorf("the listing is %+v, and a claim then finds %+v", page, found)
	}
}

// In the model's store/off/S3-two-reads, a store shows a head and loses it before a second takes it. The store that leads a listing
// can't do that without ending the listing, so its page must come first.
func TestAListingAsksNoPeerUntilItsLeaderHasGivenItsOwnPage(t *testing.T) {
	t.Parallel()
	r := newRig(t, first)
	r.stop("c")
	scans := func() float64 { return r.calls("b", opScan) }
	before := scans()
	for _, refused := range []bool{true, false} {
		q := query{table: disk.Heads, limit: 1, slots: []int{0}, sealed: refused}
		if _, err := ask(t.Context(), r.stores.peers, "a", &request{op: opGather, query: q}); (err != nil) != refused {
			t.Fatalf("sealed %t: %v", refused, err)
		}
	}
	if got := scans() - before; got != 1 {
		t.Errorf("the peer was asked %v times, for one page of the leader's", got)
	}
	_, err := r.List(t.Context(), storage.Query{Limit: 10})
	if must(t, err); r.calls("a", opGather)+r.calls("b", opGather) < 3 {
		t.Error("no store led the client's listing")
	}
}

func (r *rig) calls(store string, op op) float64 {
	families, err := r.registries[store].Gather()
	must(r, err)
	for _, family := range families {
		for _, m := range family.GetMetric() {
			if family.GetName() == "paddock_store_calls_total" && m.GetLabel()[0].GetValue() == opNames[op] {
				return m.GetCounter().GetValue()
			}
		}
	}
	return 0
}
