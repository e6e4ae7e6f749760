package pagefile

import (
	"sync/atomic"
	"time"
)

const (
	// A read of the disk cache is slow if it takes slowRead, and slowFactor times as long as one from storage can.
	slowRead   = 10 * time.Millisecond
	slowFactor = 4
	// So many slow reads in a row are no accident of scheduling.
	slowReads = 4
	detourFor = 2 * time.Second
)

// A detour takes reads past the disk cache while its disk is far slower than storage.
type detour struct {
	slow atomic.Int32 // reads in a row
	on   atomic.Bool
}

// note takes how long a read of the cache took.
func (d *detour) note(took time.Duration, storage *latency) {
	if took < slowRead || took < slowFactor*storage.least() {
		d.slow.Store(0)
		return
	}
	if d.slow.Add(1) < slowReads {
		return
	}
	d.slow.Store(0)
	if d.on.CompareAndSwap(false, true) {
		time.AfterFunc(detourFor, func() { d.on.Store(false) })
	}
}
