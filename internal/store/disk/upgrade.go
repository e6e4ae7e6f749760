package disk

import (
	"cmp"
	"context"

	"github.com/cockroachdb/pebble/v2"
)

// unloadBatch is about how many bytes of small files go to a pack with one fsync.
const unloadBatch = 16 << 20

// unloadSmallFiles moves to packs the files that release 0.1 kept in the database. It then compacts
// their keys, which erases what the database still held of deleted ones.
func (d *Disk) unloadSmallFiles() error {
	var keys []string
	var data []byte
	for key, file := range d.Scan(smallFiles, "") {
		keys, data = append(keys, key), append(data, file...)
		data = append(data, padding[:aligned(int64(len(data)))-int64(len(data))]...)
		if len(data) >= unloadBatch {
			if err := d.unload(keys, data); err != nil {
				return err
			}
			keys, data = keys[:0], data[:0]
		}
	}
	if err := d.unload(keys, data); err != nil {
		return err
	}
	d.check(d.db.Compact(context.Background(), smallFiles.key(""), (smallFiles + 1).key(""), false))
	return d.Err()
}

// unload stores the files of the keys, which lie aligned in data.
func (d *Disk) unload(keys []string, data []byte) error {
	if len(keys) == 0 {
		return nil
	}
	err := d.writePacked(data, Manner{Uncached: true}, func(e extent) {
		d.write(func(b *pebble.Batch) {
			for _, key := range keys {
				file, _ := d.get(smallFiles, key)
				if info, err := d.Stat(key); err == nil && info.pack == 0 {
					info.pack, info.offset = e.pack, e.offset
					_ = b.Set(Files.key(key), info.encode(), nil)
				}
				_ = b.Delete(smallFiles.key(key), nil)
				e.offset += aligned(int64(len(file)))
			}
		})
	})
	return cmp.Or(err, d.Err())
}

// indexAllHeads fills Leases in a directory of an earlier format, which doesn't say which heads are settled. It may be repeated.
func (d *Disk) indexAllHeads() {
	for name, state := range d.States("") {
		d.write(func(b *pebble.Batch) { indexHead(b, name, state.Head) })
	}
}
