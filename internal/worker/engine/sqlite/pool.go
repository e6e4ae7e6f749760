package sqlite

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"paddock/internal/base/threads"
)

const (
	maxIdleConns     = 4096 // each takes two of the process's memory mappings
	maxIdleConnBytes = 16 << 20
	// What a connection's statements may take depends on the pool's size, since an open transaction holds them all.
	minStatementBytes, maxStatementBytes = 512 << 10, 4 << 20
	connGoBytes                          = 64 << 10 // what a connection takes of Go's heap, roughly
	// A request claims nothing for what its connection comes with. Beyond so much, that counts against the pool until it is back.
	freeLoan = 1 << 20
)

// A Pool keeps idle connections by the schemas that they can serve.
type Pool struct {
	tempDir      string
	maxBytes     int64
	killSwitches sync.Map // of all open connections, idle or not
	prepares     atomic.Int64

	mu         sync.Mutex
	byClass    map[class]*idleList
	particular int                   // of those, that can serve only one schema
	lent       int64                 // see freeLoan
	schemas    map[uint64]editionUse // of the idle connections, by their editions
	stats      PoolStats
}

// An idleList has the idle connections of one class.
type idleList struct {
	class
	spares []spare // latest last
}

func (c class) particular() bool { return c.only != fingerprint{} }

// A spare is an idle connection, with all that choosing it depends on. The connection's own memory may be in another core's cache.
type spare struct {
	conn    *Conn
	core    *int // that put it back
	version Version
	since   time.Time
}

var cores = sync.Pool{New: func() any { return new(int) }}

// thisCore returns what usually stays the same for one of Go's threads, and differs between them.
func thisCore() *int {
	core := cores.Get().(*int)
	cores.Put(core)
	return core
}

// PoolStats counts a pool's idle connections, and how requests got theirs.
type PoolStats struct {
	Idle, IdleBytes int64
	Reused, Opened  int64
	Panics          int64 // that no limit explains
}

// NewPool returns a pool whose idle connections take at most maxBytes.
func NewPool(tempDir string, maxBytes int64) *Pool {
	return &Pool{tempDir: tempDir, maxBytes: maxBytes, byClass: map[class]*idleList{}, schemas: map[uint64]editionUse{}}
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

// Prepares counts the tenants' statements that have been compiled.
func (p *Pool) Prepares() int64 { return p.prepares.Load() }

// Get returns the connection that is cheapest to attach to on, whose schema is given.
func (p *Pool) Get(on Binding, schema *Schema) (_ *Conn, err error) {
	near := thisCore()
	p.mu.Lock()
	room := min(max(p.maxBytes/128, minStatementBytes), maxStatementBytes)
	c, group := p.find(schema, &on, near, room)
	if c != nil {
		p.stats.Reused++
		p.remove(c)
		c.lent = max(c.idleBytes-freeLoan, 0)
		p.lent += c.lent
	} else {
		p.stats.Opened++
	}
	p.mu.Unlock()
	if c == nil {
		c, err = p.open(on, schema)
	}
	if err == nil {
		c.stmts.maxBytes, c.group = room, group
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

// A group is connections that are kept for some requests, so that they have fewer statements between them.
type group struct {
	apart uint64 // for some of the editions that are set apart, or 0
	// Open transactions hold many connections, which so are seldom in the CPU's cache. If they took those of the other
	// requests, these would get a cold one every few times, where one for each core will do.
	stays bool
}

// latest is how many of the connections that were last put back are worth looking through.
const latest = 8

// find returns an idle connection for a schema, or nil, and the group that the connection belongs to.
func (p *Pool) find(schema *Schema, on *Binding, near *int, room int64) (c *Conn, _ group) {
	usual := schema.anyClass()
	usual.group.stays = on.Stays
	if p.particular > 0 {
		c = p.choose(schema.ownClass(), on, near)
	}
	if c != nil || schema.catalog == nil {
		return c, usual.group
	}
	if of := usual; schema.edition.apart() {
		groups := uint64(1) << bits.Len64(uint64(p.maxBytes/room/4)) // a power of two, so that few editions move when the pool is resized
		of.group = group{apart: 1 + schema.edition.Serial%groups}
		if c = p.choose(of, on, near); c != nil || p.stats.IdleBytes < p.maxBytes/8*7 {
			return c, of.group
		}
	}
	return p.choose(usual, on, near), usual.group
}

// choose returns one of a class's connections, or nil. Preferring the latest keeps few in use, with all the statements.
func (p *Pool) choose(of class, on *Binding, near *int) *Conn {
	idleList := p.byClass[of]
	if idleList == nil || len(idleList.spares) == 0 {
		return nil
	}
	same := idleList.spares
	switch {
	case on.Defines && same[0].conn.stmts.count > latest: // its statements are worth more than a new connection
		return nil
	case on.Defines && same[0].conn.stmts.count > 0 && len(same) <= threads.Cores(): // the next request would open one, and compile them again
		return nil
	case on.Defines:
		return same[0].conn
	}
	same = same[max(0, len(same)-max(latest, threads.Cores())):]
	for _, s := range slices.Backward(same) {
		if s.core == near {
			return s.conn
		}
	}
	for _, s := range slices.Backward(same) {
		if s.version == on.Version { // its page cache is good too
			return s.conn
		}
	}
	return same[max(0, len(same)-threads.Cores())].conn // the later ones are other cores'
}

func (p *Pool) remove(c *Conn) {
	same := c.idleList.spares
	i := len(same) - 1
	for same[i].conn != c {
		i--
	}
	c.idleList.spares = slices.Delete(same, i, i+1)
	if c.idleList.particular() {
		if p.particular--; len(c.idleList.spares) == 0 {
			delete(p.byClass, c.idleList.class)
		}
		c.idleList = nil // which may be gone when c comes back
	}
	p.stats.Idle--
	p.stats.IdleBytes -= c.idleBytes
	p.countSchema(c.idleSchema, -1)
}

// countSchema notes that one idle connection more or less has the schema.
func (p *Pool) countSchema(schema SchemaMemory, change int64) {
	if schema.Bytes == 0 {
		return
	}
	use := p.schemas[schema.Edition]
	p.stats.IdleBytes -= use.bytes
	if use.slots += change; use.slots == 0 {
		delete(p.schemas, schema.Edition)
		return
	}
	use.bytes = max(use.bytes, schema.Bytes)
	p.stats.IdleBytes += use.bytes
	p.schemas[schema.Edition] = use
}

// Put takes back a detached connection, and rolls back its transaction.
func (p *Pool) Put(c *Conn) {
	if !c.scrub() {
		c.chargeLoss()
		c.Close()
		return
	}
	of, idle := c.class(), spare{c, thisCore(), c.version, time.Now()}
	c.idleBytes, c.idleSchema = c.Memory()+connGoBytes, c.SchemaMemory()
	p.mu.Lock()
	p.lent, c.lent = p.lent-c.lent, 0
	if of.particular() {
		p.particular++
	} else {
		of.group = c.group
	}
	if c.idleList == nil || c.idleList.class != of {
		c.idleList = p.idleListOf(of)
	}
	c.idleList.spares = append(c.idleList.spares, idle)
	p.stats.Idle++
	p.stats.IdleBytes += c.idleBytes
	p.countSchema(c.idleSchema, 1)
	full := p.full()
	p.mu.Unlock()
	if full {
		p.Trim(time.Time{})
	}
}

// Claimed says that all of c's memory is now counted elsewhere, and so no longer against its pool.
func (c *Conn) Claimed() {
	if c.lent > 0 {
		c.pool.mu.Lock()
		defer c.pool.mu.Unlock()
		c.pool.lent, c.lent = c.pool.lent-c.lent, 0
	}
}

func (p *Pool) idleListOf(of class) *idleList {
	if p.byClass[of] == nil {
		p.byClass[of] = &idleList{class: of}
	}
	return p.byClass[of]
}

func (p *Pool) full() bool {
	return p.stats.Idle > maxIdleConns || p.stats.IdleBytes+p.lent > p.maxBytes
}

// Trim closes the connections that have been idle since before a time, and any that don't fit.
func (p *Pool) Trim(before time.Time) {
	for c := p.takeOldest(before); c != nil; c = p.takeOldest(before) {
		c.Close()
	}
}

// takeOldest settles for the oldest of a random sample of the classes, since each of thousands of connections may have its own.
func (p *Pool) takeOldest(before time.Time) *Conn {
	const sample = 32
	p.mu.Lock()
	defer p.mu.Unlock()
	if before.IsZero() && !p.full() { // as after each request of a transaction
		return nil
	}
	oldest, seen := spare{}, 0
	found := func() bool { return oldest.conn != nil && (p.full() || !oldest.since.After(before)) }
	for _, idleList := range p.byClass {
		if len(idleList.spares) == 0 {
			continue
		}
		if first := idleList.spares[0]; seen == 0 || first.since.Before(oldest.since) {
			oldest = first
		}
		if seen++; seen >= sample && found() {
			break
		}
	}
	if !found() {
		return nil
	}
	p.remove(oldest.conn)
	return oldest.conn
}
