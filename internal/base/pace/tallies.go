package pace

import (
	"math"
	"time"
)

const halfLife = 2 * time.Second

// tallies say how much each tenant has lately had. A tenant's hash picks two counters, and the lower one
// speaks, so that a light tenant is rarely taken for a heavy one with which it shares a counter.
type tallies struct {
	counters []uint16 // made when first needed; with none, no tenant has had anything
	halvedAt time.Duration
}

func (t *tallies) pair(hash uint64) [2]*uint16 {
	return [2]*uint16{&t.counters[hash%uint64(len(t.counters))], &t.counters[hash>>32%uint64(len(t.counters))]}
}

func (t *tallies) of(hash uint64) uint16 {
	if len(t.counters) == 0 {
		return 0
	}
	pair := t.pair(hash)
	return min(*pair[0], *pair[1])
}

func (t *tallies) add(hash uint64, weight int) {
	if len(t.counters) == 0 {
		return
	}
	for _, counter := range t.pair(hash) {
		*counter = uint16(min(max(int(*counter)+weight, 0), math.MaxUint16))
	}
}

// forget must come before any other use.
func (t *tallies) forget(size int, now time.Duration) {
	if t.counters == nil {
		t.counters, t.halvedAt = make([]uint16, size), now
	}
	if halvings := (now - t.halvedAt) / halfLife; halvings > 0 {
		for i := range t.counters {
			t.counters[i] >>= halvings
		}
		t.halvedAt = now
	}
}
