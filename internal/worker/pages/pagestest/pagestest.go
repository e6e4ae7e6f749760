// Package pagestest opens databases for other packages' tests.
package pagestest

import (
	"context"
	"testing"

	"paddock/internal/base/crypt"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/pages"
)

// NewCache returns a cache over s that is closed when the test ends.
func NewCache(t testing.TB, s storage.Storage) *pages.Cache {
	t.Helper()
	cache, err := pages.NewCache(pages.Config{Storage: s, Dir: t.TempDir(), MemoryBytes: 256 << 20, DiskBytes: 4 << 30})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := cache.Close(); err != nil {
			t.Error(err)
		}
	})
	return cache
}

// New returns an empty database on storage of its own. Its checkpoints keep no log.
func New(t testing.TB) *pages.DB {
	t.Helper()
	db, err := NewCache(t, memory.New()).Open(t.Context(), pages.Source{
		Name:  "test",
		Head:  lease.Head{Tenant: lease.NewTenantID()},
		Log:   func(_, _ lease.TXID, _ func(lease.TXID, []byte) error) error { return nil },
		Lease: func() lease.Number { return 1 },
	})
	if err != nil {
		t.Fatal(err)
	}
	return db
}

// Keys are all at hand.
type Keys map[crypt.KeyID]*crypt.Key

// Held implements [pages.Keys].
func (k Keys) Held(id crypt.KeyID) *crypt.Key { return k[id] }

// Key implements [pages.Keys].
func (k Keys) Key(context.Context, string, crypt.KeyID, []lease.Member) (*crypt.Key, error) {
	return nil, crypt.ErrNoKey
}
