package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"paddock/internal/storage"
	"paddock/internal/store/disk"
	"paddock/internal/store/quorum"
	"paddock/internal/store/slots"
)

// List implements [storage.Storage]. It settles a head that only part of a quorum has, where it can, so
// that no later listing shows an earlier one.
func (c *Client) List(ctx context.Context, of storage.Query) (storage.Page, error) {
	if of.Names != nil {
		return c.listNames(ctx, of.Names)
	}
	wanted := everySlot
	if slots.Pinned(of.Prefix) { // those names share one slot, so they don't wait for the other groups
		wanted = []int{slots.Of(of.Prefix)}
	}
	all, err := gather(ctx, c, wanted, func(ctx context.Context, group []string, owned []int) (heads []listed, err error) {
		q := prefixQuery(disk.Heads, of.Prefix, owned)
		q.from, q.limit = max(q.from, disk.After(of.Start())), max(of.Limit+1, 64)
		if of.ChangedWithin != 0 { // a call that ended within that time may have reached some store earlier
			q.within = of.ChangedWithin + quorum.LongestCall
		}
		err = c.eachState(ctx, group, q, func(l listed) bool {
			if l.Head.Lease != 0 {
				heads = append(heads, l)
			}
			return len(heads) <= of.Limit
		})
		return heads, err
	})
	if err != nil {
		return storage.Page{}, err
	}
	return c.firstPage(ctx, all, of.Limit)
}

func (c *Client) firstPage(ctx context.Context, all []listed, limit int) (storage.Page, error) {
	slices.SortFunc(all, func(a, b listed) int { return cmp.Compare(a.name, b.name) })
	entries := make([]storage.Entry, min(len(all), limit+1))
	settling, ctx := errgroup.WithContext(ctx)
	settling.SetLimit(settledAtOnce)
	for i := range entries {
		e, l := &entries[i], all[i]
		*e = storage.Entry{Name: l.name, Head: l.Head, Doubt: l.doubt()}
		if i < limit && e.Doubt == storage.Lone && l.Admits(l.Head.Lease) {
			settling.Go(func() error { return c.settle(ctx, e) })
		}
	}
	if err := settling.Wait(); err != nil {
		return storage.Page{}, err
	}
	return storage.FirstPage(entries, limit), nil
}

const settledAtOnce = 32

// listed is what a quorum has under a name.
type listed struct {
	name string
	storage.State
	onAll bool // the head
}

// doubt counts a head as settled if all those stores took it before they promised a later lease, as a Publish would.
func (l listed) doubt() storage.Doubt {
	switch {
	case !l.onAll:
		return storage.Lone
	case l.Promised > l.Head.Lease:
		return storage.Contested
	}
	return storage.Settled
}

func (c *Client) settle(ctx context.Context, e *storage.Entry) error {
	switch err := c.Publish(ctx, e.Name, e.Head); {
	case err == nil:
		e.Doubt = storage.Settled
	case !errors.Is(err, storage.ErrStale):
		return err
	}
	return nil
}

// Due implements [storage.Storage].
func (c *Client) Due(ctx context.Context, now int64, limit int) ([]storage.Reminder, error) {
	keys, err := gather(ctx, c, everySlot, func(ctx context.Context, group []string, owned []int) (keys []string, err error) {
		var readErr error
		q := query{table: disk.Due, to: disk.DueKey(max(now, 0)+1, ""), limit: max(limit, 64), slots: owned}
		err = c.eachRow(ctx, group, q, func(copies []row, due bool) bool {
			key := copies[0].key
			if !due { // one of the stores is behind
				var state storage.State
				state, readErr = c.Read(ctx, disk.Due.Name(key))
				due = key == disk.DueKey(state.Head.SweepAt, disk.Due.Name(key))
			}
			if due {
				keys = append(keys, key)
			}
			return readErr == nil && len(keys) < limit
		})
		return keys, cmp.Or(err, readErr)
	})
	var due []storage.Reminder
	for _, key := range sorted(keys)[:min(len(keys), max(limit, 0))] {
		due = append(due, storage.Reminder{Name: disk.Due.Name(key), At: int64(binary.BigEndian.Uint64([]byte(key)))})
	}
	return due, err
}

// Dismiss implements [storage.Storage]. A store changes its index with the head.
func (c *Client) Dismiss(context.Context, storage.Reminder) error { return nil }

// ListFiles implements [storage.Storage].
func (c *Client) ListFiles(ctx context.Context, name string, opts ...storage.FilesOption) (files []storage.File, err error) {
	slot := slots.Of(name)
	err = c.retryListing(ctx, []int{slot}, func(ctx context.Context, m *slots.Map) error {
		files = nil
		q := prefixQuery(disk.Files, disk.FileKey(name, ""), []int{slot})
		q.atHand = slices.Contains(opts, storage.MayBeIncomplete)
		return c.eachFile(ctx, m.Groups[m.Owner[slot]], q, func(key string, info disk.FileInfo) {
			if _, file := disk.SplitFileKey(key); info.DeletedAt == 0 {
				files = append(files, storage.File{Name: file, Size: info.Size})
			}
		})
	})
	return files, err
}

var everySlot = slots.All()

// gather joins what list returns for each group that has any of the wanted slots. It is given all that group's slots.
func gather[T any](ctx context.Context, c *Client, wanted []int, list func(context.Context, []string, []int) ([]T, error)) ([]T, error) {
	var lists [][]T
	err := c.retryListing(ctx, wanted, func(ctx context.Context, m *slots.Map) error {
		lists = make([][]T, len(m.Groups))
		running, ctx := errgroup.WithContext(ctx)
		for g, group := range m.Groups {
			if slices.ContainsFunc(wanted, func(slot int) bool { return int(m.Owner[slot]) == g }) {
				running.Go(func() (err error) {
					lists[g], err = list(ctx, group, m.Owned(g))
					return err
				})
			}
		}
		return running.Wait()
	})
	if err != nil {
		return nil, err
	}
	return slices.Concat(lists...), nil
}

func prefixQuery(t disk.Table, prefix string, owned []int) query {
	return query{table: t, from: prefix, to: prefix + "\xff", limit: pageRows, slots: owned}
}

// eachState yields what a quorum has under each name.
func (c *Client) eachState(ctx context.Context, group []string, q query, yield func(listed) bool) error {
	var bad error
	err := c.eachRow(ctx, group, q, func(copies []row, onAll bool) bool {
		l := listed{name: copies[0].key, onAll: onAll}
		for i, row := range copies {
			state, err := disk.DecodeState(row.value)
			l.onAll = l.onAll && (i == 0 || state.Head.Version == l.Head.Version)
			l.State, bad = l.Merge(state), cmp.Or(bad, err)
		}
		return bad == nil && yield(l)
	})
	return cmp.Or(err, bad)
}

func (c *Client) eachFile(ctx context.Context, group []string, q query, yield func(string, disk.FileInfo)) error {
	var bad error
	err := c.eachRow(ctx, group, q, func(copies []row, _ bool) bool {
		var merged disk.FileInfo
		for _, row := range copies {
			info, err := disk.DecodeFileInfo(row.value)
			bad = cmp.Or(bad, err)
			if merged.DeletedAt == 0 {
				merged = info
			}
		}
		if bad == nil {
			yield(copies[0].key, merged)
		}
		return bad == nil
	})
	return cmp.Or(err, bad)
}
