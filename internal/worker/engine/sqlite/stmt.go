package sqlite

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/sqlite/core"
)

// A stmt is a prepared statement, with what is known about it.
type stmt struct {
	*core.Stmt
	facts

	cached     bool
	asWritten  bool  // [Conn.statement] has chosen it over its text's form
	bytes      int64 // that preparing it added to SQLite's heap
	lastUse    uint64
	text       *text      // nil if it is another's other plan
	assumption assumption // if it is shared
	others     []*stmt    // plans of it
	owner      uint64     // of the argument that such a plan has built in, if it has any
}

// facts are the same for all the plans of a statement.
type facts struct {
	kind            sqltext.Kind
	params          []string         // their names, where they have any
	byName          map[string][]int // made when first needed
	anonymous       bool             // it has a bare ?, so a parameter with no name may be more than a gap before a ?3
	width           int
	columns         sqlcall.Columns
	prepares        int    // how often SQLite had prepared it again when columns was encoded
	pragma          pragma // what the authorizer kept from SQLite
	ownPragma       string // that its text names; virtual tables run others
	ownArgument     bool   // the authorizer can't tell an empty argument from none
	adds            bool   // it writes, and is no DELETE or DROP
	vacuums         bool
	lacksIndex      bool // it was planned without one that is in doubt
	fixes           fixUse
	uses            []use
	editsStatistics bool // perhaps through a trigger
	rereads         bool // it compiles the schema's SQL as if that were its own
	selects         Selection
	checks          bool             // the database's integrity, perhaps through a view or a trigger
	virtualTable    string           // that it creates
	limited         *sqltext.Limited // what it was, if it has been rewritten for its table as that is now
	named           []sqlcall.Column // its columns as they were called before that
	namesComment    bool             // a column's name has a [sqltext.CommentMark]
}

func (s *stmt) changesRows() bool { return s.kind == sqltext.Insert || s.kind == sqltext.Modify }

// describe notes the columns. They can change whenever SQLite prepares the statement again.
func (s *stmt) describe(limits *Limits) error {
	columns := s.named
	if s.limited == nil {
		columns = s.Columns()
	}
	encoded, fits := sqlcall.EncodeColumns(columns, int(limits.valueBytes()))
	if !fits {
		return limits.ResultError()
	}
	s.namesComment = strings.Contains(string(encoded), sqltext.CommentMark)
	s.width, s.columns, s.prepares = len(columns), encoded, s.Prepares()
	return nil
}

var (
	errNoStatement    = NewError("SQL_NO_STATEMENT", "the SQL holds no statement")
	errHiddenWrite    = NewError("SQLITE_AUTH", "this statement writes, but its text reads as if it didn't; write it more plainly")
	errManyStatements = NewError("SQL_MANY_STATEMENTS", "the SQL holds more than one statement, or a NUL; send a batch or a sequence")
)

// prepareAsAllowed is [Conn.prepare] under c's present quoting.
func (c *Conn) prepareAsAllowed(sql []byte) (*stmt, error) {
	if s := c.cached(sql); s != nil {
		c.guard.running = s
		return s, nil
	}
	first, rest := sqltext.Cut(sql)
	if sqltext.Classify(rest) != sqltext.Empty {
		return nil, errManyStatements
	}
	kind := sqltext.Classify(first)
	c.guard.marked = c.guard.marked || !sharedKind(kind)
	owner := c.ownerOf(sql)
	s, err := c.compile(first, kind, c.mayShare(sql) && kind != sqltext.Pragma && (!c.schema.virtual || !c.stmts.private.has(sql, owner)))
	if errors.Is(err, core.ErrPrivate) && !c.broken {
		c.stmts.private.add(sql, owner)
		s, err = c.compile(first, kind, false)
	}
	if c.marked() && !c.whole && !c.broken { // only compiling it has shown that
		c.finish()
		c.cause = nil
		s, err = c.compile(first, kind, false)
	}
	if err != nil {
		return nil, err
	}
	if s.params = s.Params(); s.limited != nil {
		s.params = s.limited.Params
	}
	s.anonymous = slices.Contains(s.params, "") && sqltext.HasBareParameter(first)
	if err := s.describe(&c.limits); err != nil {
		return nil, err
	}
	// The others run seldom, or do their work while they are prepared, or may mean something else to the next stream.
	if s.limited == nil && sharedKind(kind) && kind != sqltext.Pragma && c.quoting != TextAnywhere && len(sql) <= maxCachedSQLBytes {
		c.cache(textKey{string(sql), owner, (*host)(c).Limited()}, s)
	}
	return s, nil
}

// mayShare says whether sql is worth preparing for all tenants.
func (c *Conn) mayShare(sql []byte) bool {
	return !c.whole && !c.marked() && c.quoting != TextAnywhere && len(sql) <= maxCachedSQLBytes
}

// compile has SQLite prepare one statement, on the whole schema if c is marked.
func (c *Conn) compile(sql []byte, kind sqltext.Kind, shared bool) (*stmt, error) {
	s := &stmt{facts: facts{kind: kind}}
	s.vacuums = kind == sqltext.Define && sqltext.Starts(sql, "vacuum")
	s.rereads = s.vacuums || kind == sqltext.Define && sqltext.Starts(sql, "alter")
	s.adds = kind.Writes() && !sqltext.Removes(sql)
	s.ownPragma, s.ownArgument = sqltext.PragmaOf(sql)
	c.guard.running = s
	if err := c.tick(); err != nil { // it may never come to a step
		return nil, err
	}
	if c.marked() && !c.whole {
		if err := c.parseWhole(); err != nil {
			return nil, err
		}
	}
	if kind == sqltext.Define && sqltext.Starts(sql, "create", "virtual") {
		if err := c.extend(); err != nil {
			return nil, err
		}
	}
	c.pool.prepares.Add(1)
	prepare, heap := c.db.Prepare, c.db.HeapUsed()
	if shared {
		prepare = c.db.PrepareShared
	}
	prepared, rest, err := c.prepareBy(prepare, sql)
	s.bytes = max(0, c.db.HeapUsed()-heap)
	if err != nil && !errors.Is(err, core.ErrPrivate) && (kind == sqltext.Modify || kind == sqltext.Explain) {
		prepared, rest, err = c.prepareLimited(s, sql, err)
	}
	s.Stmt = prepared
	switch {
	case err != nil:
		return nil, err
	case c.broken:
		return nil, cmp.Or(c.cause, error(errBug))
	case prepared == nil:
		return nil, errNoStatement
	case rest > 0:
		return nil, errManyStatements
	case !prepared.ReadOnly() && !kind.Writes() && kind != sqltext.BeginWrite && kind != sqltext.Explain && kind != sqltext.Pragma:
		return nil, errHiddenWrite // the authorizer judges a PRAGMA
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
