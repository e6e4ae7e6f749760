package keys

import (
	"maps"
	"slices"
	"sync"

	"paddock/internal/worker/tenant/settings"
)

// This file follows the creations that may end in a plain tenant. No listing shows one until it has its head.

// creations counts, by group, those under way that began before this worker knew of an order to encrypt it.
type creations struct {
	mu      sync.Mutex
	byGroup map[string]int
}

// Creating implements [provision.Keys].
func (r *Ring) Creating(stored []byte) (done func()) {
	its, err := settings.Read(stored)
	c := &r.plain
	c.mu.Lock() // first, so that [Ring.CreatingPlain] either finds this, or has an order that this finds too
	defer c.mu.Unlock()
	if err != nil || r.WrappingOf(its.Group, "").KMS != "" { // it fails, or it gets a key
		return func() {}
	}
	if c.byGroup == nil {
		c.byGroup = map[string]int{}
	}
	c.byGroup[its.Group]++
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.byGroup[its.Group]--; c.byGroup[its.Group] == 0 {
			delete(c.byGroup, its.Group)
		}
	}
}

// CreatingPlain returns the groups of those creations. In any other that it knows to be encrypted, this worker makes no plain tenant again.
func (r *Ring) CreatingPlain() []string {
	r.plain.mu.Lock()
	defer r.plain.mu.Unlock()
	return slices.Sorted(maps.Keys(r.plain.byGroup))
}
