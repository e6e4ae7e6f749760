package sqlite

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"unique"

	"paddock/internal/worker/engine/sqlite/core"
)

// A SchemaCache keeps open databases' schemas between their requests, within a size. What several have in common counts once.
// A database whose schema has been dropped reads it again, so the cache refuses nobody.
type SchemaCache struct {
	size int64

	mu       sync.Mutex
	used     int64
	added    int64 // in all so far, which is the cache's clock
	slots    map[*SchemaSlot]struct{}
	editions map[*edition]editionUse
	objects  map[unique.Handle[core.Object]]int32 // how many of those editions have each
}

// A SchemaSlot is one database's place in a [SchemaCache]. Its zero value is empty.
type SchemaSlot struct {
	schema atomic.Pointer[Schema]
	since  int64 // this and closed are guarded by the cache's mutex
	closed bool
}

type editionUse struct {
	slots int64
	bytes int64 // that it added to the cache
}

// NewSchemaCache returns one of size bytes. Its latest schema may take it beyond that.
func NewSchemaCache(size int64) *SchemaCache {
	return &SchemaCache{
		size: size, slots: map[*SchemaSlot]struct{}{}, editions: map[*edition]editionUse{}, objects: map[unique.Handle[core.Object]]int32{},
	}
}

// Load returns the slot's schema, or nil.
func (s *SchemaSlot) Load() *Schema { return s.schema.Load() }

// Used returns the bytes of the schemas that it keeps.
func (c *SchemaCache) Used() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.used
}

// Store puts a schema into a slot, or empties that if schema is nil.
func (c *SchemaCache) Store(slot *SchemaSlot, schema *Schema) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.remove(slot)
	if slot.schema.Store(schema); schema == nil || slot.closed {
		return
	}
	before := c.used
	c.slots[slot] = struct{}{}
	c.count(schema, 1)
	c.added += c.used - before
	slot.since = c.added
	// One huge schema doesn't drive out all the others.
	if beyond := max(0, schema.weight()-c.size/2); c.used > c.size+beyond {
		c.shrink(c.size/8*7 + beyond)
	}
}

// Close takes a slot out of the cache for good. Its schema can still be loaded.
func (c *SchemaCache) Close(slot *SchemaSlot) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.remove(slot)
	slot.closed = true
}

func (c *SchemaCache) remove(slot *SchemaSlot) {
	if _, kept := c.slots[slot]; kept {
		delete(c.slots, slot)
		c.count(slot.Load(), -1)
	}
}

// shrink first drops the schemas that have held most memory for longest. That takes no note of their use, and so costs
// requests nothing. A small or shared schema outlasts thousands of large ones.
func (c *SchemaCache) shrink(to int64) {
	type ranked struct {
		*SchemaSlot
		held float64
	}
	all := make([]ranked, 0, len(c.slots))
	for slot := range c.slots {
		all = append(all, ranked{slot, float64(slot.Load().weight()) * float64(c.added-slot.since)})
	}
	slices.SortFunc(all, func(a, b ranked) int { return cmp.Compare(b.held, a.held) })
	for _, r := range all[:len(all)-1] {
		if c.used <= to {
			return
		}
		c.remove(r.SchemaSlot)
		r.schema.Store(nil)
	}
}

// count notes that one slot more or less has the schema.
func (c *SchemaCache) count(s *Schema, change int64) {
	c.used += change * s.ownBytes()
	e := s.edition
	if e == nil {
		return
	}
	use := c.editions[e]
	if use.slots == 0 || use.slots+change == 0 {
		use.bytes = e.OwnBytes() + c.countObjects(e.Objects, int32(change))
		c.used += change * use.bytes
	}
	use.slots += change
	if c.editions[e] = use; use.slots == 0 {
		delete(c.editions, e)
	}
	e.share.Store(use.bytes / max(use.slots, 1))
}

// countObjects returns the bytes of those that have come into the cache, or left it.
func (c *SchemaCache) countObjects(objects []unique.Handle[core.Object], change int32) (bytes int64) {
	for _, o := range objects {
		before := c.objects[o]
		if c.objects[o] = before + change; before+change == 0 {
			delete(c.objects, o)
		}
		if before == 0 || before+change == 0 {
			bytes += o.Value().Bytes()
		}
	}
	return bytes
}

// ownBytes is the memory of all but its edition.
func (s *Schema) ownBytes() int64 {
	const fixed = 256
	if s.catalog == nil {
		return fixed
	}
	return fixed + 4*int64(cap(s.catalog.Roots))
}

// weight is about how much memory it keeps in use, with only its share of what other databases have too.
func (s *Schema) weight() int64 {
	if s.edition == nil {
		return s.ownBytes()
	}
	return s.ownBytes() + s.edition.share.Load()
}

// A SchemaMemory is what a connection's schema takes beside [Conn.Memory]. The connection keeps that in use, even if the cache has
// dropped it. All that have the same edition hold it together, so whoever counts connections counts it once.
type SchemaMemory struct {
	Edition uint64
	Bytes   int64
}

// smallSchema is the weight up to which a schema counts as part of its connection.
const smallSchema = 16 << 10

// Memory is zero for a small schema, and for nil.
func (s *Schema) Memory() SchemaMemory {
	if s == nil || s.edition == nil || s.weight() <= smallSchema {
		return SchemaMemory{}
	}
	return SchemaMemory{s.edition.Serial, s.weight()}
}

// SchemaMemory returns that of c's schema.
func (c *Conn) SchemaMemory() SchemaMemory { return c.schema.Memory() }
