package pace

import (
	"sync/atomic"
	"time"
)

// Sightings say which tenants have had an answer lately. Any other has most likely gone to sleep, whatever its route says.
// A tenant may lose its place to another, which costs it nothing while all is calm.
type Sightings struct {
	period time.Duration
	places [1 << 17]atomic.Uint32 // 16 more bits of the tenant's hash, and the number of the period
}

// NewSightings returns sightings that last for between two thirds of so long, and all of it.
func NewSightings(lasting time.Duration) *Sightings { return &Sightings{period: max(lasting/3, 1)} }

func (s *Sightings) find(hash uint64, at time.Time) (place *atomic.Uint32, mark uint32) {
	return &s.places[hash%uint64(len(s.places))], uint32(hash>>48)<<16 | uint32(uint16(at.UnixNano()/int64(s.period)))
}

// Add notes an answer for the tenant that has this hash.
func (s *Sightings) Add(hash uint64, at time.Time) {
	if place, mark := s.find(hash, at); place.Load() != mark {
		place.Store(mark)
	}
}

// Has says whether that tenant has had one lately.
func (s *Sightings) Has(hash uint64, at time.Time) bool {
	place, mark := s.find(hash, at)
	last := place.Load()
	return last>>16 == mark>>16 && uint16(mark-last) < 3
}
