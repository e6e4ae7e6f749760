package admit

import (
	"sync/atomic"
	"time"
)

// So many of a tenant's requests may be held apart from open tenants'. One that has had no answer lately
// gets fewer, since every flood begins with such tenants.
const freeHeld, freeUnseen = 16, 1

// heldCounts are the requests that wait for a failover or a wake, by their tenants' hashes.
type heldCounts [1 << 16]atomic.Int32

func (h *heldCounts) of(hash uint64) *atomic.Int32 { return &h[hash%uint64(len(h))] }

// Sightings say which tenants have had an answer lately. Any other has most likely gone to sleep, whatever its route says.
// A tenant may lose its place to another, which costs it nothing while the worker is calm.
type Sightings struct {
	period time.Duration
	places [1 << 17]atomic.Uint32 // 16 more bits of the tenant's hash, and the number of the period
}

// NewSightings returns sightings that last for between two thirds of so long, and all of it.
func NewSightings(lasting time.Duration) *Sightings { return &Sightings{period: max(lasting/3, 1)} }

func (s *Sightings) find(hash uint64, at time.Time) (place *atomic.Uint32, mark uint32) {
	return &s.places[hash%uint64(len(s.places))], uint32(hash>>48)<<16 | uint32(uint16(at.UnixNano()/int64(s.period)))
}

func (s *Sightings) add(hash uint64, at time.Time) {
	if place, mark := s.find(hash, at); place.Load() != mark {
		place.Store(mark)
	}
}

func (s *Sightings) has(hash uint64, at time.Time) bool {
	place, mark := s.find(hash, at)
	last := place.Load()
	return last>>16 == mark>>16 && uint16(mark-last) < 3
}
