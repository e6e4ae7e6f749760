package engine

import "context"

// ServeUnmended lets SQL run on stale content that has no writer to mend it, without its unchecked indexes.
// It returns [ErrStaleIndexes] if values may read otherwise after a mend.
func (d *Database) ServeUnmended(ctx context.Context) (err error) {
	snapshot := d.pages.Snapshot()
	defer snapshot.Release()
	t := &staleTenant{db: d, ctx: ctx}
	if t.header, err = headerOf(snapshot.Reader(ctx)); err != nil {
		return err
	}
	m := &mend{patient: t, engine: d.engine, ctx: ctx, header: t.header}
	if err := m.readSchema(); err != nil {
		return err
	}
	settled, err := m.chooseDialect()
	if err != nil {
		return err
	}
	if m.fragile.Differ(settled.Habits, t.header.Dialect().Habits) {
		return ErrStaleIndexes
	}
	d.mending.Store(serving)
	return nil
}
