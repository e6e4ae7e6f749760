package pages

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"paddock/internal/base/crypt"
	"paddock/internal/base/lease"
	"paddock/internal/worker/pages/pagefile"
)

// This file gives encrypted tenants their keys, and converts those that have plain files.

// Keys is where a cache gets tenants' keys.
type Keys interface {
	// Held returns a key that is in memory and may be used, or nil.
	Held(crypt.KeyID) *crypt.Key
	// Key returns one of the keys of a name. The holders are workers that may have it.
	Key(ctx context.Context, name string, id crypt.KeyID, holders []lease.Member) (*crypt.Key, error)
}

// Key returns that of a head's tenant, or nil if it isn't encrypted.
func (c *Cache) Key(ctx context.Context, name string, head lease.Head) (*crypt.Key, error) {
	m, err := ManifestOf(name, head)
	if err != nil {
		return nil, err
	}
	return c.key(ctx, name, head, m)
}

// KeyToOpen is [Cache.Key] for a caller that will open the head next. While it waits, it fetches what that reads first.
func (c *Cache) KeyToOpen(ctx context.Context, name string, head lease.Head) (*crypt.Key, error) {
	m, err := ManifestOf(name, head)
	if err != nil || !m.Encrypted() {
		return nil, err
	}
	if c.keys != nil && c.keys.Held(m.Key) == nil {
		if files, _, err := c.Files(name, head); err == nil {
			go func() { _, _ = files.Latest(WithWait(ctx, nil), m) }() // the opening meets any error again
		}
	}
	return c.key(ctx, name, head, m)
}

func (c *Cache) key(ctx context.Context, name string, head lease.Head, m pagefile.Manifest) (*crypt.Key, error) {
	switch {
	case !m.Encrypted():
		return nil, nil
	case c.keys == nil:
		return nil, fmt.Errorf("open %s: %w", name, crypt.ErrNoKey)
	}
	if key := c.keys.Held(m.Key); key != nil {
		return key, nil
	}
	defer pagefile.Waiting(ctx)()
	return c.keys.Key(ctx, name, m.Key, head.Members)
}

// UnlockedFiles is [Cache.Files] for a caller that reads pages or changes, or writes files.
func (c *Cache) UnlockedFiles(ctx context.Context, name string, head lease.Head) (*pagefile.Files, pagefile.Manifest, error) {
	files, m, err := c.Files(name, head)
	if err != nil {
		return nil, m, err
	}
	return files, m, c.unlock(ctx, files, name, head, m)
}

func (c *Cache) unlock(ctx context.Context, files *pagefile.Files, name string, head lease.Head, m pagefile.Manifest) error {
	key, err := c.key(ctx, name, head, m)
	if key != nil {
		files.Unlock(key)
	}
	return err
}

func (c *Cache) databases() []*DB {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return slices.Collect(maps.Values(c.open))
}

// KeysInUse returns those of the open databases.
func (c *Cache) KeysInUse() map[crypt.KeyID]bool {
	used := map[crypt.KeyID]bool{}
	for _, db := range c.databases() {
		if key := db.Key(); key != nil {
			used[key.ID()] = true
		}
	}
	return used
}

// FailWithdrawn fails the read-only databases whose keys have been withdrawn. A writer's stays, so that it can store its last commits.
func (c *Cache) FailWithdrawn() {
	for _, db := range c.databases() {
		if why := db.Key().Withdrawn(); why != nil {
			db.mu.Lock()
			if db.archive.lease == nil {
				_ = db.fail(why)
			}
			db.mu.Unlock()
		}
	}
}

// Key returns that with which the database and its log are written now, or nil.
func (db *DB) Key() *crypt.Key { return db.files.Key() }

// Key is that of the writer's database.
func (w *Writer) Key() *crypt.Key { return w.db.Key() }

// Key is that of the snapshot's database.
func (s *Snapshot) Key() *crypt.Key { return s.db.Key() }

// Name returns that of the snapshot's tenant.
func (s *Snapshot) Name() string { return s.db.files.Name() }

// NameKey has the next checkpoint's manifest name a key, unless it has one. It returns the one that is named.
func (db *DB) NameKey(ctx context.Context, id crypt.KeyID) (crypt.KeyID, error) {
	if err := db.archive.acquire(ctx); err != nil {
		return crypt.KeyID{}, err
	}
	defer db.archive.release()
	m := &db.archive.manifest
	if !m.Encrypted() && id != (crypt.KeyID{}) {
		m.Key, m.EncryptedFrom = id, pagefile.Converting
	}
	return m.Key, nil
}

// Encrypt has all that is written from now on encrypted. A settled head must name the key, or a successor couldn't read that.
// Each checkpoint then moves some of the content out of plain files, until its manifest is no longer [pagefile.Converting].
func (db *DB) Encrypt(ctx context.Context, key *crypt.Key) error {
	if err := db.archive.acquire(ctx); err != nil { // so no plain file follows an encrypted one
		return err
	}
	defer db.archive.release()
	if db.archive.manifest.Key != key.ID() {
		return fmt.Errorf("the manifest names the key %s, and not %s", db.archive.manifest.Key, key.ID())
	}
	db.files.Unlock(key)
	return nil
}

// converting is called with the archive's turn.
func (db *DB) converting() bool {
	return db.Key() != nil && db.archive.manifest.EncryptedFrom == pagefile.Converting
}
