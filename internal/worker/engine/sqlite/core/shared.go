package core

import (
	"encoding/binary"
	"errors"
	"slices"
	"unique"

	"paddock/internal/base/sqlcall"

	"github.com/zeebo/xxh3"
)

// A shared statement serves any database whose schema says the same about its [Needs], whatever else that says.
//
// Its programs point into the tables that SQLite parsed for it, so those must last as long as it does. A connection
// therefore keeps a parse for each edition on which it has prepared one, and gives that to SQLite only while it
// prepares the next. At all other times SQLite has the database's own parse, which is dropped when another database
// comes. Only that one ever has a virtual table, since those remember their database.

const (
	ownSlot = 0
	// spareParses is how many may be kept though no statement needs them.
	spareParses = 24
)

// Compiled is what came to light while a shared statement was prepared.
type Compiled struct {
	Needs   Needs
	Planned bool   // statistics and arguments could change its plan; they can't for a search by rowid or by a unique key
	Plan    uint64 // a hash of its programs, the same on every connection
	Weighed
}

// compiled is Compiled in the making.
type compiled struct {
	Compiled
	weighing
	names, parents []string
	private        bool // it has asked for a virtual table
	hasText        bool // a program has a string in it
}

// ErrPrivate means that a statement can't be shared.
var ErrPrivate = errors.New("the statement needs a virtual table")

// PrepareShared is Prepare for a shared statement, and needs a catalog. Its plan takes no account of statistics or arguments.
func (c *Conn) PrepareShared(sql []byte) (s *Stmt, rest int, err error) {
	return c.m.prepareShared(sql, 0, nil)
}

// Replan returns another shared statement for the same SQL, with the plan that the current database's statistics
// and these arguments give. It is right only for arguments that pass its [Weighed.Guards].
func (s *Stmt) Replan(args []sqlcall.Arg) (other *Stmt, err error) {
	if args == nil {
		args = []sqlcall.Arg{}
	}
	if err = s.Bind(args); err == nil {
		other, _, err = s.m.prepareShared([]byte(s.m.peekString(s.m.Xsqlite3_sql(s.at))), s.at, args)
	}
	s.m.Xsqlite3_clear_bindings(s.at)
	return other, err
}

// Shared says whether s is.
func (s *Stmt) Shared() bool { return s.home != nil }

// Stale says whether SQLite has prepared a shared statement again by itself, or would. It then serves no other database.
func (s *Stmt) Stale() bool { return s.m.memory[s.at+stmtExpired] != 0 || s.Prepares() > 0 }

func (m *machine) prepareShared(sql []byte, bound int32, args []sqlcall.Arg) (s *Stmt, rest int, err error) {
	p, c := m.sharedParse(), &compiled{weighing: weighing{args: args}}
	m.swap(p)
	m.compiled = c
	s, rest, err = m.prepare(sql, bound)
	m.compiled = nil
	for _, view := range p.views { // so that the next statement looks up what the columns come from, and needs that too
		m._sqlite3DeleteColumnNames(m.db, view)
	}
	m.swap(p)
	if c.private {
		if s != nil {
			s.Close()
		}
		return nil, 0, ErrPrivate
	}
	if s == nil {
		return nil, 0, err
	}
	if c.hasText || m.catalog.collates { // or else no pattern's prefix can have had a say in what it does
		c.Guards = append(c.Guards, c.prefixes...)
	}
	c.Needs = unique.Make(needs{joined(c.names), joined(c.parents)})
	s.Compiled, s.home = c.Compiled, p
	p.statements++
	return s, rest, nil
}

// need notes a name that SQLite looks up, or a parent whose foreign keys it does.
func (m *machine) need(key int32, parent bool) {
	switch c := m.compiled; {
	case c == nil:
	case parent:
		c.parents = append(c.parents, Fold(m.peekString(key)))
	default:
		c.names = append(c.names, Fold(m.peekString(key)))
	}
}

// sharedParse returns that of the current edition.
func (m *machine) sharedParse() *parse {
	var spare []*parse
	for _, p := range m.parses[ownSlot+1:] {
		switch {
		case p == nil:
		case p.edition == m.catalog.Serial:
			return p
		case p.statements == 0:
			spare = append(spare, p)
		}
	}
	for i := 0; len(spare) > spareParses && i < len(spare); i++ {
		m.swap(spare[i])
		m.clearSchema(m.mainSchema())
		m.swap(spare[i])
		m.parses[spare[i].slot] = nil
	}
	p := m.newParse()
	p.edition, p.trees = m.catalog.Serial, map[int]unique.Handle[Object]{}
	// It starts with no tables and as not yet read, but with the settings that follow those.
	copy(p.parked[schemaFormat:], m.bytes(m.mainSchema(), schemaSize)[schemaFormat:])
	clear(p.parked[schemaFlags:][:2])
	return p
}

func (m *machine) newParse() *parse {
	slot := slices.Index(m.parses, nil)
	if slot < 0 {
		slot, m.parses = len(m.parses), append(m.parses, nil)
	}
	if slot >= maxParses {
		panic("too many shared statements are open")
	}
	m.parses[slot] = &parse{slot: int32(slot), names: map[string]bool{}, parents: map[string]bool{}, tables: map[int32]*estimates{}}
	return m.parses[slot]
}

// MaxShared is how many shared statements may be open at once.
const MaxShared = maxParses - 2*spareParses

// swap gives SQLite a shared parse in place of the database's own, or takes it back.
func (m *machine) swap(p *parse) {
	schema := (*[schemaSize]byte)(m.bytes(m.mainSchema(), schemaSize))
	*schema, p.parked = p.parked, *schema
	if m.parsed == p {
		p = m.parses[ownSlot]
	}
	m.parsed = p
	m.doubtSchema()
}

// finishProgram is called for each program of a statement: its own, and each trigger's.
func (m *machine) finishProgram(stmt, out int32) {
	if c := m.compiled; c != nil && !m.parsing() {
		first := m.get32(stmt + stmtOps)
		for op := first; op < first+opSize*m.get32(stmt+stmtOpCount); op += opSize {
			if m.memory[op] == opTransaction {
				m.set16(op+opP5, 0) // or it would compare its parse with the database's own
				continue
			}
			c.hasText = c.hasText || m.memory[op] == opString
			c.Plan = m.hashOp(op, c.Plan)
		}
	}
	m._resolveP2Values(stmt, out)
}

// hashOp takes a root page for its object's name.
func (m *machine) hashOp(op int32, sum uint64) uint64 {
	fields := [opP4]byte(m.bytes(op, opP4))
	for _, at := range [...]int32{opP2 - 4, opP2} {
		if p, position := m.locate(m.get32(op + at)); p != nil {
			if tree, is := p.trees[position]; is {
				binary.LittleEndian.PutUint32(fields[at:], uint32(xxh3.HashString(tree.Value().name)))
			}
		}
	}
	return xxh3.HashSeed(fields[:], sum)
}
