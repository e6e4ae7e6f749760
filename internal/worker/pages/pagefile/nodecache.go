package pagefile

import (
	"maps"
	"sync"

	"paddock/internal/base/lease"
)

type nodeKey struct {
	tenant lease.TenantID
	hash   uint64
}

// A nodeCache keeps recently used index nodes in two generations. When the young one is full, the
// old one is dropped whole.
type nodeCache struct {
	limit int // nodes per generation

	mu         sync.Mutex
	young, old map[nodeKey]*Page
}

func newNodeCache(bytes int64) *nodeCache {
	return &nodeCache{limit: max(int(bytes/PageSize/2), 1), young: map[nodeKey]*Page{}}
}

func (c *nodeCache) get(key nodeKey) *Page {
	c.mu.Lock()
	defer c.mu.Unlock()
	node := c.young[key]
	if node == nil {
		if node = c.old[key]; node != nil {
			c.add(key, node)
		}
	}
	return node
}

func (c *nodeCache) put(key nodeKey, node *Page) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.add(key, node)
}

func (c *nodeCache) add(key nodeKey, node *Page) {
	if len(c.young) >= c.limit {
		c.young, c.old = map[nodeKey]*Page{}, c.young
	}
	c.young[key] = node
}

func (c *nodeCache) remove(key nodeKey) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.young, key)
	delete(c.old, key)
}

func (c *nodeCache) purge(doomed func(lease.TenantID) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	belongs := func(key nodeKey, _ *Page) bool { return doomed(key.tenant) }
	maps.DeleteFunc(c.young, belongs)
	maps.DeleteFunc(c.old, belongs)
}
