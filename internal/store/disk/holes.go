package disk

import (
	"sync"
	"time"
)

const (
	// holeRest is how many times as long as a hole took the disk is then left alone.
	holeRest = 4
	// With over manyHoles waiting there is no rest, so that the space comes back as fast as it goes.
	manyHoles = 10_000
)

// holes are the extents of deleted files that still take space. A hole may keep the whole disk busy
// for a millisecond, and a sweep deletes files by the thousand, so they are made in the background,
// with rests for others' fsyncs. Those that a store hasn't made when it stops fall to [Disk.Reclaim].
type holes struct {
	mu      sync.Mutex
	waiting []extent // the first is being made
}

// freeSoon is free for an extent that nobody is waiting for.
func (p *packs) freeSoon(e extent) {
	p.holes.mu.Lock()
	defer p.holes.mu.Unlock()
	if p.holes.waiting = append(p.holes.waiting, e); len(p.holes.waiting) == 1 {
		go p.makeHoles(e)
	}
}

func (p *packs) makeHoles(e extent) {
	for left := 1; left > 0; e, left = p.holes.next() {
		start := time.Now()
		if p.free(e); left <= manyHoles {
			time.Sleep(holeRest * time.Since(start))
		}
	}
}

// next takes off the hole that was made, and returns the one after it and how many wait.
func (h *holes) next() (e extent, left int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.waiting = h.waiting[1:]; len(h.waiting) > 0 {
		e = h.waiting[0]
	}
	return e, len(h.waiting)
}
