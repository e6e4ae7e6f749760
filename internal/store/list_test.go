package store

import (
	"encoding/json"
	"sync/atomic"
	"testing"

	"paddock/internal/base/peer"
	"paddock/internal/base/peer/peertest"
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

// The stores follow the trace of the model's store/off/S3-two-reads.
func TestAListingSettlesNoHeadThatAStoreLostBetweenItsReads(t *testing.T) {
	t.Parallel()
	stray, claimed := storage.State{Promised: 1, Head: storagetest.Head(1, 2)}, storage.State{Promised: 2, Head: storagetest.Head(1, 1)}
	var restarts atomic.Uint64 // of a, which goes back just after it has shown the stray head. Then it and c grant a claim
	network := peertest.New(t)
	for store, start := range map[string]*atomic.Uint64{"a": &restarts, "b": {}} {
		network.Start(store).Handle(peer.Store, func(r *peer.Request) error {
			_, body := cutLabel(r.Body)
			switch q, err := decodeRequest(body); {
			case err == nil && q.op == opStatus:
				return r.Reply(encodeReply(json.Marshal(report{Offer: offer{Start: start.Load()}}))...)
			case err == nil && q.op == opScan:
				p, state := page{start: start.Load()}, stray
				if store == "a" && !restarts.CompareAndSwap(0, 1) {
					state = claimed
				}
				p.rows = []row{{"acme", state.Append(nil)}}
				return r.Reply(encodeReply(p.encode(), nil)...)
			}
			return r.Reply(encodeReply(nil, errUnavailable)...)
		})
	}
	client, err := NewClient(network.Start("client"), first)
	must(t, err)
	got, err := client.List(t.Context(), "", "", 10)
	if must(t, err); len(got.Entries) != 1 || got.Entries[0].Doubt != storage.Lone {
		t.Errorf("the listing is %+v", got)
	}
}
