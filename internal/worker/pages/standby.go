package pages

import (
	"context"
	"fmt"
	"slices"

	"paddock/internal/base/lease"
	"paddock/internal/worker/pages/pagefile"
)

// This file is for a database that was opened read-only, and replays the log of another worker.

// Rebase has the database build on a checkpoint that its writer has made, as if it had been opened from that head.
// The caller vouches that the changes applied here passed through the checkpoint. Nobody may be using the database.
// After an error it is as it was.
func (db *DB) Rebase(ctx context.Context, name string, head lease.Head) error {
	manifest, err := ManifestOf(name, head)
	if err != nil {
		return err
	}
	db.mu.Lock()
	now, old, first := db.state, db.base, db.archive.manifest.Latest.TXID
	var written, dirty []uint32
	for _, number := range db.dirty {
		if db.current.at(number).txid <= head.TXID {
			written = append(written, number)
		} else {
			dirty = append(dirty, number)
		}
	}
	db.mu.Unlock()
	if own, template := db.files.Owners(); own != head.Tenant || template != manifest.Template.ID || head.TXID < first || head.TXID > now.txid {
		return fmt.Errorf("the checkpoint of %s at txid %d doesn't lie between this database's txids %d and %d", name, head.TXID, first, now.txid)
	}
	if err := db.cache.unlock(ctx, db.files, name, head, manifest); err != nil {
		return err
	}
	catalog, err := db.files.Latest(ctx, manifest)
	if err != nil {
		return err
	}
	uploadedSince := old.txid > head.TXID // and that image stays the base
	if !uploadedSince {
		if err := db.checkOn(ctx, catalog.Image, below(slices.Clone(dirty), now.size), now); err != nil {
			return err
		}
	}
	db.mu.Lock()
	db.archive.manifest, db.archive.back, db.archive.swept = manifest, catalog.Back, manifest.Oldest.Number
	db.archive.sweptTags = manifest.Tags.Table
	if uploadedSince {
		db.archive.sections = catalog.Sections
		db.mu.Unlock()
		return nil
	}
	slices.Sort(written)
	db.dirty, db.cut = dirty, head.TXID
	db.rebase(head.TXID, catalog, slices.Compact(written))
	return nil
}

// checkOn makes sure that an image, with the latest versions of the dirty pages, has the checksum that the log gave.
func (db *DB) checkOn(ctx context.Context, image *pagefile.Image, dirty []uint32, want state) error {
	sum, stored, count := image.Sum, pagefile.Count(image.Size), pagefile.Count(want.size)
	db.eachVersion(dirty, func(number uint32, v version) { sum += pagefile.Term(number, v.hash) })
	for _, number := range append(below(dirty, image.Size), pagefile.Range(min(count, stored), stored)...) {
		hash, err := db.files.PageHash(ctx, image, number)
		if err != nil {
			return err
		}
		sum -= pagefile.Term(number, hash)
	}
	if sum != want.sum {
		return fmt.Errorf("%w: on its writer's checkpoint the database has the checksum %016x, but the log says %016x", ErrCorrupt, sum, want.sum)
	}
	return nil
}

// Promote gives the database the log and the lease of a source with the same checkpoint, so that it can be written.
func (db *DB) Promote(ctx context.Context, source Source) {
	db.cache.clock.AwaitVote(ctx)
	db.cache.unfollow(source.Head.Tenant)
	db.promote(source)
}

func (db *DB) promote(source Source) {
	db.mu.Lock()
	defer db.mu.Unlock()
	db.archive.log, db.archive.lease, db.archive.renew = source.Log, source.Lease, source.Renew
	db.cache.adoptions.Inc()
}

// Version returns the checksum of all pages, and a txid after which none of them has changed.
func (db *DB) Version() (sum uint64, changed lease.TXID) {
	db.mu.Lock()
	defer db.mu.Unlock()
	return db.state.sum, db.changed
}

// Memory returns about how many bytes the database takes of its cache, and of the heap for its table.
func (db *DB) Memory() (pages, table int64) {
	const slotBytes = 32
	db.mu.Lock()
	defer db.mu.Unlock()
	return int64(db.current.count) * PageSize, int64(len(db.current.slots))*slotBytes + int64(cap(db.dirty))*4
}

// Memory returns how many bytes of pages the cache holds in memory, and how many it may hold just now.
func (c *Cache) Memory() (used, room int64) {
	return c.frames.inUse.Load() * PageSize, c.frames.room() * PageSize
}

// AtHand says whether a page that isn't in memory can be had quickly: from the disk cache, or from storage that is near.
func (db *DB) AtHand() bool {
	if !db.MissesHurt() {
		return true
	}
	tenant, _ := db.files.Owners()
	db.cache.mu.RLock()
	defer db.cache.mu.RUnlock()
	f := db.cache.followers[tenant]
	return f != nil && f.copied.Load()
}
