package pages

import (
	"math"

	"paddock/internal/base/lease"
)

// A version is one state of one page. It is in a frame, in the spill file, or in both; a page of
// zeros needs neither. It has no pointers, so the garbage collector skips the tables.
type version struct {
	txid  lease.TXID // that wrote it. One that was loaded has its image's, or 0 if no older image was in use
	hash  uint64
	frame frame
	spill uint32

	counted bool // as unsaved
	loaded  bool // from an image, so whoever sees it also has it in their own

	slot   uint8 // these two are the table's
	number uint32
}

// unapplied is the txid of the writer's versions.
const unapplied = lease.TXID(math.MaxUint64)

// The methods in this file are called with db.mu held.

// newVersion copies a page into a frame.
func (db *DB) newVersion(number uint32, txid lease.TXID, hash uint64, p *page) (version, error) {
	v := version{txid: txid, hash: hash}
	if hash == 0 {
		return v, nil
	}
	v.frame = db.cache.frames.take(db.id, number)
	if v.frame == 0 {
		return v, ErrFull
	}
	*db.cache.frames.page(v.frame) = *p
	return v, nil
}

var zeroPage page

// resident returns the version's bytes, which are valid while db.mu is held, or nil if they are
// on the disk.
func (db *DB) resident(v version) *page {
	switch {
	case v.staged():
		return &db.writer.work.pages[v.frame-1]
	case v.frame != 0:
		db.cache.frames.touch(v.frame)
		return db.cache.frames.page(v.frame)
	case v.hash == 0:
		return &zeroPage
	}
	return nil
}

// copyVersion fills dst from the version that t has for a page. If that is on the disk and keep is
// set, it comes back into memory.
func (db *DB) copyVersion(t *table, number uint32, v version, dst *page, keep bool) error {
	if p := db.resident(v); p != nil {
		*dst = *p
		return nil
	}
	db.cache.loads.Inc()
	if err := db.cache.spill.read(v.spill, v.hash, dst); err != nil {
		return db.fail(err)
	}
	if keep {
		if back, err := db.newVersion(number, v.txid, v.hash, dst); err == nil {
			back.spill, back.counted = v.spill, v.counted
			t.put(number, back)
		}
	}
	return nil
}

func (db *DB) free(v version) {
	db.count(&v, false)
	if v.frame > stagedPages {
		db.cache.frames.free(v.frame)
	}
	if v.spill != 0 {
		db.cache.spill.free(v.spill)
	}
}

func (db *DB) set(t *table, number uint32, v version) {
	db.free(t.at(number))
	t.put(number, v)
}

// bigTable is the size beyond which a table's memory is worth giving back.
const bigTable = 256

func (db *DB) freeAll(t *table) {
	for _, v := range t.all {
		db.free(v)
	}
	t.empty()
}

// stored says whether every reader that may see the version can find it in its own image.
func (db *DB) stored(v version) bool {
	if v.loaded {
		return true
	}
	for _, pin := range db.pins {
		if v.txid <= pin.base.txid {
			break // and so it is for the later ones
		}
		if v.txid <= pin.state.txid {
			return false
		}
	}
	return v.txid <= db.base.txid
}

// hasOldImages says whether a snapshot's image is from before the base.
func (db *DB) hasOldImages() bool { return len(db.pins) > 0 && db.pins[0].base.txid < db.base.txid }

// drop frees a stored version.
func (db *DB) drop(t *table, number uint32, v version) {
	db.free(v)
	t.remove(number)
}
