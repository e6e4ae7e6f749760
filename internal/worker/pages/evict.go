package pages

import "time"

const (
	// evictBatch is how many frames one round of eviction tries to free.
	evictBatch = 16
	// evictReach is how many frames it looks at before it gives up.
	evictReach = 4096
)

// makeRoom evicts pages if memory is full. Whoever takes a frame calls it, with no DB locked, so
// the cost falls on the tenants that use memory.
//
// It is a clock: a frame that was read since the hand last passed gets another round.
func (c *Cache) makeRoom() (evicted bool) {
	if !c.frames.full() {
		return false
	}
	if !c.frames.crowded.Load() {
		c.frames.crowded.Store(true)
	}
	if c.spill.inUse.Load() == 0 {
		return c.sweep()
	}
	// Each spilled page is handed to another goroutine, which is slow from one that is tied to its thread.
	result := make(chan bool, 1)
	go func() { result <- c.sweep() }()
	return <-result
}

// sweep is one round of eviction.
func (c *Cache) sweep() (evicted bool) {
	reach, spill, freed := c.frames.reach(), true, 0
	for seen := 0; freed < evictBatch && seen < evictReach; seen++ {
		f := frame(c.hand.Add(1) % reach)
		tag := &c.frames.tags[f]
		if tag.owner.Load() == 0 || tag.used.Swap(false) {
			continue
		}
		if c.evict(f, &spill) {
			freed++
		}
	}
	return freed > 0
}

// evict is [DB.evict] for the frame's owner, if it has one that isn't busy.
func (c *Cache) evict(f frame, spill *bool) bool {
	owner := c.frames.tags[f].owner.Load()
	if owner == 0 {
		return false
	}
	db := c.lookup(uint32(owner >> 32))
	if db == nil || !db.mu.TryLock() {
		return false
	}
	defer db.mu.Unlock()
	return db.evict(uint32(owner), f, spill)
}

// evict frees a frame, if it still holds a version of the page. An unsaved version goes to the
// disk, while *spill is set; the disk's first refusal clears it.
func (db *DB) evict(number uint32, f frame, spill *bool) bool {
	t := db.holder(number, f)
	if t == nil {
		return false
	}
	v := t.at(number)
	if db.stored(v) {
		db.drop(t, number, v)
		return true
	}
	if v.spill == 0 && *spill {
		var err error
		v.spill, err = db.cache.spill.write(db.cache.frames.page(f))
		*spill = err == nil
		if *spill {
			db.cache.spills.Inc()
		} else {
			db.cache.spillRefused.Store(&refusal{time.Now(), db.cache.spill.inUse.Load(), err})
		}
	}
	if v.spill == 0 {
		return false
	}
	db.cache.frames.free(f)
	v.frame = 0
	t.put(number, v)
	return true
}

func (db *DB) holder(number uint32, f frame) *table {
	for _, t := range [...]*table{&db.current, &db.writer.pending, &db.writer.draft} {
		if t.at(number).frame == f {
			return t
		}
	}
	for _, pin := range db.pins {
		if pin.saved.at(number).frame == f {
			return &pin.saved
		}
	}
	return nil
}

// trim gives back memory and disk that have long been free. pages is about how many were just freed.
func (c *Cache) trim(pages int) {
	for range pages/trimBatch + 1 {
		c.frames.trim()
		c.spill.trim()
	}
}
