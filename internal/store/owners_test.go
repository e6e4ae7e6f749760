package store

import (
	"context"
	"testing"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/storage/storagetest"
	"paddock/internal/store/slots"
)

// openUnheard gives the first group some slots of the second, which has their seal and never hears that they have opened.
func (r *rig) openUnheard() (moved []int) {
	ctx := r.Context()
	known, err := r.currentMap(ctx)
	must(r, err)
	weighed, err := known.Weigh(1, DefaultWeight-1)
	must(r, err)
	moved = weighed.Owed(0)
	sealed, err := weighed.Seal(moved, 1, 0)
	must(r, err)
	unsurpassed := lease.Head{Version: lease.Version{Lease: 1 << 40}, Content: lease.Content{Settings: sealed.Encode()}}
	must(r, (&mover{client: r.Client}).announce(ctx, unsurpassed, second))
	_, err = r.updateMap(ctx, func(*slots.Map) (*slots.Map, error) { return sealed.Open(moved, 0), nil })
	must(r, err)
	return moved
}

func TestNoListingBelievesAGroupThatHasYetToHearThatItsSlotsHaveOpened(t *testing.T) {
	t.Parallel()
	r, ctx := newRig(t, first, second), t.Context()
	r.found()
	_, err := r.updateMap(ctx, func(m *slots.Map) (*slots.Map, error) { return m.With(second) })
	must(t, err)
	r.awaitUp()
	before, err := r.currentMap(ctx)
	must(t, err)

	moved, name := r.openUnheard(), ""
	for i := 0; name == "" || slots.Of(name) != moved[0]; i++ {
		name = tenant(i)
	}
	head := storagetest.Head(1, 1)
	head.SweepAt = 5
	must(t, r.PutFile(ctx, name, 1, "1-a", nil))
	must(t, r.Publish(ctx, name, head))

	heads := func(q storage.Query) func(context.Context, *Client) (int, error) {
		return func(ctx context.Context, c *Client) (int, error) {
			page, err := c.List(ctx, q)
			return len(page.Entries), err
		}
	}
	for what, list := range map[string]func(context.Context, *Client) (int, error){
		"heads":  heads(storage.Query{Limit: 10}),
		"names":  heads(storage.Query{Names: []string{name}}),
		"leases": func(ctx context.Context, c *Client) (int, error) { return counted(c.Leases(ctx, nil)) },
		"due":    func(ctx context.Context, c *Client) (int, error) { return counted(c.Due(ctx, 5, 10)) },
		"files":  func(ctx context.Context, c *Client) (int, error) { return counted(c.ListFiles(ctx, name)) },
	} {
		late := newClient(r.stores.peers, first)
		late.known.Store(before)
		if n, err := list(ctx, late); n != 1 || err != nil {
			t.Errorf("a listing of %s has %d entries: %v", what, n, err)
		}
	}
}

func counted[T any](all []T, err error) (int, error) { return len(all), err }
