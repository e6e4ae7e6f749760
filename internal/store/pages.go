package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"paddock/internal/base/parallel"
	"paddock/internal/base/wire"
	"paddock/internal/store/disk"
)

// eachRow yields each key's rows from enough stores of a group to have every write that has succeeded:
// a quorum, or for files perhaps all three holders.
func (c *Client) eachRow(ctx context.Context, group []string, q query, yield func(copies []row, onAll bool) bool) error {
	for {
		pages, err := c.quorumPages(ctx, group, q)
		if q.table == disk.Files && errors.Is(err, errUnavailable) && !errors.Is(err, errElsewhere) {
			pages, err = c.allPages(ctx, group, q)
		}
		if err != nil {
			return err
		}
		var rows []row
		var next string
		for _, p := range pages {
			rows, next = append(rows, p.rows...), min(cmp.Or(next, p.next), cmp.Or(p.next, next))
		}
		slices.SortFunc(rows, func(a, b row) int { return cmp.Compare(a.key, b.key) })
		for len(rows) > 0 && (next == "" || rows[0].key < next) {
			n := 1
			for n < len(rows) && rows[n].key == rows[0].key {
				n++
			}
			if !yield(rows[:n], n == len(pages)) {
				return nil
			}
			rows = rows[n:]
		}
		q.from = next
		if next == "" {
			return nil
		}
	}
}

// quorumPages has one store gather them, so that a listing, like any other call, needs to reach only one.
func (c *Client) quorumPages(ctx context.Context, group []string, q query) (pages []page, _ error) {
	reply, err := c.held(ctx, group, &request{op: opGather, name: q.from, query: q})
	if err != nil {
		return nil, err
	}
	r := wire.NewReader(reply)
	for r.More() {
		p, err := decodePage(r.Bytes())
		if err != nil {
			return nil, err
		}
		pages = append(pages, p)
	}
	return pages, r.Close()
}

// stillRun fails if any of the stores has restarted since it had these starts.
func (c *Client) stillRun(ctx context.Context, stores []string, starts []uint64) error {
	now, err := c.starts(ctx, stores)
	if err == nil && !slices.Equal(starts, now) {
		err = fmt.Errorf("%w: one has restarted during a listing", errUnavailable)
	}
	return err
}

func (c *Client) starts(ctx context.Context, stores []string) ([]uint64, error) {
	return parallel.TryMap(ctx, parallel.All, stores, func(ctx context.Context, store string) (uint64, error) {
		r, err := askReport(ctx, c.stores.peers, store)
		if err != nil {
			return 0, err
		}
		return r.Offer.Start, nil
	})
}

type scanned struct {
	page
	err error
}

func askPage(ctx context.Context, peers *caller, store string, op op, q query) scanned {
	data, err := ask(ctx, peers, store, &request{op: op, query: q})
	if err != nil {
		return scanned{err: err}
	}
	p, err := decodePage(data)
	return scanned{p, err}
}

// allPages is for a group in which two stores haven't caught up, as when they are full. At most one of the
// three has lost anything, so between them they have every confirmed file. That holds only if none restarts
// meanwhile, or each might be read at its own worst time (M2).
func (c *Client) allPages(ctx context.Context, group []string, q query) ([]page, error) {
	before, err := c.starts(ctx, group)
	if err != nil {
		return nil, err
	}
	pages, err := parallel.TryMap(ctx, parallel.All, group, func(ctx context.Context, store string) (page, error) {
		got := askPage(ctx, c.stores.peers, store, opScanBehind, q)
		return got.page, got.err
	})
	if err != nil {
		return nil, err
	}
	return pages, c.stillRun(ctx, group, before)
}
