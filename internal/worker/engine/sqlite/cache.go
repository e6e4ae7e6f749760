package sqlite

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/sqlite/core"
)

const (
	maxCachedStatements = core.MaxShared - 1
	maxCachedSQLBytes   = 16 << 10
)

// A stmtCache holds a connection's prepared statements.
type stmtCache struct {
	texts    map[textKey]*text
	own      []*text // that have a statement for the attached database alone
	private  textSet // those that couldn't be shared
	count    int
	bytes    int64
	maxBytes int64
	crowded  bool // it has had to make room
	uses     uint64
}

type textKey struct {
	sql string
	// owner is 0, unless the text has values. To find that prepared would confirm a guess at another tenant's.
	owner uint64
	// limited is for a token that may not change the schema, whose writes are compiled to keep its triggers in force.
	limited bool
}

// A textSet has hashes of the last few texts that were added, with their owners as in a [textKey].
type textSet [32]uint64

func (s *textSet) add(sql []byte, owner uint64) {
	sum := xxh3.HashSeed(sql, owner)
	s[sum%uint64(len(s))] = sum
}

func (s *textSet) has(sql []byte, owner uint64) bool {
	sum := xxh3.HashSeed(sql, owner)
	return s[sum%uint64(len(s))] == sum
}

// A text is some SQL, with a statement for each way in which schemas define what it uses.
type text struct {
	textKey
	sum    uint64
	needs  []core.Needs // of those statements; they differ where a schema has a trigger more, for example
	shared map[assumption]*stmt
	own    *stmt
	recent [32]found // saves comparing digests
}

// found is the shared statement that suits an edition.
type found struct {
	edition uint64
	*stmt
}

// An assumption is what a schema must have for a shared statement to run on it.
type assumption struct {
	needs  core.Needs
	digest core.Digest
}

// cached returns the attached database's statement for sql, or nil.
func (c *Conn) cached(sql []byte) *stmt {
	if c.quoting == TextAnywhere { // SQLite might prepare it again, and leave such a string in it
		return nil
	}
	limited := (*host)(c).Limited()
	s := c.search(c.stmts.texts[textKey{string(sql), 0, limited}])
	if s == nil {
		s = c.search(c.stmts.texts[textKey{string(sql), c.on.Owner, limited}])
	}
	if s != nil && s.Shared() && s.Stale() {
		c.stmts.remove(s)
		return nil
	}
	if s != nil {
		c.stmts.touch(s)
	}
	return s
}

// cache keeps a statement that has just been prepared, and for which cached has returned nil.
func (c *Conn) cache(key textKey, s *stmt) {
	sc := &c.stmts
	c.guard.marked = c.guard.marked || !c.asNoted()
	if sc.admit(s); sc.crowded {
		c.schema.edition.charge(missDebt)
	}
	t := sc.texts[key]
	if t == nil {
		t = &text{textKey: key, sum: xxh3.HashString(key.sql), shared: map[assumption]*stmt{}}
		sc.texts[key] = t
	}
	if s.text = t; !s.Shared() {
		t.own, sc.own = s, append(sc.own, t)
		return
	}
	s.assumption = assumption{s.Needs, c.schema.catalog.Digest(s.Needs)}
	if t.shared[s.assumption] = s; !slices.Contains(t.needs, s.Needs) {
		t.needs = append(t.needs, s.Needs)
	}
}

// ownerOf returns that of a [textKey].
func (c *Conn) ownerOf(sql []byte) uint64 {
	if len(sql) > maxCachedSQLBytes || sqltext.HasValues(sql, c.indexed()) {
		return c.on.Owner
	}
	return 0
}

// indexed returns the literals that are part of the schema's indexes.
func (c *Conn) indexed() map[string]bool {
	if c.whole {
		return nil
	}
	return c.schema.catalog.Indexed()
}

// search returns the attached database's statement among those of a text, which may be nil.
func (c *Conn) search(t *text) (s *stmt) {
	switch {
	case t == nil:
		return nil
	case t.own != nil:
		return t.own
	}
	edition := c.schema.catalog.Edition
	recent := &t.recent[edition.Serial%uint64(len(t.recent))]
	if recent.edition == edition.Serial && recent.cached {
		return recent.stmt
	}
	for i := 0; s == nil && i < len(t.needs); i++ {
		s = t.shared[assumption{t.needs[i], edition.Digest(t.needs[i])}]
	}
	if s != nil {
		*recent = found{edition.Serial, s}
	}
	return s
}

func (sc *stmtCache) touch(s *stmt) {
	sc.uses++
	s.lastUse = sc.uses
}

// admit counts a statement that the caller is about to add. To make room it drops the quarter that were
// used longest ago, but never the latest.
func (sc *stmtCache) admit(s *stmt) {
	if sc.count >= maxCachedStatements || sc.bytes > sc.maxBytes {
		all := sc.all()
		sc.crowded = true
		slices.SortFunc(all, func(a, b *stmt) int { return cmp.Compare(a.lastUse, b.lastUse) })
		for i := 0; i < len(all)-1 && (i <= len(all)/4 || sc.bytes > sc.maxBytes); i++ {
			sc.remove(all[i])
		}
	}
	sc.touch(s)
	s.cached, sc.count, sc.bytes = true, sc.count+1, sc.bytes+s.bytes
}

func (sc *stmtCache) all() (all []*stmt) {
	for _, t := range sc.texts {
		if t.own != nil {
			all = append(all, t.own)
		}
		for _, s := range t.shared {
			all = append(all, s)
		}
	}
	return all
}

// remove closes a statement, with its other plans.
func (sc *stmtCache) remove(s *stmt) {
	t := s.text
	if t.own == s {
		t.own, sc.own = nil, slices.DeleteFunc(sc.own, func(other *text) bool { return other == t })
	} else {
		delete(t.shared, s.assumption)
		t.forget(s.Needs)
	}
	if t.own == nil && len(t.shared) == 0 {
		delete(sc.texts, t.textKey)
	}
	for _, other := range s.others {
		sc.close(other)
	}
	sc.close(s)
}

// forget drops n from t's needs, unless a statement still has those.
func (t *text) forget(n core.Needs) {
	for f := range t.shared {
		if f.needs == n {
			return
		}
	}
	t.needs = slices.DeleteFunc(t.needs, func(other core.Needs) bool { return other == n })
}

func (sc *stmtCache) close(s *stmt) {
	s.Close()
	sc.count, sc.bytes = sc.count-1, sc.bytes-s.bytes
	*s = stmt{}
}

// clearOwn closes the statements that aren't shared.
func (sc *stmtCache) clearOwn() {
	for len(sc.own) > 0 {
		sc.remove(sc.own[0].own)
	}
}

func (sc *stmtCache) clear() {
	sc.crowded = false
	for _, s := range sc.all() {
		sc.remove(s)
	}
}
