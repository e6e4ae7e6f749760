package pace

import (
	"sync/atomic"
	"time"
)

// RecentTenants says which tenants have had an answer lately. Any other has most likely gone to sleep, whatever its route says.
// A tenant may lose its place to another, which costs it nothing while all is calm.
type RecentTenants struct {
	period time.Duration
	places [1 << 17]atomic.Uint32 // 16 more bits of the tenant's hash, and the number of the period
}

// NewRecentTenants returns a set whose entries last for between two thirds of so long, and all of it.
func NewRecentTenants(lasting time.Duration) *RecentTenants {
	return &RecentTenants{period: max(lasting/3, 1)}
}

func (s *RecentTenants) find(hash uint64, at time.Time) (place *atomic.Uint32, entry uint32) {
	return &s.places[hash%uint64(len(s.places))], uint32(hash>>48)<<16 | uint32(uint16(at.UnixNano()/int64(s.period)))
}

// Add notes an answer for the tenant that has this hash.
func (s *RecentTenants) Add(hash uint64, at time.Time) {
	if place, entry := s.find(hash, at); place.Load() != entry {
		place.Store(entry)
	}
}

// Has says whether that tenant has had one lately.
func (s *RecentTenants) Has(hash uint64, at time.Time) bool {
	place, entry := s.find(hash, at)
	last := place.Load()
	return last>>16 == entry>>16 && uint16(entry-last) < 3
}
