package store

import (
	"context"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

const transfersAtOnce = 64

// transfers bounds the files that some background work holds in memory.
type transfers struct {
	memory *semaphore.Weighted
	least  int64 // what even an empty file counts for
}

// newTransfers allows so many bytes, which must be enough for the largest file.
func newTransfers(bytes int64) transfers {
	return transfers{semaphore.NewWeighted(bytes), bytes / transfersAtOnce}
}

// start runs a transfer of size bytes in group, once there is memory for it.
func (t transfers) start(ctx context.Context, group *errgroup.Group, size int64, run func() error) {
	weight := max(size, t.least)
	err := t.memory.Acquire(ctx, weight)
	group.Go(func() error {
		if err != nil {
			return err
		}
		defer t.memory.Release(weight)
		return run()
	})
}
