package replay

import (
	"context"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/record"
)

// compactFor is how long a compaction goes on with more rounds. The next one does the rest.
const compactFor = time.Minute

// Compact stores a cold tenant that has no history again, so that it needs no file with an expired log or expired receipts.
// The caller has settled the head under its own lease, and publishes the content. That has the same txid, pages and
// settings, and every receipt that must still be kept. Its sweep time says when another compaction would gain something.
func Compact(ctx context.Context, cache *pages.Cache, name string, head lease.Head) (lease.Content, error) {
	source := Source{Name: name, Head: head, Log: record.After(head.TXID, nil), Lease: func() lease.Number { return head.Lease }}
	s, err := Open(ctx, cache, source, head.TXID)
	if err != nil {
		return lease.Content{}, err
	}
	defer s.DB.Close()
	passed := cache.Clock().Passed().Unix()
	var content lease.Content
	for done := false; !done; done = s.DB.Compacted() || time.Since(s.opened) > compactFor {
		if content, err = s.Checkpoint(ctx, pages.CheckpointOptions{Retention: Forever, Cold: true, Compact: true, Draft: true}); err != nil {
			return lease.Content{}, err
		}
	}
	m, err := pagefile.ParseManifest(content.Manifest)
	m.Oldest, m.NextTime = m.Latest, 0
	content.Manifest, content.Settings = m.Bytes(), head.Settings
	switch content.SweepAt = s.receiptsExpireAt(); {
	case !s.DB.Compacted():
		content.SweepAt = lease.SweepNow
	case content.SweepAt <= passed: // what is left of them waits behind receipts that have no date
		content.SweepAt = 0
	}
	return content, err
}
