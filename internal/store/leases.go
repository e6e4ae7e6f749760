package store

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/parallel"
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
func (c *Client) Leases(ctx context.Context, _ func(string) bool) ([]storage.Entry, error) {
	all, err := gather(ctx, c, everySlot, c.leasesOf)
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
	if err := parallel.Times(ctx, settledAtOnce, len(disputed), func(ctx context.Context, i int) error { return c.resolve(ctx, &disputed[i]) }); err != nil {
		return nil, err
	}
	return append(agreed, slices.DeleteFunc(disputed, func(e storage.Entry) bool { return e.Head.Cold() })...), nil
}

// resolve finds the head of a name on which the indexes differ. A store that doesn't list it may have a later head, or an earlier one.
func (c *Client) resolve(ctx context.Context, e *storage.Entry) error {
	head, err := storage.SettledHead(ctx, c, e.Name) // a claim may have found the lease before a cold head that isn't settled
	if e.Head = head.Brief(); errors.Is(err, storage.ErrUnsettled) {
		return nil
	}
	return err
}

func (n *node) keepLeases() {
	for ctxtime.Sleep(n.ctx, pruneEvery/2+rand.N(pruneEvery)) { // so that the stores seldom do the same work
		if n.able() && n.heads.merged.Load() {
			n.pruneLeases()
		}
	}
}

// pruneLeases takes the cold heads out of the index. What it fails at is left to the next round.
func (n *node) pruneLeases() {
	var cold []string
	for name, value := range n.walk(disk.Leases) {
		if brief, err := disk.DecodeState(value); err == nil && brief.Head.Cold() {
			cold = append(cold, name)
		}
		if len(cold) == prunedAtOnce {
			if !n.prune(cold) {
				return
			}
			cold = nil
		}
	}
	n.prune(cold)
}

// prune settles these heads, and tells the peers so. It says whether the group answered.
func (n *node) prune(names []string) bool {
	settled, answered := n.heads.settleCold(n.ctx, names)
	if len(settled) > 0 {
		n.heads.unindex(settled)
		news := &request{op: opSettled, data: page{rows: settled}.encode()}
		for _, l := range n.links {
			go func() { _, _ = ask(n.ctx, n.calls, l.name, news) }() // one that misses it settles them itself
		}
	}
	return answered
}

// settleCold returns the index's rows for those of the names whose heads are cold, and now settled. The calls share their packets.
func (h *heads) settleCold(ctx context.Context, names []string) (settled []row, answered bool) {
	var calls []quorum.Request
	for _, name := range names {
		if state := h.table.Get(name); state.Head.Lease != 0 && state.Head.Cold() && state.Admits(state.Head.Lease) {
			calls = append(calls, quorum.PublishOf(name, state.Head))
		}
	}
	results, left, done := make([]quorum.Result, len(calls)), len(calls), make(chan struct{})
	if left == 0 {
		return nil, true
	}
	h.with(func(core *quorum.Store) {
		for i, call := range calls {
			call.Unhurried = true
			core.Call(call, func(a quorum.Answer) {
				if results[i], left = a.Result, left-1; left == 0 {
					close(done)
				}
			})
		}
	})
	select {
	case <-done:
	case <-ctx.Done():
		return nil, false
	}
	for i, call := range calls {
		if results[i] == quorum.OK {
			settled = append(settled, row{call.Name, disk.LeaseValue(call.State.Head)})
		}
	}
	return settled, !slices.Contains(results, quorum.Unavailable)
}

func (h *heads) unindex(settled []row) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, r := range settled {
		h.table.disk.Unindex(r.key, r.value)
	}
}
