package store

import (
	"testing"

	"paddock/internal/storage"
	"paddock/internal/storage/storagetest"
)

func TestAListingSettlesAHeadOrSaysThatItCannot(t *testing.T) {
	r, ctx := newRig(t, first), t.Context()
	old, stray := storagetest.Head(1, 1), storagetest.Head(1, 2)
	for _, name := range []string{"claimed", "quiet"} {
		must(t, r.Publish(ctx, name, old))
	}
	_, err := r.Claim(ctx, "claimed", 2)
	must(t, err)
	page, err := r.List(ctx, "", "", 10)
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
