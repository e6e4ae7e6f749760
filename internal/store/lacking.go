package store

import (
	"context"
	"slices"
	"sync"

	"paddock/internal/base/parallel"
	"paddock/internal/store/disk"
	"paddock/internal/store/quorum"
	"paddock/internal/store/slots"
)

// WithoutTombstone returns the stores of a name's group that haven't shown its tombstone by the end of ctx. A publish needs only two of them.
func (c *Client) WithoutTombstone(ctx context.Context, name string) (stores []string) {
	m := c.known.Load()
	var mu sync.Mutex
	_ = parallel.Each(parallel.All, m.Groups[m.Owner[slots.Of(name)]], func(store string) error { // none fails
		for range retries.Tries(ctx) {
			if reply, err := ask(ctx, c.stores.peers, store, headRequest(quorum.Request{Op: quorum.Look, Name: name})); err == nil {
				if state, err := disk.DecodeState(reply); err == nil && state.Head.Deleted {
					return nil
				}
			}
		}
		mu.Lock()
		defer mu.Unlock()
		stores = append(stores, store)
		return nil
	})
	slices.Sort(stores)
	return stores
}
