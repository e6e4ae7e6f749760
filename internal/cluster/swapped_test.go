package cluster

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/storage/storagetest"
)

// swapping is storage in which one call, and all after it, reach a copy.
type swapping struct {
	storage.Storage
	old     storage.Storage
	swapped *atomic.Bool
}

func (s swapping) Read(ctx context.Context, name string, opts ...storage.ReadOption) (storage.State, error) {
	if name == "new" {
		s.swapped.Store(true)
	}
	if s.swapped.Load() {
		return s.old.Read(ctx, name, opts...)
	}
	return s.Storage.Read(ctx, name, opts...)
}

func (s swapping) Claim(ctx context.Context, name string, n lease.Number) (lease.Head, error) {
	s.swapped.Store(true)
	return s.old.Claim(ctx, name, n)
}

func (s swapping) Publish(ctx context.Context, name string, head lease.Head, opts ...storage.PublishOption) error {
	if name[0] == '.' && !s.swapped.Load() {
		return s.Storage.Publish(ctx, name, head, opts...)
	}
	s.swapped.Store(true)
	return s.old.Publish(ctx, name, head, opts...)
}

func TestNoCallSucceedsOnACopyThatIsSwappedInDuringIt(t *testing.T) {
	for kind, call := range map[string]func(storage.Storage) error{
		"claim":   func(s storage.Storage) error { _, err := s.Claim(t.Context(), "near", 1); return err },
		"publish": func(s storage.Storage) error { return s.Publish(t.Context(), "near", storagetest.Head(1, 1)) },
		"missing": func(s storage.Storage) error { _, err := s.Read(t.Context(), "new"); return err },
	} {
		dir, own := t.TempDir(), founded(t)
		work(t, dir, own, "x")
		s := swapping{own, copyOf(t, own), new(atomic.Bool)}
		work(t, dir, own, "y")
		b, err := join(t, "a", dir).UseStorage(unchecked{s}, "")
		must(t, err)
		_, err = b.Storage().Read(t.Context(), "near")
		must(t, err)
		if err := call(b.Storage()); !errors.Is(err, storage.ErrWrongStorage) || b.Wrong() == nil {
			t.Errorf("%s gave %v, and the verdict is %v", kind, err, b.Wrong())
		}
	}
}

// changing is swapping storage that counts what is asked to change under a tenant's name.
type changing struct {
	swapping
	changes *atomic.Int64
}

func (s changing) Publish(ctx context.Context, name string, head lease.Head, opts ...storage.PublishOption) error {
	if name == "near" {
		s.changes.Add(1)
	}
	return s.swapping.Publish(ctx, name, head, opts...)
}

func (s changing) DeleteFiles(context.Context, string, lease.Number, []string) error {
	s.changes.Add(1)
	return nil
}

func TestACopyThatNobodyHasNoticedIsLeftAsItIs(t *testing.T) {
	for kind, call := range map[string]func(storage.Storage) error{
		"publish": func(s storage.Storage) error { return s.Publish(t.Context(), "near", storagetest.Head(1, 1)) },
		"delete":  func(s storage.Storage) error { return s.DeleteFiles(t.Context(), "near", 1, []string{"1-1"}) },
	} {
		dir, own := t.TempDir(), founded(t)
		work(t, dir, own, "x")
		s := changing{swapping{own, copyOf(t, own), new(atomic.Bool)}, new(atomic.Int64)}
		work(t, dir, own, "y")
		b, err := join(t, "a", dir).UseStorage(unchecked{s}, "")
		must(t, err)
		_, err = b.Storage().Read(t.Context(), "near")
		must(t, err)
		s.swapped.Store(true)
		if err := call(b.Storage()); !errors.Is(err, storage.ErrWrongStorage) || s.changes.Load() > 0 {
			t.Errorf("%s gave %v, and made %d changes", kind, err, s.changes.Load())
		}
	}
}
