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
	// maxReloadedBytes is the largest connection that is reloaded with another schema. Memory never
	// shrinks, so otherwise each would end up as large as the largest query, and few would fit.
	maxReloadedBytes = 1 << 20
	connGoBytes      = 64 << 10 // what a connection takes of Go's heap, roughly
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
	gets     int64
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
func (p *Pool) Get(on Binding, schema *Schema) (_ *Conn, err error) {
	near, _ := p.nearby.Get().(*Conn)
	p.mu.Lock()
	frequent := p.noteGet(schema)
	c := p.withSchema(on.Version, schema, near)
	hit := c != nil
	if !hit {
		c = p.reloadable(schema, frequent, near)
	}
	switch {
	case hit:
		p.stats.Reused++
	case c != nil:
		p.stats.Reloaded++
	default:
		p.stats.Opened++
	}
	if c != nil {
		p.remove(c)
	}
	p.mu.Unlock()
	if c == nil {
		c, err = p.open(on, schema)
	}
	if err == nil {
		c.borrowed = !hit && !frequent
		c.inherit()
	}
	return c, err
}

// OpenAlone returns a new connection, attached to on, that has seen no other database. The caller
// closes it.
func (p *Pool) OpenAlone(on Binding) (*Conn, error) {
	schema, err := ReadSchema(on.Ctx, on.Pages)
	if err != nil {
		return nil, err
	}
	c, err := p.open(on, schema)
	if err != nil {
		return nil, err
	}
	if err := c.Attach(on, schema); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// noteGet says whether a database asks so often that a connection of its own would still be there.
func (p *Pool) noteGet(schema *Schema) (frequent bool) {
	p.gets++
	frequent = *schema.lastGet != 0 && p.gets-*schema.lastGet < p.maxBytes/maxReloadedBytes
	*schema.lastGet = p.gets
	return frequent
}

// latest is how many of the connections that were last put back are worth looking through.
const latest = 8

// withSchema returns a connection that last served this schema, or nil.
func (p *Pool) withSchema(version Version, schema *Schema, near *Conn) *Conn {
	same := p.bySchema[schema.sum]
	if len(same) == 0 {
		return nil
	}
	for _, c := range same[max(0, len(same)-latest):] {
		if c.version == version { // its page cache is good too
			return c
		}
	}
	if near != nil && near.idle != nil && near.schema.sum == schema.sum {
		return near
	}
	return same[len(same)-1]
}

// reloadable returns a connection that may be given another schema, or nil if a new one is better.
//
// A schema that is seldom used would be evicted before its next request. All of those borrow the same few
// connections, which stay in the CPU's cache, and leave the rest to the frequent ones.
func (p *Pool) reloadable(schema *Schema, frequent bool, near *Conn) *Conn {
	if !frequent {
		if near != nil && near.idle != nil && near.borrowed && near.canTake(schema) {
			return near
		}
		for e, i := p.byAge.Back(), 0; e != nil && i < 4*latest; e, i = e.Prev(), i+1 {
			if c := e.Value.(*Conn); c.borrowed && c.canTake(schema) {
				return c
			}
		}
	}
	oldest := p.byAge.Front()
	if oldest == nil || p.stats.IdleBytes <= p.maxBytes/8*7 {
		return nil
	}
	c := oldest.Value.(*Conn)
	if c.Memory() > maxReloadedBytes || !c.canTake(schema) {
		return nil
	}
	return c
}

func (p *Pool) remove(c *Conn) {
	same := p.bySchema[c.schema.sum]
	i := len(same) - 1
	for same[i] != c {
		i--
	}
	same = slices.Delete(same, i, i+1)
	if len(same) == 0 {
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
