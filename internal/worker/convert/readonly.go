package convert

import (
	"cmp"
	"context"
	"io"

	"paddock/internal/worker/engine"
	"paddock/internal/worker/engine/sqlite"
	"paddock/internal/worker/engine/sqlite/core"
	"paddock/internal/worker/pages/sqlitefile"
)

// A readOnly is a [target] that has no writer. A repair of it passes only if it would change nothing but the header.
type readOnly func(func(*io.SectionReader) error) error

func (u readOnly) read(fn func(*io.SectionReader) error) error       { return u(fn) }
func (readOnly) change(func(query, func() *sqlite.Conn) error) error { return engine.ErrStaleIndexes }
func (readOnly) settle(sqlitefile.Dialect, uint32) error             { return nil }

// dryRepair returns a repair that can only look, or [engine.ErrStaleIndexes] if values may read otherwise after a real one.
func (v Converter) dryRepair(ctx context.Context, d *engine.Database) (_ *repair, err error) {
	snapshot := d.Pages().Snapshot()
	defer snapshot.Release()
	t := &staleTenant{db: d, ctx: ctx}
	if t.header, err = headerOf(snapshot.Reader(ctx)); err != nil {
		return nil, err
	}
	r := &repair{target: readOnly(t.read), converter: v, ctx: ctx, header: t.header}
	if err := r.readSchema(); err != nil {
		return nil, err
	}
	settled, err := r.chooseDialect()
	if err == nil && r.fragile.Differ(settled.Habits, t.header.Dialect().Habits) {
		err = engine.ErrStaleIndexes
	}
	return r, err
}

// ServeUnrepaired lets SQL run on stale content that has no writer to repair it, without its unchecked indexes.
// It returns [engine.ErrStaleIndexes] if values may read otherwise after a repair.
func (v Converter) ServeUnrepaired(ctx context.Context, d *engine.Database) error {
	if _, err := v.dryRepair(ctx, d); err != nil {
		return err
	}
	d.SetRepairStage(engine.RepairServes)
	return nil
}

// ServeIfSound checks the indexes of such content, and lets SQL use them if none is wrong.
func (v Converter) ServeIfSound(ctx context.Context, d *engine.Database) error {
	r, err := v.dryRepair(ctx, d)
	if err != nil {
		return err
	}
	if err := cmp.Or(r.run(), ctx.Err()); err != nil {
		return err
	}
	d.SetRepairStage(engine.FoundSound)
	return nil
}

// Declared returns content that is to leave its cluster, with a mark of how a repair would read its defaults there. Another cluster's past could tell otherwise.
// Content that can't be examined leaves as it is.
func (v Converter) Declared(ctx context.Context, file *io.SectionReader) *io.SectionReader {
	header, err := headerOf(file)
	if err != nil || header.Stamp() != core.UnsettledStamp || header.Writers()&eitherDefaults != 0 {
		return file
	}
	r := &repair{target: readOnly(func(fn func(*io.SectionReader) error) error { return fn(file) }), converter: v, ctx: ctx, header: header}
	if r.readSchema() != nil || r.fragile.Habits&eitherDefaults == 0 {
		return file
	}
	chosen, err := r.chooseDialect()
	d, prints := header.Marking(), chosen.Habits&sqlitefile.PrintsDefaults
	if cmp.Or(err, ctx.Err()) != nil {
		return file
	}
	d.Habits |= cmp.Or(prints, sqlitefile.SpellsDefaults)
	header.Settle(d, core.UnsettledStamp)
	return io.NewSectionReader(reheaded{file, header}, 0, file.Size())
}
