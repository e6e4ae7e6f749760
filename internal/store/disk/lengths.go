package disk

import (
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2"

	"paddock/internal/base/wire"
)

// A proof of the disk is about its index, and the packs may have been lost or put back by themselves. So the index says how long
// each pack must be (K4). [Disk.Reclaim] fills that table once the directory has a log, and each write of a file keeps it true.

// lengthsNote says that the table has every pack.
const lengthsNote Note = "lengths"

// raiseLength needs the log's lock.
func (d *Disk) raiseLength(b *pebble.Batch, pack uint64, length int64) {
	if pack == 0 || d.changeLog.last.Start == 0 {
		return
	}
	key := extent{pack: pack}.key()
	if old, _ := d.get(packLengths, key); length > wire.NewReader(old).Int() {
		_ = b.Set(packLengths.key(key), wire.Int(nil, length), nil)
	}
}

func (d *Disk) listedLengths() map[uint64]int64 {
	lengths := map[uint64]int64{}
	for key, value := range d.Scan(packLengths, "") {
		lengths[parseExtentKey(key).pack] = wire.NewReader(value).Int()
	}
	return lengths
}

// A packUse is what the listed files take of one pack.
type packUse struct{ bytes, length int64 }

func (d *Disk) packUses() map[uint64]packUse {
	uses := map[uint64]packUse{}
	d.eachExtent(func(e extent) {
		use := uses[e.pack]
		uses[e.pack] = packUse{use.bytes + e.end() - e.offset, max(use.length, e.offset+e.size)}
	})
	return uses
}

// saveLengths takes a search of the index that began with the log there, and after the finished packs had got their last files.
func (d *Disk) saveLengths(uses map[uint64]packUse, finished map[uint64]bool) {
	d.changeLog.mu.Lock()
	defer d.changeLog.mu.Unlock()
	d.write(func(b *pebble.Batch) {
		for pack := range finished {
			_ = b.Delete(packLengths.key(extent{pack: pack}.key()), nil)
		}
		for pack, use := range uses {
			if finished[pack] {
				_ = b.Set(packLengths.key(extent{pack: pack}.key()), wire.Int(nil, use.length), nil)
			} else {
				d.raiseLength(b, pack, use.length)
			}
		}
		d.putNote(b, lengthsNote, true)
	})
}

// CheckPacks fails if a pack is gone, or ends before a file that the index lists in it. It reads no file,
// and returns about how many bytes it would take to read them all, and the index.
func (d *Disk) CheckPacks() (size int64, _ error) {
	d.reclaiming.Lock()
	defer d.reclaiming.Unlock()
	lengths := map[uint64]int64{}
	if d.Note(lengthsNote, new(bool)) {
		lengths = d.listedLengths()
	} else {
		for pack, use := range d.packUses() {
			lengths[pack] = use.length
		}
	}
	for pack, length := range lengths {
		info, err := os.Stat(d.packs.path(pack))
		if err != nil {
			return 0, err
		}
		if info.Size() < length {
			return 0, fmt.Errorf("%s has %d bytes, and should have %d", d.packs.path(pack), info.Size(), length)
		}
		size += length
	}
	return size + d.db.Metrics().Total().TablesSize, d.Err()
}
