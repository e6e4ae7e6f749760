package disk

import (
	"github.com/cockroachdb/pebble/v2"

	"paddock/internal/base/wire"
	"paddock/internal/storage"
)

const storageKey = "storage"

// Storage returns the storage that the directory is part of, or 0 if it doesn't know yet.
func (d *Disk) Storage() storage.ID {
	value, ok := d.get(identity, storageKey)
	if !ok {
		return 0
	}
	r := wire.NewReader(value)
	id := storage.ID(r.Fixed())
	d.check(r.Close())
	return id
}

// SetStorage records it. No later write becomes durable before this one.
func (d *Disk) SetStorage(id storage.ID) {
	d.write(func(b *pebble.Batch) { _ = b.Set(identity.key(storageKey), wire.Fixed(nil, id), nil) })
}
