package engine

import (
	"context"

	"paddock/api"
	"paddock/internal/worker/engine/sqlite"
)

// RereadSchema reads the tenant's schema now, so that its next request needn't. It is for pages that are changed by
// another worker's log, and no request may be running. With no memory to spare, it only forgets the old one.
func (d *Database) RereadSchema(ctx context.Context) error {
	snapshot := d.pages.Snapshot()
	defer snapshot.Release()
	d.forgetSchema()
	_, err := d.schemaOf(sqlite.Binding{Ctx: ctx, Pages: snapshot, Version: sqlite.Version{Database: d.serial, TXID: snapshot.TXID()}}, nil, nil)
	if api.CodeOf(err) == api.Overloaded {
		return nil
	}
	return err
}

// Inherit takes over the schema that another Database has read from the same pages. It comes before the first request.
// With the schema go the prepared statements, which the pool's connections keep for all tenants that have it.
func (d *Database) Inherit(earlier *Database) {
	d.engine.schemas.Store(&d.schema, earlier.schema.Load())
}
