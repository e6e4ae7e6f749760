package tenant

import (
	"context"

	"paddock/internal/base/lease"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/replay"
	"paddock/internal/worker/standby"
)

// newStandbys returns the copies of the tenants that this worker stands by for.
func (h *Host) newStandbys() *standby.Copies {
	return standby.New(standby.Config{
		Log: h.replicator, Storage: h.cfg.Storage, Pages: h.cfg.Pages, HeapBytes: h.cfg.CopyMemory, Metrics: h.cfg.Metrics, Logger: h.cfg.Logger,
		OpenSQL: func(name string, id lease.TenantID, db *pages.DB) *engine.Database {
			return h.cfg.Engine.Open(name, id, db, engine.Limits{})
		},
	})
}

// Standbys returns those copies. It comes after [Host.Attach].
func (h *Host) Standbys() *standby.Copies { return h.standbys }

// replay returns the tenant at its last record: from this worker's copy if the log continues that, and else from its checkpoint.
// With the copy comes the database that has read its schema.
func (t *tenant) replay(ctx context.Context, source replay.Source) (_ *replay.State, warm *engine.Database, _ error) {
	if state, warm, adopted := t.host.standbys.Adopt(ctx, source, t.tenure); adopted {
		return state, warm, nil
	}
	state, err := replay.Open(ctx, t.host.cfg.Pages, source, t.tenure.Last())
	return state, nil, err
}
