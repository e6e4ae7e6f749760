package pages

import (
	"context"
	"fmt"
	"slices"

	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
	"paddock/internal/worker/pages/pagefile"
)

// AddCatalogs adds the files that it takes to open some checkpoints or large changes.
func AddCatalogs(ctx context.Context, needs pagefile.Needs, blocks pagefile.Blocks, catalogs ...pagefile.Block) (err error) {
	for i := 0; i < len(catalogs) && err == nil; i++ {
		_, err = blocks.AddNeeds(ctx, needs, catalogs[i])
	}
	return err
}

// AddLatest adds the files that it takes to open a head's checkpoint.
func (c *Cache) AddLatest(ctx context.Context, needs pagefile.Needs, name string, head lease.Head) error {
	files, m, err := c.Files(name, head)
	if err != nil {
		return err
	}
	return AddCatalogs(ctx, needs, files.Blocks, m.Latest.Catalog)
}

// AddHistory adds the files that it takes to open any earlier point or tag. It leaves out the history up to the checkpoint
// known, but for the oldest checkpoint. It returns the catalogs of that history which follow known, the oldest first.
// After an error it has added what it could.
func AddHistory(ctx context.Context, needs pagefile.Needs, blocks pagefile.Blocks, m pagefile.Manifest, known pagefile.Link) ([]pagefile.Block, error) {
	needed, err := blocks.Needed(ctx, m)
	if needed.AddTo(needs); err != nil {
		return nil, err
	}
	var last pagefile.Link
	catalogs, err := addCheckpoints(ctx, needs, blocks, m.Latest, func(l pagefile.Link) bool {
		last = l
		return l.Number > m.Oldest.Number && l.Catalog != known.Catalog
	})
	if last.Catalog != known.Catalog {
		catalogs = slices.Insert(catalogs, 0, last.Catalog)
	}
	return catalogs, err
}

// addCheckpoints goes back from link while checkpoints are wanted, and adds their files and those of the changes that led to them.
// It returns the catalogs of both, the oldest first.
func addCheckpoints(ctx context.Context, needs pagefile.Needs, blocks pagefile.Blocks, link pagefile.Link, wanted func(pagefile.Link) bool) (catalogs []pagefile.Block, _ error) {
	for wanted(link) {
		catalogs = append(catalogs, link.Catalog)
		catalog, err := blocks.AddNeeds(ctx, needs, link.Catalog)
		if err != nil {
			return nil, err
		}
		if len(catalog.Back) == 0 || catalog.Back[0].Number != link.Number-1 {
			return nil, fmt.Errorf("%w: checkpoint %d doesn't lead to the one before", ErrCorrupt, link.Number)
		}
		for _, block := range catalog.Span {
			needs.AddBlock(block)
		}
		first := len(catalogs)
		if err := SpanLog(ctx, blocks, catalog.Span)(0, link.TXID, func(_ lease.TXID, change []byte) (err error) {
			if uploaded, ok := UploadedCatalog(change); ok {
				catalogs = append(catalogs, uploaded)
				_, err = blocks.AddNeeds(ctx, needs, uploaded)
			}
			return err
		}); err != nil {
			return nil, err
		}
		slices.Reverse(catalogs[first:])
		link = catalog.Back[0]
	}
	slices.Reverse(catalogs)
	return catalogs, nil
}

// UploadedCatalog returns the catalog that a large change names.
func UploadedCatalog(change []byte) (_ pagefile.Block, ok bool) {
	in := wire.NewReader(change)
	if len(change) == 0 || !readChangeHeader(in).uploaded {
		return pagefile.Block{}, false
	}
	return pagefile.ReadBlock(in), true
}
