// Package hint has a bounded cache for values that can always be worked out again.
package hint

import (
	"hash/maphash"
	"math/rand/v2"
	"sync"
	"sync/atomic"
)

// ways is the number of places that a key can have. They fill one line of the CPU's cache.
const ways = 8

// A Cache is safe for concurrent use. Most keys are cold in the CPU's caches, so a hit reads only
// one line and its entry, and writes nothing. When a key's places are full it takes one at random.
type Cache[K comparable, V any] struct {
	seed    maphash.Seed
	sets    [][ways]atomic.Pointer[entry[K, V]]
	writing sync.Mutex
}

type entry[K comparable, V any] struct {
	key   K
	value V
}

// New returns a cache of at most about size entries. It begins to forget when it is half full.
func New[K comparable, V any](size int) *Cache[K, V] {
	return &Cache[K, V]{seed: maphash.MakeSeed(), sets: make([][ways]atomic.Pointer[entry[K, V]], max(1, size/ways))}
}

// Get returns the value last put, unless it was forgotten.
func (c *Cache[K, V]) Get(key K) (value V, ok bool) {
	set := c.set(key)
	for i := range set {
		if e := set[i].Load(); e != nil && e.key == key {
			return e.value, true
		}
	}
	return value, false
}

// Put remembers a value.
func (c *Cache[K, V]) Put(key K, value V) { c.replace(key, &entry[K, V]{key, value}) }

// Delete forgets a value.
func (c *Cache[K, V]) Delete(key K) { c.replace(key, nil) }

func (c *Cache[K, V]) replace(key K, with *entry[K, V]) {
	c.writing.Lock()
	defer c.writing.Unlock()
	set, place := c.set(key), rand.IntN(ways)
	for i := range set {
		switch e := set[i].Load(); {
		case e == nil:
			place = i
		case e.key == key:
			set[i].Store(with)
			return
		}
	}
	if with != nil {
		set[place].Store(with)
	}
}

func (c *Cache[K, V]) set(key K) *[ways]atomic.Pointer[entry[K, V]] {
	return &c.sets[maphash.Comparable(c.seed, key)%uint64(len(c.sets))]
}
