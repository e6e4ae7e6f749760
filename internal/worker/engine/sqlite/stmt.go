package sqlite

import (
	"paddock/internal/base/hrana"
	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/sqlite/core"
)

// A stmt is a prepared statement, with what is known about it.
type stmt struct {
	*core.Stmt
	kind         sqltext.Kind
	params       []string         // their names, where they have any
	byName       map[string][]int // made when first needed
	width        int
	columns      hrana.Columns
	prepares     int    // how often SQLite had prepared it again when columns was encoded
	pragma       pragma // what the authorizer kept from SQLite
	ownPragma    string // that its text names; virtual tables run others
	ownArgument  bool   // the authorizer can't tell an empty argument from none
	vacuums      bool
	selects      bool   // it has a SELECT, perhaps in a view or a trigger
	checks       bool   // the database's integrity, perhaps through a view or a trigger
	virtualTable string // that it creates

	cached  bool
	lastUse uint64
}

func (s *stmt) changesRows() bool { return s.kind == sqltext.Insert || s.kind == sqltext.Modify }

// describe notes the columns. They can change whenever SQLite prepares the statement again.
func (s *stmt) describe() {
	columns := s.Columns()
	s.width, s.columns, s.prepares = len(columns), hrana.EncodeColumns(columns), s.Prepares()
}

var (
	errNoStatement    = NewError("SQL_NO_STATEMENT", "the SQL holds no statement")
	errManyStatements = NewError("SQL_MANY_STATEMENTS", "the SQL holds more than one statement, or a NUL; send a batch or a sequence")
)

// prepare returns the statement for sql, and makes it the running one. The caller calls finish.
func (c *Conn) prepare(sql []byte) (*stmt, error) {
	if s := c.stmts.get(sql); s != nil {
		c.guard.running = s
		return s, nil
	}
	s := &stmt{kind: sqltext.Classify(sql)}
	s.vacuums = s.kind == sqltext.Define && sqltext.Starts(sql, "vacuum")
	c.guard.running = s
	if s.kind == sqltext.Define && sqltext.Starts(sql, "create", "virtual") {
		if err := c.extend(); err != nil {
			return nil, err
		}
	}
	first, rest := sqltext.Cut(sql)
	if sqltext.Classify(rest) != sqltext.Empty {
		return nil, errManyStatements
	}
	s.ownPragma, s.ownArgument = sqltext.PragmaOf(first)
	prepared, tail, err := c.db.Prepare(first)
	s.Stmt = prepared
	c.guard.marked = c.guard.marked || err != nil || !sharedText(s.kind, first)
	switch {
	case err != nil:
		return nil, err
	case prepared == nil:
		return nil, errNoStatement
	case tail > 0:
		return nil, errManyStatements
	}
	s.params = s.Params()
	s.describe()
	// The others run seldom, or do their work while they are prepared.
	if s.kind != sqltext.Define && s.kind != sqltext.Pragma && s.kind != sqltext.Explain {
		c.stmts.put(sql, s)
	}
	return s, nil
}

// finish is done with the running statement, which must have been reset.
func (c *Conn) finish() {
	s := c.guard.running
	c.guard.running = nil
	if s != nil && s.Stmt != nil && !s.cached && !c.broken {
		s.Close()
	}
}

const (
	maxCachedStatements = 256
	maxCachedSQLBytes   = 16 << 10
)

type stmtCache struct {
	bySQL map[string]*stmt
	uses  uint64
}

func (sc *stmtCache) get(sql []byte) *stmt {
	s := sc.bySQL[string(sql)]
	if s != nil {
		sc.uses++
		s.lastUse = sc.uses
	}
	return s
}

// put adds s. To make room it drops the statements not used lately.
func (sc *stmtCache) put(sql []byte, s *stmt) {
	if len(sql) > maxCachedSQLBytes {
		return
	}
	if len(sc.bySQL) >= maxCachedStatements {
		sc.dropOlder(sc.uses - maxCachedStatements/2)
	}
	if sc.bySQL == nil {
		sc.bySQL = map[string]*stmt{}
	}
	sc.uses++
	sc.bySQL[string(sql)], s.cached, s.lastUse = s, true, sc.uses
}

func (sc *stmtCache) dropOlder(use uint64) {
	for sql, s := range sc.bySQL {
		if s.lastUse <= use {
			s.Close()
			delete(sc.bySQL, sql)
		}
	}
}

func (sc *stmtCache) clear() { sc.dropOlder(sc.uses) }
