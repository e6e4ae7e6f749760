package pages

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/worker/pages/pagefile"
)

// maxPassing is the largest database that a glance reads past the worker's caches. A larger one needs
// their room for its random reads, and their reading ahead for its scans.
const maxPassing = 16 << 20

// GlanceBytes returns about the most memory that [Cache.Glance] takes for a head, beside the caches'. Files hold dead pages too.
func GlanceBytes(head lease.Head) int64 { return 2*min(head.Size, maxPassing) + 64<<10 }

// Glance opens a head's checkpoint, to be read once. It reads no log and writes nothing. scans says that
// whole tables will probably be read.
func (c *Cache) Glance(ctx context.Context, name string, head lease.Head, scans bool) (*DB, error) {
	source := Source{Name: name, Head: head}
	if head.Size > maxPassing {
		return c.openCheckpoint(ctx, source)
	}
	m, err := ManifestOf(name, head)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	c.recent[m.Template.ID] = true
	c.mu.Unlock()
	db, err := c.openFiles(ctx, source, c.store.PassingFiles(ownerOf(name, head, m), m.Template, int(GlanceBytes(head))), m)
	if err == nil {
		db.scans.expected = scans
	}
	return db, err
}

// siblingsInScan is how many children of one page a glance reads before it expects the rest.
const siblingsInScan = 3

// expectChildren notes a page that a glance has loaded. It fetches together all that lies beneath one that is
// probably being scanned, since a table is often a small part of its file. A wrong guess costs only time.
func (db *DB) expectChildren(ctx context.Context, image *pagefile.Image, number uint32, content *page) {
	const pageSizeAt = 16
	if number == 0 && db.scans.expected && binary.BigEndian.Uint16(content[pageSizeAt:]) != PageSize {
		db.files.ExpectAll() // its pages aren't ours, so none will name its children
	}
	db.mu.Lock()
	s := &db.scans
	if children := childrenOf(number, content, pagefile.Count(image.Size)); children != nil {
		if s.children, s.siblings = children, 0; s.expected || number == 0 { // the schema is always read whole
			s.siblings = siblingsInScan
		}
	} else if slices.Contains(s.children, number) {
		s.siblings++
	}
	var expected []uint32
	if s.siblings == siblingsInScan {
		expected, s.children = s.children, nil
	}
	db.mu.Unlock()
	db.files.Expect(ctx, image, expected)
}

// childrenOf returns nil unless the page looks like an interior one of SQLite's, in a database of so many.
func childrenOf(number uint32, content *page, count uint32) []uint32 {
	const fileHeader, header, ofIndex, ofTable = 100, 12, 2, 5
	head := content[:]
	if number == 0 {
		head = head[fileHeader:]
	}
	cells := int(binary.BigEndian.Uint16(head[3:]))
	if head[0] != ofIndex && head[0] != ofTable || header+2*cells > len(head) {
		return nil
	}
	children := []uint32{binary.BigEndian.Uint32(head[8:]) - 1}
	for i := range cells {
		at := min(binary.BigEndian.Uint16(head[header+2*i:]), PageSize-4)
		children = append(children, binary.BigEndian.Uint32(content[at:])-1)
	}
	if slices.Max(children) >= count {
		return nil
	}
	return children
}

// StorageLatency returns how long a read from storage takes, or 0 if that isn't known yet.
func (c *Cache) StorageLatency() time.Duration { return c.store.Latency() }

// Scanned says whether so many of a glance's pages were read that it was best to fetch its tables whole.
func (db *DB) Scanned() bool {
	db.mu.Lock()
	defer db.mu.Unlock()
	return db.scans.passing > max(2*scanStart, pagefile.Count(db.state.size)/16)
}
