package sqlite

import (
	"container/list"
	"slices"
	"sync"
	"time"
)

const (
	maxIdleConns     = 4096 // each takes two of the process's memory mappings
	maxIdleConnBytes = 16 << 20
	// maxSpareBytes is the largest connection that is reloaded with another schema. Memory never
	// shrinks, so otherwise each would end up as large as the largest query, and few would fit.
	maxSpareBytes = 1 << 20
	connGoBytes   = 64 << 10 // what a connection takes of Go's heap, roughly
)

// A Pool keeps idle connections by the schema that they have parsed.
type Pool struct {
	tempDir  string
	maxBytes int64
	leashes  sync.Map // of all open connections, idle or not
	// nearby tells which connection this core last put back, and so may have in its cache. It is
	// only a hint: that one may be in use again, or closed.
	nearby sync.Pool

	mu       sync.Mutex
	bySchema map[fingerprint][]*Conn // latest last
	byAge    list.List               // oldest first
	stats    PoolStats
}

// PoolStats counts a pool's idle connections, and how requests got theirs.
type PoolStats struct {
	Idle, IdleBytes          int64
	Reused, Reloaded, Opened int64
	Panics                   int64 // that no limit explains
}

// NewPool returns a pool whose idle connections take at most maxBytes.
func NewPool(tempDir string, maxBytes int64) *Pool {
	return &Pool{tempDir: tempDir, maxBytes: maxBytes, bySchema: map[fingerprint][]*Conn{}}
}

// Resize changes the most that the idle connections may take.
func (p *Pool) Resize(maxBytes int64) {
	p.mu.Lock()
	p.maxBytes = maxBytes
	p.mu.Unlock()
	p.Trim(time.Time{})
}

// Stats returns the current counts.
func (p *Pool) Stats() PoolStats {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.stats
}

// Get returns the connection that is cheapest to attach to on, whose schema is given.
func (p *Pool) Get(on Binding, schema *Schema) (*Conn, error) {
	near, _ := p.nearby.Get().(*Conn)
	p.mu.Lock()
	c := p.choose(on.Version, schema, near)
	if c != nil {
		p.remove(c)
	}
	p.mu.Unlock()
	if c != nil {
		return c, nil
	}
	return p.open(on, schema)
}

// OpenAlone returns a new connection, attached to on, that has seen no other database. The caller
// closes it.
func (p *Pool) OpenAlone(on Binding) (*Conn, error) {
	schema, err := ReadSchema(on.Ctx, on.Pages, 0)
	if err != nil {
		return nil, err
	}
	c, err := p.open(on, &schema)
	if err != nil {
		return nil, err
	}
	if _, err := c.Attach(on, schema); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (p *Pool) choose(version Version, schema *Schema, near *Conn) *Conn {
	if same := p.bySchema[schema.sum]; len(same) > 0 {
		p.stats.Reused++
		for _, c := range same[max(0, len(same)-8):] {
			if c.version == version { // its page cache is good too
				return c
			}
		}
		if near != nil && near.idle != nil && near.schema.sum == schema.sum {
			return near
		}
		return same[len(same)-1]
	}
	if oldest := p.byAge.Front(); oldest != nil && p.stats.IdleBytes > p.maxBytes/8*7 {
		c := oldest.Value.(*Conn)
		if c.Memory() <= maxSpareBytes && c.layout == schema.layout && c.extended == schema.virtual && !c.whole && schema.catalog != nil && c.db.Collations() == c.collations {
			p.stats.Reloaded++
			return c
		}
	}
	p.stats.Opened++
	return nil
}

func (p *Pool) remove(c *Conn) {
	same := p.bySchema[c.schema.sum]
	i := len(same) - 1
	for same[i] != c {
		i--
	}
	if same = slices.Delete(same, i, i+1); len(same) == 0 {
		delete(p.bySchema, c.schema.sum)
	} else {
		p.bySchema[c.schema.sum] = same
	}
	p.byAge.Remove(c.idle)
	c.idle = nil
	p.stats.Idle--
	p.stats.IdleBytes -= c.idleBytes
}

// Put takes back a detached connection, and rolls back its transaction.
func (p *Pool) Put(c *Conn) {
	if !c.scrub() {
		c.Close()
		return
	}
	c.idleSince, c.idleBytes = time.Now(), c.Memory()+connGoBytes
	p.mu.Lock()
	c.idle = p.byAge.PushBack(c)
	p.bySchema[c.schema.sum] = append(p.bySchema[c.schema.sum], c)
	p.stats.Idle++
	p.stats.IdleBytes += c.idleBytes
	full := p.full()
	p.mu.Unlock()
	p.nearby.Put(c)
	if full {
		p.Trim(time.Time{})
	}
}

func (p *Pool) full() bool { return p.stats.Idle > maxIdleConns || p.stats.IdleBytes > p.maxBytes }

// Trim closes the connections that have been idle since before a time, and any that don't fit.
func (p *Pool) Trim(before time.Time) {
	for c := p.takeOldest(before); c != nil; c = p.takeOldest(before) {
		c.Close()
	}
}

func (p *Pool) takeOldest(before time.Time) *Conn {
	p.mu.Lock()
	defer p.mu.Unlock()
	oldest := p.byAge.Front()
	if oldest == nil {
		return nil
	}
	c := oldest.Value.(*Conn)
	if !p.full() && c.idleSince.After(before) {
		return nil
	}
	p.remove(c)
	return c
}
