package sqlite

import (
	"github.com/zeebo/xxh3"

	"paddock/internal/base/sqltext"
)

const (
	maxCachedStatements = 256
	maxCachedSQLBytes   = 16 << 10
)

// A stmtCache holds a connection's prepared statements. One text may have several plans, as tenants'
// statistics differ. Any of them gives any tenant right answers.
type stmtCache struct {
	byKey map[stmtKey]*stmt
	uses  uint64
}

type stmtKey struct {
	sql  string
	plan uint64 // a hash, or one of these
	// owner is 0, unless the text has values. To find that prepared would confirm a guess at another tenant's.
	owner uint64
}

const (
	defaultPlan = iota // that no statistics had a say in
	fluidPlan          // that depends on samples and on arguments, and so is made again for each run
)

// cached returns the statement for sql, with the plan that the tenant's statistics give, or nil.
func (c *Conn) cached(sql []byte) *stmt {
	s, known := c.stmts.get(sql, defaultPlan, c.on.Owner), c.statistics()
	if known == nil || s != nil && !s.Planned {
		return s
	}
	plan, found := known.plan(xxh3.Hash(sql))
	if !found {
		return nil
	}
	s = c.stmts.get(sql, plan, c.on.Owner)
	if s != nil && plan == fluidPlan && s.plannedFor != known {
		s.Expire()
		s.plannedFor = known
	}
	return s
}

// cache keeps a statement that has just been prepared.
func (c *Conn) cache(sql []byte, s *stmt) {
	if len(sql) > maxCachedSQLBytes {
		return
	}
	plan := uint64(defaultPlan)
	if known := c.statistics(); known != nil && s.Planned {
		plan = s.Plan
		if s.WeighsArguments() {
			plan, s.plannedFor = fluidPlan, known
		}
		known.notePlan(xxh3.Hash(sql), plan)
	}
	key := stmtKey{sql: string(sql), plan: plan}
	if sqltext.HasValues(sql) {
		key.owner = c.on.Owner
	}
	c.stmts.put(key, s)
}

// statistics returns the tenant's, unless it has none or SQLite has read them itself.
func (c *Conn) statistics() *statistics {
	if c.whole {
		return nil
	}
	return c.schema.statistics
}

func (sc *stmtCache) get(sql []byte, plan, owner uint64) *stmt {
	s := sc.byKey[stmtKey{string(sql), plan, 0}]
	if s == nil {
		s = sc.byKey[stmtKey{string(sql), plan, owner}]
	}
	if s != nil {
		sc.uses++
		s.lastUse = sc.uses
	}
	return s
}

// put adds s. To make room it drops the statements not used lately.
func (sc *stmtCache) put(key stmtKey, s *stmt) {
	if len(sc.byKey) >= maxCachedStatements {
		sc.drop(func(s *stmt) bool { return s.lastUse <= sc.uses-maxCachedStatements/2 })
	}
	if sc.byKey == nil {
		sc.byKey = map[stmtKey]*stmt{}
	}
	if same := sc.byKey[key]; same != nil {
		same.Close()
	}
	sc.uses++
	sc.byKey[key], s.cached, s.lastUse = s, true, sc.uses
}

func (sc *stmtCache) drop(unwanted func(*stmt) bool) {
	for key, s := range sc.byKey {
		if unwanted(s) {
			s.Close()
			delete(sc.byKey, key)
		}
	}
}

func (sc *stmtCache) clear() { sc.drop(func(*stmt) bool { return true }) }
