package pages

import (
	"context"
	"os"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/pace"
	"paddock/internal/worker/pages/pagefile"
)

// tidyEvery is how often the disk cache and the spill file forget the tenants that have left. A worker doesn't hear
// when such a tenant is deleted, and its pages mustn't stay on the disk for good.
const tidyEvery = 10 * time.Minute

// tidyWithin is for how long a tidying rests between its steps. Each hole that it makes delays the log's fsyncs.
const tidyWithin = 3 * time.Minute

// A disk cache that an earlier process left is kept if that had tidied it within keepFor. Its tenants
// then have until the next tidying is due, and at least returnFor, to come back. So however often a
// worker restarts, what belongs to a tenant that has left stays for under half an hour of its running.
const (
	keepFor   = 15 * time.Minute
	returnFor = 4 * time.Minute
)

// resumeTidying says whether to keep the disk cache, and when to tidy first.
func (c *Cache) resumeTidying() (first time.Duration, keep bool) {
	mark, err := os.Stat(c.tidied)
	if err != nil || time.Since(mark.ModTime()).Abs() > keepFor {
		return tidyEvery, false
	}
	return max(tidyEvery-time.Since(mark.ModTime()).Abs(), returnFor), true
}

// markTidied reports no error, since without the mark the next process only starts with an empty cache.
func (c *Cache) markTidied() {
	_ = os.WriteFile(c.tidied, nil, 0o600)
	_ = os.Chtimes(c.tidied, time.Time{}, time.Now())
}

// Purge erases what is cached of a deleted tenant.
func (c *Cache) Purge(tenant lease.TenantID) {
	c.unfollow(tenant)
	c.store.Purge(func(owner lease.TenantID) bool { return owner == tenant }, func() {})
}

// used is called with c.mu held.
func (c *Cache) used(files *pagefile.Files) {
	own, template := files.Owners()
	c.recent[own], c.recent[template] = true, true
}

// tidy erases what is cached of tenants that haven't been in use since its last call, and the plain files of those that are encrypted.
func (c *Cache) tidy() {
	c.mu.Lock()
	if c.open == nil {
		c.mu.Unlock()
		return
	}
	keep, converted := c.recent, c.converted
	c.recent, c.converted = map[lease.TenantID]bool{}, map[lease.TenantID]bool{}
	for _, db := range c.open {
		c.used(db.files)
		if own, _ := db.files.Owners(); db.Key() != nil {
			converted[own] = true
		}
	}
	c.tidier.Reset(tidyEvery)
	c.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), tidyWithin)
	defer cancel()
	turn, _ := pace.NewGate(pace.Config{Limits: choreLimits}).Enter(ctx) // once ctx has ended, the rest goes on without one
	defer turn.Leave()
	rest := func() { _ = turn.Yield(ctx) }
	c.store.Purge(func(owner lease.TenantID) bool { return !keep[owner] }, rest)
	if len(converted) > 0 {
		c.store.PurgePlain(func(owner lease.TenantID) bool { return converted[owner] }, rest)
	}
	c.spill.erase()
	c.mu.Lock()
	closed := c.open == nil // and so it may have erased only some
	c.mu.Unlock()
	if !closed {
		c.markTidied()
	}
}
