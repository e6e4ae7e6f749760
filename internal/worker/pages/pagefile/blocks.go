package pagefile

import (
	"context"
	"fmt"

	"paddock/internal/base/crypt"
)

// Blocks returns the data of one tenant's blocks, once that has matched its checksum. Catalogs, sections and spans are all blocks.
// Without the tenant's key, an encrypted one gives its outline. That is enough to follow a history, and to know which files it needs.
type Blocks func(context.Context, Block) ([]byte, error)

// A ReadFunc fills dst from one of a tenant's files. It may be called side by side.
type ReadFunc func(ctx context.Context, id FileID, offset int64, dst []byte) error

// Uncached reads blocks from files that aren't in storage, such as a backup's. It has no key.
func Uncached(read ReadFunc) Blocks { return UncachedWith(read, nil) }

// UncachedWith is [Uncached] with the tenant's key.
func UncachedWith(read ReadFunc, key *crypt.Key) Blocks {
	return func(ctx context.Context, k Block) ([]byte, error) {
		stored := make([]byte, k.at.len())
		if err := read(ctx, k.file, int64(k.at.start), stored); err != nil {
			return nil, err
		}
		data, err := decodeBlock(k, stored, key)
		if err != nil {
			return nil, damageIn(k.file)
		}
		return data, nil
	}
}

// Read returns what [Builder.Add] stored.
func (b Blocks) Read(ctx context.Context, blocks ...Block) ([]byte, error) {
	var all []byte
	for _, k := range blocks {
		data, err := b(ctx, k)
		if err != nil || len(blocks) == 1 {
			return data, err
		}
		all = append(all, data...)
	}
	return all, nil
}

// Catalog reads a catalog.
func (b Blocks) Catalog(ctx context.Context, k Block) (Catalog, error) {
	if k == (Block{}) {
		return Catalog{Image: &Image{}}, nil
	}
	data, err := b(ctx, k)
	if err != nil {
		return Catalog{}, err
	}
	c, err := parseCatalog(data)
	if err != nil {
		return Catalog{}, fmt.Errorf("read the catalog in file %s: %w", k.file, err)
	}
	if k.file.Shared {
		for i := range c.Image.files {
			c.Image.files[i].file.Shared = true
		}
	}
	return c, nil
}
