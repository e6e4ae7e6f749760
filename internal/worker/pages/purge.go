package pages

import (
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/worker/pages/pagefile"
)

// tidyEvery is how often the disk cache and the spill file forget the tenants that have left. A worker doesn't hear
// when such a tenant is deleted, and its pages mustn't stay on the disk for good.
const tidyEvery = 10 * time.Minute

// Purge erases what is cached of a deleted tenant.
func (c *Cache) Purge(tenant lease.TenantID) {
	c.store.Purge(func(owner lease.TenantID) bool { return owner == tenant })
}

// used is called with c.mu held.
func (c *Cache) used(files *pagefile.Files) {
	own, template := files.Owners()
	c.recent[own], c.recent[template] = true, true
}

// tidy erases what is cached of tenants that haven't been in use since its last call.
func (c *Cache) tidy() {
	c.mu.Lock()
	if c.open == nil {
		c.mu.Unlock()
		return
	}
	keep := c.recent
	c.recent = map[lease.TenantID]bool{}
	for _, db := range c.open {
		c.used(db.files)
	}
	c.tidier.Reset(tidyEvery)
	c.mu.Unlock()
	c.store.Purge(func(owner lease.TenantID) bool { return !keep[owner] })
	c.spill.erase()
}
