package store

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"paddock/internal/base/parallel"
	"paddock/internal/storage"
	"paddock/internal/store/disk"
)

// roomForMoves is how many bytes a store takes from other groups. It leaves a 25th of its space to the tenants that it has.
func roomForMoves(used, free int64) int64 { return max(free-(used+free)/25, 0) }

// noRoom stops a move before it fills a disk.
type noRoom struct {
	store        string
	needed, room int64
}

func (e *noRoom) Error() string {
	return fmt.Sprintf("no more slots move to its group, since the next have %d MB, and store %s has room for %d", e.needed/1e6, e.store, e.room/1e6)
}

// checkRoom comes before a batch's first copy. One that is sealed must be finished whatever it takes, since its tenants wait.
func (c *copier) checkRoom(ctx context.Context) error {
	var needed atomic.Int64
	if err := parallel.Times(ctx, listingsAtOnce, len(c.batch), func(ctx context.Context, i int) error {
		q := prefixQuery(disk.Files, disk.SlotPrefix(c.batch[i]), c.batch[i:i+1])
		return c.client.eachFile(ctx, c.source, q, func(key string, info disk.FileInfo) {
			if _, own := c.node.disk.Stat(key); errors.Is(own, storage.ErrNoFile) && info.DeletedAt == 0 {
				needed.Add(info.Size)
			}
		})
	}); err != nil {
		return err
	}
	least := noRoom{c.node.Peers.Name(), needed.Load(), roomForMoves(c.node.disk.Usage())}
	for _, l := range c.node.files.links {
		if r := l.report(); r != nil && roomForMoves(r.Used, r.Free) < least.room {
			least.store, least.room = l.name, roomForMoves(r.Used, r.Free)
		}
	}
	if least.needed > least.room {
		return &least
	}
	return nil
}
