package disk

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
)

// A tenant's settings may quote a row, in a migration's error, and the database keeps the values that it has replaced in its
// logs and tables. So when a name loses its tenant's settings, its old heads are shredded: pushed out of all those files.
// The database lists the names that wait for that, so a crash loses none.
const (
	shredEvery = 20 * time.Second
	// memTables is how many may wait to be flushed. Pebble keeps one more of its old logs, and reuses the oldest first.
	memTables = 4
	// allHeads stands for a name in an order. Slots leave with too many names to compact each by itself.
	allHeads = ""
)

func losesSettings(old, next lease.Head) bool {
	return old.Tenant != (lease.TenantID{}) && len(old.Settings) > 0 &&
		(next.Tenant != old.Tenant || next.Deleted && len(next.Settings) < len(old.Settings))
}

// orderShredding gives each order a key of its own, so that one which comes during a round outlasts it.
func orderShredding(b *pebble.Batch, name string, old lease.Version, heads string) {
	_ = b.Set(wire.Uint(wire.Uint(toShred.key(After(name)), old.Lease), old.Seq), []byte(heads), nil)
}

func (d *Disk) keepShredding(ctx context.Context) {
	for ctxtime.Sleep(ctx, shredEvery) {
		if err := d.shred(ctx); err != nil && ctx.Err() == nil {
			d.log.Warn("can't erase the old heads of deleted tenants; will try again", "error", err)
		}
	}
}

// Erase returns once all that the store has deleted or forgotten so far has left its packs and its index's files.
func (d *Disk) Erase(ctx context.Context) error {
	return cmp.Or(d.makeHoles(ctx), d.shred(ctx), d.Err())
}

// shred carries out the orders that are listed now.
func (d *Disk) shred(ctx context.Context) error {
	d.shredding.Lock()
	defer d.shredding.Unlock()
	orders := map[string]string{}
	for key, name := range d.Scan(toShred, "") {
		orders[key] = string(name)
	}
	if len(orders) == 0 {
		return nil
	}
	if err := d.renewLogs(ctx); err != nil {
		return err
	}
	for _, name := range slices.Compact(slices.Sorted(maps.Values(orders))) {
		end := Heads.key(After(name))
		if name == allHeads {
			end = (Heads + 1).key("")
		}
		if err := d.db.Compact(ctx, Heads.key(name), end, false); err != nil {
			return err
		}
	}
	d.write(func(b *pebble.Batch) {
		for key := range orders {
			_ = b.Delete(toShred.key(key), nil)
		}
	})
	return nil
}

// renewLogs replaces the log that is in use, and all that wait to be reused. Each flush starts one.
func (d *Disk) renewLogs(ctx context.Context) error {
	d.indexFS.renewing.Store(true)
	defer d.indexFS.renewing.Store(false)
	for range memTables + 3 {
		flushed, err := d.db.AsyncFlush()
		if err != nil {
			return err
		}
		select {
		case <-flushed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// An indexFS can give the database an empty file in place of an old log.
type indexFS struct {
	vfs.FS
	renewing atomic.Bool
}

func (fs *indexFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !fs.renewing.Load() {
		return fs.FS.ReuseForWrite(old, name, category)
	}
	if err := fs.Remove(old); err != nil {
		return nil, err
	}
	return fs.Create(name, category)
}
