package pages

import (
	"context"
	"math/bits"
	"time"

	"paddock/internal/base/pace"
)

// This file gives memory back before the cache is full: what nobody reads, and what the worker needs for something else.

// ageEvery is how long a stored page stays in memory unused: from once to twice this. The disk cache still has it.
const ageEvery = 2 * time.Minute

// choreLimits let a chore work for a sixteenth of the time at most.
var choreLimits = pace.Limits{Floor: 1.0 / 64, Usual: 1.0 / 16, Ceiling: 1.0 / 16}

// age frees the stored pages, and their indexes, that haven't been used since its last call.
func (c *Cache) age() {
	ctx := context.Background()
	turn, _ := pace.NewGate(pace.Config{Limits: choreLimits}).Enter(ctx) // it fails only when its context ends
	defer turn.Leave()
	c.store.Age()
	for word := range (c.frames.reach() + 63) / 64 {
		for unused := ^c.frames.recent[word].Swap(0); unused != 0; unused &= unused - 1 {
			if f := word*64 + uint64(bits.TrailingZeros64(unused)); f < uint64(len(c.frames.tags)) {
				c.evict(frame(f), new(false))
			}
		}
		c.frames.trim()
		_ = turn.Yield(ctx)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open != nil {
		c.ager.Reset(ageEvery)
	}
}

// Lend keeps so many bytes of the cache's memory free for others, in place of what it had lent before. It
// keeps an eighth for itself. When it returns, the system has the memory back, unless pages can't be spilled.
func (c *Cache) Lend(bytes int64) {
	a := c.frames
	frames := min(max(bytes/PageSize, 0), a.limit-a.limit/8-1)
	if frames <= a.lent.Swap(frames) {
		return
	}
	for fruitless := uint64(0); a.full() && fruitless <= 2*a.reach()/evictReach; {
		if !c.makeRoom() {
			fruitless++
		}
	}
	for a.trim() {
	}
}
