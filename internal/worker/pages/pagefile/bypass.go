package pagefile

import (
	"sync"
	"sync/atomic"
	"time"

	"paddock/internal/base/timing"
)

const (
	// A read of the disk cache is slow if it takes slowRead, and slowFactor times as long as one from storage can.
	slowRead   = 10 * time.Millisecond
	slowFactor = 4
	// So many slow reads, one after another, are no accident of scheduling.
	slowReads = 4
	// A chunk that takes stalledChunk counts as half of them. One alone may be a pause of the whole machine.
	stalledChunk = 200 * time.Millisecond
	bypassFor    = 2 * time.Second
	// Once storage has failed a read that passed the cache by, none does for so long.
	suspendFor = timing.Promise
)

// A bypass takes reads past the disk cache while its disk is far slower than storage.
type bypass struct {
	slow atomic.Int32 // reads in a row
	on   atomic.Bool

	mu        sync.Mutex
	countFrom time.Time // no read that began earlier counts
}

// suspend keeps reads at the disk for a while, however slow that is.
func (d *bypass) suspend() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.countFrom = time.Now().Add(suspendFor)
	d.on.Store(false)
}

// note takes a read of the cache that has just ended, and its time for each chunk. Reads that overlap
// count once: a machine that stands still for a moment delays all that are under way.
func (d *bypass) note(began time.Time, took time.Duration, storage *latency) {
	if took < slowRead || took < slowFactor*storage.least() {
		d.slow.Store(0)
		return
	}
	d.count(began, 1)
}

// noteChunk takes the read of one chunk that has just ended. On a very slow disk a request can't wait for whole reads to be noted.
func (d *bypass) noteChunk(began time.Time) {
	if time.Since(began) >= stalledChunk {
		d.count(began, slowReads/2)
	}
}

func (d *bypass) count(began time.Time, reads int32) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if began.Before(d.countFrom) {
		return
	}
	d.countFrom = time.Now()
	if d.slow.Add(reads) < slowReads {
		return
	}
	d.slow.Store(0)
	if d.on.CompareAndSwap(false, true) {
		time.AfterFunc(bypassFor, func() { d.on.Store(false) })
	}
}
