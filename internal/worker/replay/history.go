package replay

import (
	"context"

	"paddock/internal/base/crypt"
	"paddock/internal/base/lease"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagefile"
)

// A History is the checkpoints that one head leads to, and the changes between them. It needs no lease.
type History struct {
	pagefile.Manifest
	Blocks pagefile.Blocks

	unlock func(context.Context) (*crypt.Key, error) // nil for one that is to give only outlines
}

// Unlock returns the tenant's key, or nil, and has the blocks give their content from now on.
func (h History) Unlock(ctx context.Context) (*crypt.Key, error) {
	if h.unlock == nil || !h.Encrypted() {
		return nil, nil
	}
	return h.unlock(ctx)
}

// HistoryOf returns the history of a tenant in storage. It reads nothing. It asks for the tenant's key only when changes are read.
func HistoryOf(cache *pages.Cache, name string, head lease.Head) (History, error) {
	files, manifest, err := cache.Files(name, head)
	if err != nil {
		return History{}, err
	}
	return History{manifest, files.Blocks, func(ctx context.Context) (*crypt.Key, error) {
		key, err := cache.Key(ctx, name, head)
		if err == nil {
			files.Unlock(key)
		}
		return key, err
	}}, nil
}

// Search is [pagefile.Blocks.Search].
func (h History) Search(ctx context.Context, after func(pagefile.Link) bool) (found, next pagefile.Link, _ error) {
	return h.Blocks.Search(ctx, h.Manifest, after)
}

// Around returns the last checkpoint that isn't after a txid, and the one that follows it, if any.
func (h History) Around(ctx context.Context, txid lease.TXID) (found, next pagefile.Link, _ error) {
	return h.Search(ctx, func(l pagefile.Link) bool { return l.TXID > txid })
}

// Checkpoint returns the checkpoint with a number up to the latest's. One that has expired is found only if nothing was
// committed from it to the oldest, as before a compaction. The result may then be an earlier one with the same txid.
func (h History) Checkpoint(ctx context.Context, number uint64) (_ pagefile.Link, found bool, _ error) {
	if number >= h.Oldest.Number {
		link, _, err := h.Search(ctx, func(l pagefile.Link) bool { return l.Number > number })
		return link, err == nil, err
	}
	oldest, err := h.Blocks.Catalog(ctx, h.Oldest.Catalog)
	for _, link := range oldest.Back {
		if link.Number <= number && link.TXID == h.Oldest.TXID {
			return link, true, nil
		}
	}
	return pagefile.Link{}, false, err
}

// A Cursor is a place among a history's changes. It stays good for a later head of the same tenant.
type Cursor struct {
	TXID lease.TXID // all changes up to here have been read

	span []pagefile.Block // what is left of the span that ends at end
	end  lease.TXID
}

// Read passes fn the next changes, up to a block of them, and moves the cursor on. The bytes are valid during the call.
// The cursor must be within the history, and before its end.
func (h History) Read(ctx context.Context, c *Cursor, fn func(lease.TXID, []byte) error) error {
	if _, err := h.Unlock(ctx); err != nil {
		return err
	}
	if len(c.span) == 0 {
		_, next, err := h.Around(ctx, c.TXID)
		if err != nil {
			return err
		}
		catalog, err := h.Blocks.Catalog(ctx, next.Catalog)
		if err != nil {
			return err
		}
		c.span, c.end = catalog.Span, next.TXID
	}
	piece := c.span[:min(len(c.span), 1)]
	if err := pages.SpanLog(ctx, h.Blocks, piece)(c.TXID, c.end, func(txid lease.TXID, change []byte) error {
		c.TXID = txid
		return fn(txid, change)
	}); err != nil {
		return err
	}
	if c.span = c.span[len(piece):]; len(c.span) == 0 {
		c.TXID = max(c.TXID, c.end)
	}
	return nil
}

// Log returns the history's changes.
func (h History) Log(ctx context.Context) pages.Log {
	return func(after, upTo lease.TXID, fn func(lease.TXID, []byte) error) (err error) {
		for c := (Cursor{TXID: after}); c.TXID < min(upTo, h.Latest.TXID) && err == nil; {
			err = h.Read(ctx, &c, func(txid lease.TXID, change []byte) error {
				if txid > upTo {
					return nil
				}
				return fn(txid, change)
			})
		}
		return err
	}
}

// At returns the pages of a head's tenant, read-only, as they were at a txid. It replays the log from one of the history's
// checkpoints that isn't after that. The log may go on beyond the history. The caller closes the database.
func At(ctx context.Context, cache *pages.Cache, name string, head lease.Head, from pagefile.Link, txid lease.TXID, log pages.Log) (*pages.DB, error) {
	m, err := pages.ManifestOf(name, head)
	if err != nil {
		return nil, err
	}
	head.TXID, head.Manifest = from.TXID, m.At(from).Bytes()
	return cache.Open(ctx, pages.Source{Name: name, Head: head, Last: txid, Log: log})
}
