package pages

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"paddock/internal/base/room"
)

// This file shares the room for unsaved pages: those that can't be dropped, since no image has them for all who may read them.

const (
	// freePages is how many unsaved pages a database may have whatever the others have.
	freePages = 64
	// refusalLasts is for how long the spill file counts as full after the disk has refused a page.
	refusalLasts = 5 * time.Second
)

// occupancy is what a cache's databases take of its room.
type occupancy struct {
	unsaved      atomic.Int64 // pages
	spillRefused atomic.Pointer[refusal]
}

// A refusal is the disk's, of a page for the spill file.
type refusal struct {
	at      time.Time
	spilled int64 // pages, at that time
	why     error
}

// refused returns the disk's last refusal, or nil if that is past.
func (o *occupancy) refused() *refusal {
	if r := o.spillRefused.Load(); r != nil && time.Since(r.at) < refusalLasts {
		return r
	}
	return nil
}

// spillable returns how many pages may be on the disk. Each takes a sixtieth of a page in memory, for its place in a table.
// Any worker may hold a transaction of the default limit.
func (c *Cache) spillable() int64 { return min(c.spill.limit, max(4<<30/PageSize, 32*c.frames.limit)) }

// room returns how many unsaved pages fit just now. A quarter of the memory stays for reading. What is lent
// takes away from it, but never so much that a transaction within maxOpen could be refused for good.
func (c *Cache) room() int64 {
	disk := c.spillable()
	if c.refused() != nil {
		disk = c.spill.inUse.Load()
	}
	return disk + max(c.frames.room()*3/4, c.frames.limit/2)
}

// maxOpen is how many pages one transaction may change. It leaves slack, so that such a one usually finds its room.
func (c *Cache) maxOpen() int64 { return c.maxOpenWith(c.spillable()) }

func (c *Cache) maxOpenWith(spillable int64) int64 {
	return max(spillable*2/3+c.frames.limit*3/8, freePages)
}

// lacksRoom returns the error for a database that has its share, and so many pages that no checkpoint could free. If they are too many
// for what a sound disk could spare, another try would end the same way. A disk that is full or failing loses its tenants, so there it may not.
func (c *Cache) lacksRoom(open int64) error {
	if r := c.refused(); r != nil && errors.Is(r.why, room.ErrTooLarge) && open > c.maxOpenWith(r.spilled) {
		return fmt.Errorf("%w, since its disk can spare only %d bytes; do the work in smaller parts, or free room on the workers' disks", ErrTooLarge, r.spilled*PageSize)
	} else if r != nil && errors.Is(r.why, room.ErrFull) {
		return fmt.Errorf("%w: %w", ErrFull, room.ErrFull)
	}
	return ErrFull
}

// Strained says whether unsaved pages are running out of room, so that checkpoints should come early.
func (c *Cache) Strained() bool { return c.unsaved.Load() > c.room()/4 || c.frames.strained() }

// admit says whether the database may have so many more unsaved pages. It may never hold more than it leaves free, so it gets
// at most half of the room. But pages that no checkpoint could free count for a third. It is called with db.mu held.
func (db *DB) admit(more int64) error {
	c, open := db.cache, db.open
	if db.archive.lease == nil {
		open = db.unsaved
	}
	switch {
	case db.unsaved+more <= freePages && !c.frames.strained():
		return nil
	case open+more > c.maxOpen():
		return fmt.Errorf("%w, which is %d bytes; do the work in smaller parts, or raise the workers' --cache-disk", ErrTooLarge, c.maxOpen()*PageSize)
	case db.unsaved-open+(open+more)/3 > c.room()-c.unsaved.Load()-more:
		return c.lacksRoom(open + more)
	}
	return nil
}

// count has a version count as unsaved, or not. It is called with db.mu held.
func (db *DB) count(v *version, unsaved bool) {
	if v.counted == unsaved {
		return
	}
	by := int64(-1)
	if unsaved {
		by = 1
	}
	v.counted, db.unsaved = unsaved, db.unsaved+by
	if v.txid == unapplied {
		db.open += by
	}
	db.cache.unsaved.Add(by)
}
