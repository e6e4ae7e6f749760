package pages

import (
	"context"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/worker/pages/pagefile"
)

// maxPassing is the largest database that a glance reads past the worker's caches. A larger one needs
// their room for its random reads, and their reading ahead for its scans.
const maxPassing = 16 << 20

// GlanceBytes returns about the most memory that [Cache.Glance] takes for a head, beside the caches'. Files hold dead pages too.
func GlanceBytes(head lease.Head) int64 { return 2*min(head.Size, maxPassing) + 64<<10 }

// Glance opens a head's checkpoint, to be read once. It reads no log and writes nothing. scans says that most
// of the pages will probably be read.
func (c *Cache) Glance(ctx context.Context, name string, head lease.Head, scans bool) (*DB, error) {
	source := Source{Name: name, Head: head}
	if head.Size > maxPassing {
		return c.openCheckpoint(ctx, source)
	}
	m, err := manifestOf(name, head)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	c.recent[m.Template.ID] = true
	c.mu.Unlock()
	own := pagefile.Owner{Name: name, ID: head.Tenant, Born: head.Born}
	return c.openFiles(ctx, source, c.store.PassingFiles(own, m.Template, int(GlanceBytes(head)), scans), m)
}

// StorageLatency returns how long a read from storage takes, or 0 if that isn't known yet.
func (c *Cache) StorageLatency() time.Duration { return c.store.Latency() }

// Scanned says whether so many of a glance's pages were read that it was best to fetch its files whole.
func (db *DB) Scanned() bool {
	db.mu.Lock()
	defer db.mu.Unlock()
	return db.scans.passing > max(2*scanStart, pagefile.Count(db.state.size)/16)
}
