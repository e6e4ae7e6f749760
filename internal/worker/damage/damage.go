// Package damage remembers the heads that a worker has met and can't read, so that the status can name them.
package damage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/worker/keys"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/tenant/deleted"
	"paddock/internal/worker/tenant/settings"
)

const (
	// most keeps a worker's report small, and its reviews cheap.
	most        = 20
	reviewEvery = 10 * time.Second
)

var errUnreadable = errors.New("storage finds the head damaged, or refuses it")

// A Watch is storage that notes the damaged heads which pass through it, whoever reads them.
type Watch struct {
	storage.Storage

	mu    sync.Mutex
	found map[string]string // what is wrong, by the name in storage
}

// NewWatch stands in front of s.
func NewWatch(s storage.Storage) *Watch { return &Watch{Storage: s, found: map[string]string{}} }

// Read implements [storage.Storage].
func (w *Watch) Read(ctx context.Context, name string, opts ...storage.ReadOption) (storage.State, error) {
	state, err := w.Storage.Read(ctx, name, opts...)
	w.noteCall(name, state.Head, err)
	return state, err
}

// Claim implements [storage.Storage].
func (w *Watch) Claim(ctx context.Context, name string, n lease.Number) (lease.Head, error) {
	head, err := w.Storage.Claim(ctx, name, n)
	w.noteCall(name, head, err)
	return head, err
}

// List implements [storage.Storage].
func (w *Watch) List(ctx context.Context, q storage.Query) (storage.Page, error) {
	page, err := w.Storage.List(ctx, q)
	if errors.Is(err, storage.ErrDamaged) && !q.KeepUnreadable {
		q.KeepUnreadable = true
		_, _ = w.List(ctx, q) // only to learn which head it was
	}
	for _, e := range page.Entries {
		w.note(e.Name, inEntry(e))
	}
	return page, err
}

func (w *Watch) noteCall(name string, head lease.Head, err error) {
	if err == nil {
		w.note(name, inHead(name, head))
	} else if errors.Is(err, storage.ErrDamaged) {
		w.note(name, err)
	}
}

func (w *Watch) note(name string, damage error) {
	if damage == nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.found) < most {
		w.found[name] = fmt.Sprintf("%.200v", damage)
	}
}

// Run forgets the heads that have been mended or removed, until ctx ends.
func (w *Watch) Run(ctx context.Context) {
	for ctxtime.Sleep(ctx, reviewEvery) {
		w.review(ctx)
	}
}

// review lists the heads, since only that tells damage from an outage.
func (w *Watch) review(ctx context.Context) {
	w.mu.Lock()
	names := slices.Sorted(maps.Keys(w.found))
	w.mu.Unlock()
	for _, name := range names {
		listing, cancel := context.WithTimeout(ctx, reviewEvery)
		page, err := w.Storage.List(listing, storage.Query{Names: []string{name}, Limit: 1, KeepUnreadable: true})
		if cancel(); err == nil && (len(page.Entries) == 0 || inEntry(page.Entries[0]) == nil) {
			w.mu.Lock()
			delete(w.found, name)
			w.mu.Unlock()
		}
	}
}

// Found says what is wrong with each head, by its name in storage.
func (w *Watch) Found() map[string]string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return maps.Clone(w.found)
}

func inEntry(e storage.Entry) error {
	if e.Unreadable {
		return errUnreadable
	}
	return inHead(e.Name, e.Head)
}

// inHead finds the damage that storage can't, in a head with no checksum.
func inHead(name string, head lease.Head) error {
	switch {
	case head.Lease == 0:
		return nil
	case storage.IsKey(name):
		_, err := keys.Parse(name, head)
		return err
	case !head.Exists():
		return nil
	case deleted.IsKey(name):
		kept, err := deleted.Read(name, head)
		return cmp.Or(err, inTenant(kept.Head))
	case lease.ValidName(name):
		return inTenant(head)
	}
	return nil
}

func inTenant(head lease.Head) error {
	_, settingsErr := settings.Read(head.Settings)
	_, manifestErr := pagefile.ParseManifest(head.Manifest)
	return cmp.Or(settingsErr, manifestErr)
}
