package pages

// Held returns how many pages are in memory, and how many in the spill file.
func (c *Cache) Held() (memory, spilled int64) { return c.frames.inUse.Load(), c.spill.inUse.Load() }

// Age does now what the cache does every few minutes.
func (c *Cache) Age() { c.age() }
