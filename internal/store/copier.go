package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/store/disk"
	"paddock/internal/store/slots"
)

const (
	listingsAtOnce = 16
	// retryFile is how long a file is tried before the batch is listed again, which may no longer show it.
	retryFile = 2 * time.Second
	// dropEvery keeps the listings for [mover.dropStrays] from slowing a move that gets on.
	dropEvery = 3 * time.Second
)

// A copier brings one batch's files and deletions to the new group.
type copier struct {
	*mover
	source []string
	batch  []int
	// If the map is weighted, these are the leases of the maps that its own group's stores must have, and under the seal the source's (M7).
	under, sealedAt lease.Number
	copied          sync.Map // the keys of the files that two stores of the new group have on disk
	starts          []uint64 // of the source's stores, when that was last looked up
}

// findCopied notes what earlier tries have brought, here or on another store. It may miss some. Peers drop
// only what the source has deleted, so the result holds until the source goes back, for which its stores must restart.
func (c *copier) findCopied(ctx context.Context) error {
	var starts []uint64
	for _, store := range c.source {
		starts = append(starts, c.node.Peers.Lineage(store).Current)
	}
	if slices.Equal(starts, c.starts) {
		return nil
	}
	c.starts = starts
	c.copied.Clear()
	var asking sync.WaitGroup
	for _, l := range c.node.files.links {
		if l.report() != nil {
			asking.Go(func() { c.findCopiedAt(ctx, l.name) })
		}
	}
	asking.Wait()
	return c.node.disk.Sync()
}

func (c *copier) findCopiedAt(ctx context.Context, peer string) {
	last := disk.SlotPrefix(c.batch[len(c.batch)-1])
	q := query{table: disk.Files, from: disk.SlotPrefix(c.batch[0]), to: last + "\xff", limit: pageRows, sealed: true, under: c.under}
	for q.from != "" {
		short, cancel := context.WithTimeout(ctx, reportTimeout)
		got := askPage(short, c.node.calls, peer, opScan, q) // after a failure it is the last, and empty
		cancel()
		for _, row := range got.rows {
			_, own := c.node.disk.Stat(row.key)
			if theirs, err := disk.DecodeFileInfo(row.value); own == nil && err == nil && theirs.DeletedAt == 0 {
				c.copied.Store(row.key, nil)
				c.node.disk.Relog(disk.Files, row.key) // the third store may have forgotten it
			}
		}
		q.from = got.next
	}
}

// run goes on past a file that fails, so that the next try has only that one to bring.
func (c *copier) run(ctx context.Context, sealed bool) error {
	if err := c.findCopied(ctx); err != nil {
		return err
	}
	var listings, copies errgroup.Group
	listings.SetLimit(listingsAtOnce)
	start := func(size int64, transfer func() error) {
		c.transfers.start(ctx, &copies, size, func() (err error) {
			for range retries.Within(retryFile).Tries(ctx) {
				if err = transfer(); err == nil {
					c.advance()
					break
				}
			}
			return errors.Join(err, ctx.Err())
		})
	}
	for _, slot := range c.batch {
		q := prefixQuery(disk.Files, disk.SlotPrefix(slot), []int{slot})
		q.sealed, q.under = sealed, c.sealedAt
		listings.Go(func() error {
			deleted := map[string][]string{}
			err := c.client.eachFile(ctx, c.source, q, func(key string, info disk.FileInfo) {
				kept, own := c.node.disk.Stat(key)
				switch _, copied := c.copied.Load(key); {
				case errors.Is(own, disk.ErrDeleted):
				case info.DeletedAt != 0 && sealed:
					name, file := disk.SplitFileKey(key)
					deleted[name] = append(deleted[name], file)
				case info.DeletedAt != 0: // no mark yet: the old group may go back to having it, and no map would show that (M4)
					if own == nil {
						c.dropCopy(slot, key)
					}
				case own == nil && kept.Differs(info): // the old group has gone back, and has used the name again
					copies.Go(func() error { return fmt.Errorf("file %s: %w", key, disk.ErrDifferent) })
				case !copied:
					start(info.Size, func() error { return c.copyFile(ctx, key, info.Size) })
				}
			})
			for name, files := range deleted {
				start(0, func() error {
					return c.node.files.delete(c.node.ctx, request{name: name, files: files, moving: true, under: c.under})
				})
			}
			return err
		})
	}
	return errors.Join(listings.Wait(), copies.Wait())
}

// dropCopy erases this store's copy of a deleted file, since the seal may be long in coming. Its peers do
// likewise, for they all try a batch that is stuck. Once the slot is sealed, another mover may count on the copy.
func (c *copier) dropCopy(slot int, key string) {
	if p := c.node.heads.table.place.Load(); int(p.Owner[slot]) != p.group && !slices.Contains(p.Arriving(p.group), slot) {
		c.copied.Delete(key)
		c.node.disk.ForgetFile(key)
	}
}

// dropStrays does the same for every slot that this store had begun to copy, whether or not it works on that slot
// now: its disk may be full, or the slot owed to a later group. It keeps their other files, since another mover may count
// on them. It runs between this store's moves, so that none counts on what it drops. If a listing fails, the next round tries again.
func (m *mover) dropStrays(ctx context.Context, now *slots.Map, group int) {
	if time.Since(m.droppedAt) < dropEvery {
		return
	}
	defer func() { m.droppedAt = time.Now() }()
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	c := &copier{mover: m}
	var listings errgroup.Group
	listings.SetLimit(listingsAtOnce)
	upstream := m.node.disk.SlotsWithFiles(now.Upstream(group))
	rand.Shuffle(len(upstream), func(i, j int) { upstream[i], upstream[j] = upstream[j], upstream[i] }) // or the time might always run out before the same ones
	for _, slot := range upstream {
		q := prefixQuery(disk.Files, disk.SlotPrefix(slot), []int{slot})
		listings.Go(func() error {
			return m.client.eachFile(ctx, now.Groups[now.Owner[slot]], q, func(key string, info disk.FileInfo) {
				if _, own := m.node.disk.Stat(key); own == nil && info.DeletedAt != 0 {
					c.dropCopy(slot, key)
				}
			})
		})
	}
	_ = listings.Wait()
}

func (c *copier) copyFile(ctx context.Context, key string, size int64) error {
	data, err := c.node.disk.ReadFile(key, 0, disk.Whole) // from a move that was cut short
	if err != nil {
		q := fileRequest(opHandOver, key, nil)
		q.length = size
		data, err = c.client.stores.race(ctx, c.source, q)
	}
	// Two stores that have caught up lack only a file that isn't confirmed. If it is later, the listing under the seal has it.
	if errors.Is(err, disk.ErrDeleted) || errors.Is(err, storage.ErrNoFile) {
		return nil
	} else if err != nil {
		return err
	}
	q := movedFile(key, data)
	q.under = c.under
	if err := c.node.files.put(c.node.ctx, q); err != nil {
		return err
	}
	c.node.disk.Relog(disk.Files, key) // this store may have had it, and a peer that has missed it not
	c.copied.Store(key, nil)
	return nil
}

func movedFile(key string, data []byte) request {
	q := fileRequest(opCopy, key, data)
	q.moving = true
	return *q
}
