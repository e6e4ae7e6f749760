package pace

import (
	"math"
	"sync/atomic"
	"time"
)

const halfLife = 2 * time.Second

// Tallies say how much each tenant has lately had, at the gates that share them. A tenant's hash picks three counters, and the lowest
// speaks, so that a light tenant is rarely taken for a heavy one with which it shares some. Of two changes at the same
// instant, one may be lost. With nil, no tenant has had anything.
type Tallies struct {
	counters []atomic.Int32
	halvedIn atomic.Int64 // the number of that halfLife
}

// NewTallies returns so many counters.
func NewTallies(size int) *Tallies { return &Tallies{counters: make([]atomic.Int32, size)} }

func (t *Tallies) picked(hash uint64) [3]*atomic.Int32 {
	n := uint64(len(t.counters))
	return [3]*atomic.Int32{&t.counters[hash%n], &t.counters[hash>>21%n], &t.counters[hash>>42%n]}
}

func (t *Tallies) of(hash uint64) uint16 {
	if t == nil {
		return 0
	}
	c := t.picked(hash)
	return uint16(min(c[0].Load(), c[1].Load(), c[2].Load()))
}

func (t *Tallies) add(hash uint64, weight int32) {
	if t == nil {
		return
	}
	for _, counter := range t.picked(hash) {
		counter.Store(min(max(counter.Load()+weight, 0), math.MaxUint16))
	}
}

// forget halves the counters as is due, and returns the number of this half-life.
func (t *Tallies) forget() int64 {
	if t == nil {
		return 0
	}
	now := time.Now().UnixNano() / int64(halfLife)
	if halvings := now - t.halvedIn.Swap(now); halvings > 0 {
		for i := range t.counters {
			if had := t.counters[i].Load(); had > 0 {
				t.counters[i].Store(had >> halvings)
			}
		}
	}
	return now
}
