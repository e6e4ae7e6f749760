package pagefile

import (
	"sync"

	"paddock/internal/base/lease"
)

// A nodeCache keeps recently used index nodes in two generations. When the young one is full or has aged, the
// old one is dropped whole. Nothing else frees the nodes of a sleeping tenant, or those that a standby's copy has moved on from.
type nodeCache struct {
	limit int // bytes in a generation

	mu         sync.Mutex
	young, old generation // no node is in both
}

type generation struct {
	nodes map[Origin]node
	bytes int
}

func (g *generation) remove(key Origin) node {
	n := g.nodes[key]
	delete(g.nodes, key)
	g.bytes -= cap(n)
	return n
}

func newNodeCache(bytes int64) *nodeCache {
	return &nodeCache{limit: max(int(bytes/2), nodeSize), young: generation{nodes: map[Origin]node{}}}
}

func (c *nodeCache) get(key Origin) node {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := c.young.nodes[key]
	if n == nil {
		if n = c.old.remove(key); n != nil {
			c.add(key, n)
		}
	}
	return n
}

func (c *nodeCache) put(key Origin, n node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.drop(key)
	c.add(key, n)
}

func (c *nodeCache) remove(key Origin) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.drop(key)
}

func (c *nodeCache) age() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.rotate()
}

func (c *nodeCache) purge(doomed func(lease.TenantID) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, g := range []*generation{&c.young, &c.old} {
		for key := range g.nodes {
			if doomed(key.file.owner) {
				g.remove(key)
			}
		}
	}
}

func (c *nodeCache) bytes() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.young.bytes + c.old.bytes
}

// The rest are called with c.mu held.

func (c *nodeCache) add(key Origin, n node) {
	if c.young.bytes >= c.limit {
		c.rotate()
	}
	c.young.nodes[key] = n
	c.young.bytes += cap(n)
}

func (c *nodeCache) drop(key Origin) {
	c.young.remove(key)
	c.old.remove(key)
}

func (c *nodeCache) rotate() { c.young, c.old = generation{nodes: map[Origin]node{}}, c.young }
