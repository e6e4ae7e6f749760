package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/internal/store/disk"
)

// eachRow yields each key's rows from enough stores of a group to have every write that has succeeded:
// two, or for files perhaps all three.
func (c *Client) eachRow(ctx context.Context, group []string, q query, yield func(copies []row) bool) error {
	for {
		a, b, err := c.twoPages(ctx, group, q)
		pages := []page{a, b}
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
			if !yield(rows[:n]) {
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

// twoPages asks all three stores, and takes the first two answers. If only one store answers, it
// asks that one for a peer's page, so that a listing, like any other call, needs to reach only one.
func (c *Client) twoPages(ctx context.Context, group []string, q query) (a, b page, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies, running := make(chan scanned, len(group)+1), 0
	start := func(store string, op op) {
		running++
		go func() { replies <- askPage(ctx, c.stores.peers, store, op, q) }()
	}
	for _, store := range group {
		start(store, opScan)
	}
	var first scanned
	var alone <-chan time.Time // set from the first page until its store has been asked for a second
	for running > 0 || alone != nil {
		if running == 0 {
			alone = time.After(0)
		}
		select {
		case <-alone:
			alone = nil
			start(first.store, opPeerScan)
		case got := <-replies:
			running--
			switch {
			case got.err != nil:
				err = errors.Join(err, got.err)
			case first.store != "":
				return first.page, got.page, c.overlap(ctx, q, first, got)
			default:
				first, alone = got, time.After(slowAfter)
			}
		}
	}
	return a, b, err
}

// overlap fails unless two stores had their pages' heads at one time (S3). The one that was read first might have gone back
// to an old disk before the other took a head. Answers may pass each other, so each must still be the start that was read.
func (c *Client) overlap(ctx context.Context, q query, a, b scanned) error {
	if q.table != disk.Heads || len(a.rows) == 0 || len(b.rows) == 0 {
		return nil
	}
	if b.op == opPeerScan { // which was surely read last
		return c.stillRun(ctx, []string{a.store}, []uint64{a.start})
	}
	return c.stillRun(ctx, []string{a.store, b.store}, []uint64{a.start, b.start})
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
	return askEach(ctx, stores, func(ctx context.Context, store string) (uint64, error) {
		r, err := askReport(ctx, c.stores.peers, store)
		if err != nil {
			return 0, err
		}
		return r.Offer.Start, nil
	})
}

type scanned struct {
	store string
	op    op
	page
	err error
}

func askPage(ctx context.Context, peers *caller, store string, op op, q query) scanned {
	data, err := ask(ctx, peers, store, &request{op: op, query: q})
	if err != nil {
		return scanned{err: err}
	}
	p, err := decodePage(data)
	return scanned{store, op, p, err}
}

// allPages is for a group in which two stores haven't caught up, as when they are full. At most one of the
// three has lost anything, so between them they have every confirmed file. That holds only if none restarts
// meanwhile, or each might be read at its own worst time (M2).
func (c *Client) allPages(ctx context.Context, group []string, q query) ([]page, error) {
	before, err := c.starts(ctx, group)
	if err != nil {
		return nil, err
	}
	pages, err := askEach(ctx, group, func(ctx context.Context, store string) (page, error) {
		got := askPage(ctx, c.stores.peers, store, opScanBehind, q)
		return got.page, got.err
	})
	if err != nil {
		return nil, err
	}
	return pages, c.stillRun(ctx, group, before)
}

func askEach[T any](ctx context.Context, group []string, ask func(context.Context, string) (T, error)) ([]T, error) {
	answers := make([]T, len(group))
	asking, ctx := errgroup.WithContext(ctx)
	for i, store := range group {
		asking.Go(func() (err error) {
			answers[i], err = ask(ctx, store)
			return err
		})
	}
	return answers, asking.Wait()
}
