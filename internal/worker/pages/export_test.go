package pages

// Held returns how many pages are in memory, and how many in the spill file.
func (c *Cache) Held() (memory, spilled int64) { return c.frames.inUse.Load(), c.spill.inUse.Load() }

// Age does now what the cache does every few minutes.
func (c *Cache) Age() { c.age() }

// Unsaved returns how many pages count against the room.
func (c *Cache) Unsaved() int64 { return c.unsaved.Load() }

// MaxOpen returns how many pages one transaction may change.
func (c *Cache) MaxOpen() int64 { return c.maxOpen() }

// HoldBatches takes the memory for replays' batches, as others might, and returns the way to give it back.
func (c *Cache) HoldBatches() (undo func()) {
	var taken int64
	for c.batches.TryAcquire(1) {
		taken++
	}
	return func() { c.batches.Release(taken) }
}

// Exhaust takes every frame that is left, as many replays at once might, and returns the way to give them back.
func (c *Cache) Exhaust() (undo func()) {
	var taken []frame
	for f := c.frames.take(0, 0); f != 0; f = c.frames.take(0, 0) {
		taken = append(taken, f)
	}
	return func() {
		for _, f := range taken {
			c.frames.free(f)
		}
	}
}

// Versions returns how many entries the database's tables have.
func (db *DB) Versions() int {
	db.mu.Lock()
	defer db.mu.Unlock()
	n := db.current.count + db.writer.pending.count + db.writer.draft.count + len(db.pinned)
	for _, pin := range db.pins {
		n += pin.saved.count
	}
	return n
}
