package commits

import (
	"context"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/replay"
)

// Checkpoints are a tenant's, as far as one tail shows them. They count from 0, which is its creation.
type Checkpoints struct{ stored replay.History }

// Checkpoints reads nothing.
func (h *History) Checkpoints(t *Tail) (Checkpoints, error) {
	stored, err := replay.HistoryOf(h.Pages, t.Name, t.Head)
	return Checkpoints{stored}, err
}

// Latest returns the number of the last.
func (c Checkpoints) Latest() uint64 { return c.stored.Latest.Number }

// TXID returns the txid at which one was made, or [None] if it is still to come.
func (c Checkpoints) TXID(ctx context.Context, number uint64) (lease.TXID, error) {
	if number > c.Latest() {
		return None, nil
	}
	link, found, err := c.stored.Checkpoint(ctx, number)
	if err == nil && !found {
		err = api.Errorf(api.StartAfresh, "this replica has been away for longer than the retention: delete its files, and open it again")
	}
	return link.TXID, err
}

// HasExpired says whether a position is of the tail's tenant, and from before its history now begins.
func (t *Tail) HasExpired(at Position) bool {
	manifest, err := pagefile.ParseManifest(t.Head.Manifest)
	return err == nil && at.ID == t.Head.Tenant && at.TXID < manifest.Oldest.TXID
}
