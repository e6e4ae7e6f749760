package engine

import (
	"cmp"
	"context"

	"paddock/internal/worker/engine/sqlite"
	"paddock/internal/worker/pages/sqlitefile"
)

// An untouchable is a [patient] that has no writer. A mend of it passes only if it would change nothing but the header.
type untouchable struct{ *staleTenant }

func (untouchable) change(func(query, func() *sqlite.Conn) error) error { return ErrStaleIndexes }
func (untouchable) settle(sqlitefile.Dialect, uint32) error             { return nil }

// unmended returns a mend that can only look, or [ErrStaleIndexes] if values may read otherwise after a real one.
func (d *Database) unmended(ctx context.Context) (_ *mend, err error) {
	snapshot := d.pages.Snapshot()
	defer snapshot.Release()
	t := &staleTenant{db: d, ctx: ctx}
	if t.header, err = headerOf(snapshot.Reader(ctx)); err != nil {
		return nil, err
	}
	m := &mend{patient: untouchable{t}, engine: d.engine, ctx: ctx, header: t.header}
	if err := m.readSchema(); err != nil {
		return nil, err
	}
	settled, err := m.chooseDialect()
	if err == nil && m.fragile.Differ(settled.Habits, t.header.Dialect().Habits) {
		err = ErrStaleIndexes
	}
	return m, err
}

// ServeUnmended lets SQL run on stale content that has no writer to mend it, without its unchecked indexes.
// It returns [ErrStaleIndexes] if values may read otherwise after a mend.
func (d *Database) ServeUnmended(ctx context.Context) error {
	if _, err := d.unmended(ctx); err != nil {
		return err
	}
	d.mending.Store(serving)
	return nil
}

// ServeIfSound checks the indexes of such content, and lets SQL use them if none is wrong.
func (d *Database) ServeIfSound(ctx context.Context) error {
	m, err := d.unmended(ctx)
	if err != nil {
		return err
	}
	if err := cmp.Or(m.run(true), ctx.Err()); err != nil {
		return err
	}
	d.mending.Store(vouched)
	return nil
}
