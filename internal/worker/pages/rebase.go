package pages

import (
	"slices"

	"paddock/internal/base/lease"
	"paddock/internal/worker/pages/pagefile"
)

// lockedPages is how many pages are tidied from one taking of a database's lock to the next, so that
// a commit never waits long for it.
const lockedPages = 256

// rebase makes reads go to a later catalog, and lets go of the memory and local disk that is then unneeded.
// written is ascending. The caller has the archive's turn, and holds db.mu, which rebase unlocks.
func (db *DB) rebase(txid lease.TXID, next pagefile.Catalog, written []uint32) {
	old, oldTXID := pagefile.Catalog{Image: db.base.image, Sections: db.archive.sections}, db.base.txid
	before, settled, pinned := db.current.count, db.saved, db.pinned
	db.base, db.archive.sections, db.pinned = base{txid, next.Image}, next.Sections, nil
	db.mu.Unlock()
	db.dropSettled(settled, oldTXID)
	saved := slices.Concat(pinned, written)
	db.eachVersion(saved, db.unspill)

	// A tenant that changes stored pages all over will soon change these again. Only its new ones settle.
	if existed, _ := slices.BinarySearch(written, pagefile.Count(old.Image.Size)); existed >= scatteredPages {
		saved = slices.Clone(written[existed:])
	}
	db.dropSettled(saved, txid-min(txid, settledAfter))
	db.mu.Lock()
	db.saved = saved
	slices.Sort(db.pinned)
	db.pinned = slices.Compact(db.pinned)
	freed := max(before-db.current.count, 0)
	if before > bigTable && freed > before/2 {
		db.current.fit()
	}
	db.mu.Unlock()
	db.files.Retire(old, next)
	db.cache.trim(freed + len(written))
}

// eachVersion calls fn, with db.mu held, for the latest version of each page that has one.
func (db *DB) eachVersion(numbers []uint32, fn func(uint32, version)) {
	for some := range slices.Chunk(numbers, lockedPages) {
		db.mu.Lock()
		for _, number := range some {
			if v, ok := db.current.get(number); ok {
				fn(number, v)
			}
		}
		db.mu.Unlock()
	}
}

// A page has settled if it hasn't changed for settledAfter records, or from one checkpoint to the next.
const settledAfter = 256

// dropSettled frees those of the pages that are stored, and haven't changed after a txid. Most are
// filled for good, and would only make the cache grow with all that was ever written. One that is
// still read comes back from the disk cache, and then stays.
func (db *DB) dropSettled(numbers []uint32, upTo lease.TXID) {
	db.eachVersion(numbers, func(number uint32, v version) {
		if !v.loaded && v.txid <= upTo && db.stored(v) {
			db.drop(&db.current, number, v)
		}
	})
}

// unspill frees the spilled copy of a page that the base holds, unless a snapshot needs it.
func (db *DB) unspill(number uint32, v version) {
	switch {
	case !db.stored(v):
		if v.txid <= db.base.txid {
			db.pinned = append(db.pinned, number)
		}
	case v.frame == 0:
		db.drop(&db.current, number, v)
	default:
		db.count(&v, false)
		if v.spill != 0 {
			db.cache.spill.free(v.spill)
		}
		v.spill = 0
		db.current.put(number, v)
	}
}
