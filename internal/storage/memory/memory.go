// Package memory is a storage.Storage held in memory, for tests.
package memory

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
	"paddock/internal/storage"
)

// Storage meets the whole contract, and never fails by itself.
type Storage struct {
	mu     sync.Mutex
	states map[string]storage.State
	files  map[string]map[string][]byte // by name, then by file

	id, taken uint64
	changed   map[string]uint64 // how many heads had been taken with each name's last
}

var _ storage.Storage = (*Storage)(nil)

// New returns an empty storage.
func New() *Storage {
	return &Storage{states: map[string]storage.State{}, files: map[string]map[string][]byte{}, id: rand.Uint64() | 1, changed: map[string]uint64{}}
}

// Read implements [storage.Storage].
func (s *Storage) Read(ctx context.Context, name string, _ ...storage.ReadOption) (storage.State, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.states[name], ctx.Err()
}

// Claim implements [storage.Storage].
func (s *Storage) Claim(ctx context.Context, name string, n lease.Number) (lease.Head, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	next, ok := s.states[name].Claim(n)
	if err := verdict(ctx, ok); err != nil {
		return lease.Head{}, err
	}
	s.states[name] = next
	return next.Head, nil
}

// Publish implements [storage.Storage].
func (s *Storage) Publish(ctx context.Context, name string, head lease.Head, _ ...storage.PublishOption) error {
	return s.change(ctx, name, func(old storage.State) (storage.State, bool) { return old.Publish(head) })
}

// Reopen implements [storage.Storage].
func (s *Storage) Reopen(ctx context.Context, name string, cold lease.Version, head lease.Head) error {
	return s.change(ctx, name, func(old storage.State) (storage.State, bool) { return old.Reopen(cold, head) })
}

func (s *Storage) change(ctx context.Context, name string, rule func(storage.State) (storage.State, bool)) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	next, ok := rule(s.states[name])
	if err := verdict(ctx, ok); err != nil {
		return err
	}
	if next.Head.Version != s.states[name].Head.Version {
		s.taken++
		s.changed[name] = s.taken
	}
	s.states[name] = next
	return nil
}

// List implements [storage.Storage].
func (s *Storage) List(ctx context.Context, q storage.Query) (storage.Page, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var entries []storage.Entry
	if q.Names != nil {
		for _, name := range q.Names {
			if head := s.states[name].Head; head.Lease != 0 {
				entries = append(entries, storage.Entry{Name: name, Head: head})
			}
		}
		return storage.Page{Entries: entries}, ctx.Err()
	}
	for _, name := range slices.Sorted(maps.Keys(s.states)) {
		if head := s.states[name].Head; name > q.Start() && strings.HasPrefix(name, q.Prefix) && head.Lease != 0 {
			entries = append(entries, storage.Entry{Name: name, Head: head})
		}
	}
	return storage.FirstPage(entries, q.Limit), ctx.Err()
}

// Leases implements [storage.Storage].
func (s *Storage) Leases(ctx context.Context, _ func(string) bool) ([]storage.Entry, error) {
	return storage.ScanLeases(ctx, s)
}

// Changes implements [storage.Storage]. A cursor is the storage's id, and how many heads it has taken.
func (s *Storage) Changes(ctx context.Context, since storage.Cursor) (changes storage.Changes, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := wire.NewReader(since)
	id, then := r.Fixed(), r.Uint()
	changes.Next, changes.Complete = wire.Uint(wire.Fixed(nil, s.id), s.taken), id == s.id
	for name, at := range s.changed {
		if changes.Complete && storage.Tracked(name) && (at > then || !s.states[name].Head.Cold()) {
			changes.Names = append(changes.Names, name)
		}
	}
	slices.Sort(changes.Names)
	return changes, ctx.Err()
}

// Due implements [storage.Storage].
func (s *Storage) Due(ctx context.Context, now int64, limit int) (due []storage.Reminder, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for name, state := range s.states {
		if at := state.Head.SweepAt; 0 < at && at <= now {
			due = append(due, storage.Reminder{Name: name, At: at})
		}
	}
	slices.SortFunc(due, func(a, b storage.Reminder) int { return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Name, b.Name)) })
	return due[:min(len(due), limit)], ctx.Err()
}

// Dismiss implements [storage.Storage].
func (s *Storage) Dismiss(context.Context, storage.Reminder) error { return nil }

// PutFile implements [storage.Storage].
func (s *Storage) PutFile(ctx context.Context, name string, n lease.Number, file string, data []byte) error {
	if err := storage.CheckFile(file, len(data)); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := verdict(ctx, s.states[name].Admits(n)); err != nil {
		return err
	}
	if s.files[name] == nil {
		s.files[name] = map[string][]byte{}
	}
	s.files[name][file] = bytes.Clone(data)
	return nil
}

// ReadFile implements [storage.Storage].
func (s *Storage) ReadFile(ctx context.Context, name, file string, offset int64, dst []byte, _ ...storage.Part) error {
	s.mu.Lock()
	data, ok := s.files[name][file]
	s.mu.Unlock()
	if !ok {
		return fmt.Errorf("%w: %s of %s", storage.ErrNoFile, file, name)
	}
	if offset < 0 || offset > int64(len(data)-len(dst)) {
		return fmt.Errorf("file %s of %s has %d bytes, so none at %d+%d", file, name, len(data), offset, len(dst))
	}
	copy(dst, data[offset:])
	return ctx.Err()
}

// DeleteFiles implements [storage.Storage].
func (s *Storage) DeleteFiles(ctx context.Context, name string, n lease.Number, files []string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := verdict(ctx, s.states[name].Admits(n)); err != nil {
		return err
	}
	for _, file := range files {
		delete(s.files[name], file)
	}
	return nil
}

// ListFiles implements [storage.Storage].
func (s *Storage) ListFiles(ctx context.Context, name string, _ ...storage.FilesOption) (files []storage.File, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, file := range slices.Sorted(maps.Keys(s.files[name])) {
		files = append(files, storage.File{Name: file, Size: int64(len(s.files[name][file]))})
	}
	return files, ctx.Err()
}

// verdict is the error of a write that the fence did or didn't allow.
func verdict(ctx context.Context, allowed bool) error {
	if !allowed {
		return storage.ErrStale
	}
	return ctx.Err()
}
