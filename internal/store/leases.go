package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/internal/base/ctxtime"
	"paddock/internal/storage"
	"paddock/internal/store/disk"
	"paddock/internal/store/quorum"
)

// Each store has an index of the tenants that may be open (S6). A cold head alone doesn't take a tenant out of it. One store may be the
// only one with that head, and a second may have missed the lease before it, which a claim would then find at the third.

const (
	pruneEvery   = 5 * time.Second
	prunedAtOnce = 64
)

// Leases implements [storage.Storage].
func (c *Client) Leases(ctx context.Context) ([]storage.Entry, error) {
	all, err := gather(ctx, c, c.leasesOf)
	slices.SortFunc(all, func(a, b storage.Entry) int { return cmp.Compare(a.Name, b.Name) })
	return all, err
}

func (c *Client) leasesOf(ctx context.Context, group []string, owned []int) ([]storage.Entry, error) {
	var agreed, disputed []storage.Entry
	err := c.eachState(ctx, group, query{table: disk.Leases, limit: pageRows, slots: owned}, func(l listed) bool {
		if !l.onAll {
			disputed = append(disputed, storage.Entry{Name: l.name})
		} else if !l.Head.Cold() {
			agreed = append(agreed, storage.Entry{Name: l.name, Head: l.Head})
		}
		return true
	})
	if err != nil {
		return nil, err
	}
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(settledAtOnce)
	for i := range disputed {
		reading.Go(func() error { return c.resolve(ctx, &disputed[i]) })
	}
	if err := reading.Wait(); err != nil {
		return nil, err
	}
	return append(agreed, slices.DeleteFunc(disputed, func(e storage.Entry) bool { return e.Head.Cold() })...), nil
}

// resolve finds the head of a name on which the indexes differ. A store that doesn't list it may have a later head, or an earlier one.
func (c *Client) resolve(ctx context.Context, e *storage.Entry) error {
	state, err := c.Read(ctx, e.Name)
	if e.Head = state.Head; err == nil && e.Head.Lease != 0 && state.Admits(e.Head.Lease) {
		err = c.settle(ctx, e)
	}
	*e = storage.Entry{Name: e.Name, Head: e.Head.Brief()}
	return err
}

func (n *node) keepLeases() {
	for ctxtime.Sleep(n.ctx, pruneEvery) {
		if n.able() && n.heads.merged.Load() {
			_ = n.pruneLeases() // the next round tries again
		}
	}
}

// pruneLeases settles the cold heads in the index, and takes them out.
func (n *node) pruneLeases() error {
	pruning, ctx := errgroup.WithContext(n.ctx)
	pruning.SetLimit(prunedAtOnce)
	for name, value := range n.walk(disk.Leases) {
		if ctx.Err() != nil {
			break
		}
		if brief, err := disk.DecodeState(value); err == nil && brief.Head.Cold() {
			pruning.Go(func() error { return n.heads.prune(ctx, name) })
		}
	}
	return pruning.Wait()
}

// prune fails only if the group doesn't answer.
func (h *heads) prune(ctx context.Context, name string) error {
	state := h.table.Get(name)
	if state.Head.Lease == 0 || !state.Head.Cold() || !state.Admits(state.Head.Lease) {
		return nil
	}
	settle := quorum.PublishOf(name, state.Head)
	settle.Unhurried = true
	if _, err := h.call(ctx, settle); errors.Is(err, storage.ErrStale) || errors.Is(err, errElsewhere) {
		return nil
	} else if err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.table.Get(name).Head.Version == state.Head.Version {
		h.table.disk.Unindex(name)
	}
	return nil
}
