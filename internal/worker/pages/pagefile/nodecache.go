package pagefile

import (
	"maps"
	"sync"

	"paddock/internal/base/lease"
)

// A nodeCache keeps recently used index nodes in two generations. When the young one is full, the
// old one is dropped whole.
type nodeCache struct {
	limit int // bytes in a generation

	mu         sync.Mutex
	youngBytes int
	young, old map[Origin]node
}

func newNodeCache(bytes int64) *nodeCache {
	return &nodeCache{limit: max(int(bytes/2), nodeSize), young: map[Origin]node{}}
}

func (c *nodeCache) get(key Origin) node {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := c.young[key]
	if n == nil {
		n = c.old[key]
		if n != nil {
			c.add(key, n)
		}
	}
	return n
}

func (c *nodeCache) put(key Origin, n node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.add(key, n)
}

func (c *nodeCache) add(key Origin, n node) {
	if c.youngBytes >= c.limit {
		c.young, c.old, c.youngBytes = map[Origin]node{}, c.young, 0
	}
	c.youngBytes += cap(n) - cap(c.young[key])
	c.young[key] = n
}

func (c *nodeCache) remove(key Origin) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.youngBytes -= cap(c.young[key])
	delete(c.young, key)
	delete(c.old, key)
}

func (c *nodeCache) purge(doomed func(lease.TenantID) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	belongs := func(key Origin, _ node) bool { return doomed(key.file.owner) }
	maps.DeleteFunc(c.young, belongs)
	maps.DeleteFunc(c.old, belongs)
}
