package oldcopy

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/storage/oldcopy/watermark"
)

// grouped is storage whose parts can go back separately.
type grouped interface {
	// GroupOf goes by the map that ReadMap, or any other call, last found.
	GroupOf(name string) int
	ReadMap(context.Context) error
	// MapVersion changes whenever that map does.
	MapVersion() uint64
}

// oneGroup describes S3.
type oneGroup struct{}

func (oneGroup) GroupOf(string) int            { return 0 }
func (oneGroup) MapVersion() uint64            { return 0 }
func (oneGroup) ReadMap(context.Context) error { return nil }

// holdable is storage that looks for the newest mark as part of a call, which saves the reads of [Guard.prove].
type holdable interface {
	Holding(*watermark.Set) storage.Storage
}

// Storage returns storage whose calls fail with [storage.ErrWrongStorage] while it isn't the worker's own.
func (g *Guard) Storage() storage.Storage {
	s, inner := &guarded{guard: g}, g.cfg.Storage
	if h, ok := inner.(holdable); ok {
		s.held, inner = true, h.Holding(g.marks)
	}
	s.Storage = storage.Intercept(inner, s.around)
	return s
}

type guarded struct {
	storage.Storage
	guard *Guard
	held  bool // the storage is [holdable]
}

// Read, where that takes another call, proves only that a head is missing. One that is there is a mere hint (S3).
func (s *guarded) Read(ctx context.Context, name string, opts ...storage.ReadOption) (storage.State, error) {
	state, err := s.Storage.Read(ctx, name, opts...)
	if err == nil && !s.held && !state.Head.Exists() {
		err = s.guard.recheck(ctx, s.guard.prove(ctx, name))
	}
	return state, err
}

// Publish leaves no mark for a head that isn't new, since that would displace one which proves more.
func (s *guarded) Publish(ctx context.Context, name string, head lease.Head, opts ...storage.PublishOption) error {
	publish := func() error { return s.Storage.Publish(ctx, name, head, opts...) }
	if slices.Contains(opts, storage.Settling) {
		return publish()
	}
	return s.guard.leave(ctx, watermark.Mark{Name: name, Version: head.Version}, publish)
}

func (s *guarded) Reopen(ctx context.Context, name string, cold lease.Version, head lease.Head) error {
	return s.guard.leave(ctx, watermark.Mark{Name: name, Version: head.Version}, func() error { return s.Storage.Reopen(ctx, name, cold, head) })
}

func (s *guarded) around(ctx context.Context, call storage.Call, run func(context.Context) error) error {
	g := s.guard
	if !g.confirmed.Load() {
		if err := g.confirm(ctx); err != nil {
			return err
		}
	}
	err := g.seek(ctx, g.marks.Before(g.groupOf(call.Name)))
	if err == nil && s.held {
		err = g.runHeld(ctx, run)
	} else if err == nil {
		err = g.runProved(ctx, call, run)
	}
	if writes(call) { // even one that fails may have
		g.noteWrite(call.Name)
	}
	return g.recheck(ctx, err)
}

func writes(call storage.Call) bool { return call.Kind == "publish" || call.Kind == "reopen" }

// groupOf takes a listing to be of the first group, since it may need no other.
func (g *Guard) groupOf(name string) int { return g.groups.GroupOf(cmp.Or(name, storage.IdentityName)) }

func (g *Guard) runHeld(ctx context.Context, run func(context.Context) error) error {
	err := run(ctx)
	if missing, old := errors.AsType[watermark.Missing](err); old {
		g.marks.Doubt(missing.Mark)
		return lacks(missing.Mark)
	}
	return err
}

// runProved makes a call, and then holds storage to its newest mark if anything may come to depend on that call.
func (g *Guard) runProved(ctx context.Context, call storage.Call, run func(context.Context) error) (err error) {
	// On an old copy it would replace a sound head with one whose files are missing, or delete the files of a sound one.
	// It might overwrite the evidence too.
	if writes(call) || call.Kind == "delete_files" {
		err = g.prove(ctx, call.Name)
	}
	if err == nil {
		err = run(ctx)
	}
	if err == nil && (writes(call) || call.Kind == "claim" || call.Kind == "list") {
		err = g.prove(ctx, call.Name)
	}
	return err
}

// recheck returns a call's error, after a check if it says that storage is wrong.
func (g *Guard) recheck(ctx context.Context, err error) error {
	if errors.Is(err, storage.ErrWrongStorage) {
		// The check may pass: then only a later group of stores is wrong, and only its tenants wait.
		g.confirmed.Store(false)
		return cmp.Or(g.confirm(ctx), err)
	}
	return err
}
