package commits

import (
	"context"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/worker/pages/pagefile"
)

// Checkpoints are a tenant's, as far as one tail shows them. They count from 0, which is its creation.
type Checkpoints struct {
	files    *pagefile.Files
	manifest pagefile.Manifest
}

// Checkpoints reads nothing.
func (h *History) Checkpoints(t *Tail) (c Checkpoints, err error) {
	c.files, c.manifest, err = h.Pages.Files(t.Name, t.Head)
	return c, err
}

// Latest returns the number of the last.
func (c Checkpoints) Latest() uint64 { return c.manifest.Latest.Number }

// TXID returns the txid at which one was made, or [None] if it is still to come.
func (c Checkpoints) TXID(ctx context.Context, number uint64) (lease.TXID, error) {
	oldest := c.manifest.Oldest
	if number > c.Latest() {
		return None, nil
	}
	if number >= oldest.Number {
		found, _, err := c.files.Search(ctx, c.manifest, func(link pagefile.Link) bool { return link.Number > number })
		return found.TXID, err
	}
	catalog, err := c.files.Catalog(ctx, oldest.Catalog)
	if err != nil {
		return 0, err
	}
	for _, link := range catalog.Back {
		if link.Number <= number && link.TXID == oldest.TXID { // a checkpoint that only tidies lets the one before it expire at once
			return oldest.TXID, nil
		}
	}
	return 0, api.Errorf(api.StartAfresh, "this replica has been away for longer than the retention: delete its files, and open it again")
}

// HasExpired says whether a position is of the tail's tenant, and from before its history now begins.
func (t *Tail) HasExpired(at Position) bool {
	manifest, err := pagefile.ParseManifest(t.Head.Manifest)
	return err == nil && at.ID == t.Head.Tenant && at.TXID < manifest.Oldest.TXID
}
