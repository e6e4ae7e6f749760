package pages

import (
	"context"
	"fmt"

	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
	"paddock/internal/worker/pages/pagefile"
)

// AddLatest adds the files that it takes to open a head's checkpoint.
func (c *Cache) AddLatest(ctx context.Context, needs pagefile.Needs, name string, head lease.Head) error {
	files, m, err := c.Files(name, head)
	if err == nil {
		_, err = addCatalog(ctx, needs, files, m.Latest.Catalog)
	}
	return err
}

// AddHistory adds the files that it takes to open any earlier point. It leaves out the history up to the checkpoint
// known, but for the oldest checkpoint. After an error it has added what it could.
func (c *Cache) AddHistory(ctx context.Context, needs pagefile.Needs, name string, head lease.Head, known pagefile.Link) error {
	files, m, err := c.Files(name, head)
	if err != nil {
		return err
	}
	if _, err := addCatalog(ctx, needs, files, m.Oldest.Catalog); err != nil {
		return err
	}
	return addCheckpoints(ctx, needs, files, m.Latest, func(l pagefile.Link) bool { return l.Number > m.Oldest.Number && l != known })
}

// addCheckpoints goes back from link while checkpoints are wanted, and adds their files and those of the changes that led to them.
func addCheckpoints(ctx context.Context, needs pagefile.Needs, files *pagefile.Files, link pagefile.Link, wanted func(pagefile.Link) bool) error {
	for wanted(link) {
		catalog, err := addCatalog(ctx, needs, files, link.Catalog)
		if err != nil {
			return err
		}
		if len(catalog.Back) == 0 || catalog.Back[0].Number != link.Number-1 {
			return fmt.Errorf("%w: checkpoint %d doesn't lead to the one before", ErrCorrupt, link.Number)
		}
		for _, block := range catalog.Span {
			needs.AddBlock(block)
		}
		if err := SpanLog(ctx, files, catalog.Span)(0, link.TXID, func(_ lease.TXID, change []byte) error {
			in := wire.NewReader(change)
			if !readChangeHeader(in).uploaded {
				return in.Err()
			}
			_, err := addCatalog(ctx, needs, files, pagefile.ReadBlock(in))
			return err
		}); err != nil {
			return err
		}
		link = catalog.Back[0]
	}
	return nil
}

func addCatalog(ctx context.Context, needs pagefile.Needs, files *pagefile.Files, block pagefile.Block) (pagefile.Catalog, error) {
	needs.AddBlock(block)
	if block.Shared() { // the template has all of it
		return pagefile.Catalog{}, nil
	}
	catalog, err := files.Catalog(ctx, block)
	if err == nil {
		needs.AddCatalog(catalog)
	}
	return catalog, err
}
