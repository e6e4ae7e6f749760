package core

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"
	"unique"

	"paddock/internal/base/sqltext"
)

// With a [Catalog], SQLite never reads sqlite_schema. It parses a table, with its indexes and
// triggers, when it first looks for that name. And it is told each object's position in the catalog in
// place of its root page, which is looked up when a cursor opens. So what it has parsed and prepared
// serves every database whose catalog says the same, wherever the pages lie.
//
// That holds for statements that only name objects. Those that go through all objects, change them, or
// check their pages need [Conn.ParseWhole].

// A Catalog is one database's sqlite_schema. It never changes.
type Catalog struct {
	Objects  []unique.Handle[Object] // in the table's order
	Roots    []uint32                // of each object, or 0
	Cookie   uint32                  // the schema's version, from the file's header
	Analyzed bool                    // it has statistics
}

// An Object is a row of sqlite_schema, without its root page.
type Object struct {
	kind, name, table, sql string

	owner      string // table, folded
	references string // a table's SQL from its first foreign key on, folded
	virtual    bool
}

// A Definition is an Object as it is written.
type Definition struct{ Kind, Name, Table, SQL string }

// Definition returns o's.
func (o Object) Definition() Definition { return Definition{o.kind, o.name, o.table, o.sql} }

// Virtual says whether o is a virtual table.
func (o Object) Virtual() bool { return o.virtual }

// NewObject returns the one copy of a row, so the arguments may be borrowed. An automatic index has no SQL.
func NewObject(kind, name, table, sql string) unique.Handle[Object] {
	o := Object{kind: kind, name: name, table: table, sql: sql, owner: Fold(table)}
	if kind == "table" {
		_, o.references, _ = strings.Cut(Fold(sql), "references")
		o.virtual = sqltext.Starts([]byte(sql), "create", "virtual")
	}
	return unique.Make(o)
}

// Fold returns a name as SQLite compares it: with its ASCII letters in lower case.
func Fold(name string) string {
	folded := []byte(name)
	for i, c := range folded {
		if c-'A' < 26 {
			folded[i] = c | 0x20
		}
	}
	return borrow(folded)
}

// mayReference is true of every table with a foreign key to parent, and of a few more.
func (o *Object) mayReference(parent string) bool {
	const escaped = "\"'`" // these are doubled in a quoted name
	return o.references != "" && (strings.Contains(o.references, parent) || strings.ContainsAny(parent, escaped))
}

// firstPosition is the root page that SQLite is told for a catalog's first object. 1 is sqlite_schema's.
const firstPosition = 2

// parsed is how much of its catalog a machine has parsed. Names are folded.
type parsed struct {
	catalog *Catalog
	names   map[string]bool // that SQLite has looked for, whether or not they exist
	parents map[string]bool // whose foreign keys it has looked for
	tables  map[int32]*estimates

	virtual []int32 // tables
}

// Reset forgets the parsed schema, and goes on with a catalog. With nil, SQLite reads the schema itself.
// All statements must have been closed.
func (c *Conn) Reset(catalog *Catalog) {
	c.m._sqlite3ResetAllSchemasOfConnection(c.m.db)
	c.m.parsed.catalog = catalog
}

// ParseWhole goes on without a catalog, on the same database. Virtual tables stay as they are, since FTS5
// keeps a transaction's new words in memory. All statements must have been closed.
func (c *Conn) ParseWhole() error {
	m := &c.m
	hash, kept := m.mainSchema()+schemaTables, slices.Clone(m.parsed.virtual)
	for _, table := range kept {
		m._sqlite3HashInsert(hash, m.get32(table+tableName), 0) // takes it out
	}
	c.Reset(nil)
	m._sqlite3ExpirePreparedStatements(m.db, 0) // the virtual tables' own
	if len(kept) == 0 {
		return nil
	}
	if err := c.Exec(`SELECT 1 FROM sqlite_schema WHERE 0`); err != nil {
		return err
	}
	for _, table := range kept {
		m._sqlite3DeleteTable(m.db, m._sqlite3HashInsert(hash, m.get32(table+tableName), table))
	}
	return nil
}

// Use goes on with another catalog, for which [Conn.Fits] holds.
func (c *Conn) Use(catalog *Catalog) { c.m.parsed.catalog = catalog }

// Fits says whether all that the connection has parsed, or looked for in vain, is the same in catalog.
func (c *Conn) Fits(catalog *Catalog) bool {
	p := &c.m.parsed
	if p.catalog == nil || catalog == nil {
		return false
	}
	return !p.touches(p.catalog.Objects, catalog.Objects) && !p.touches(catalog.Objects, p.catalog.Objects)
}

// touches says whether SQLite has asked about any of the objects that differ from the others.
// If many differ it says yes, as parsing again is then cheaper than finding out.
func (p *parsed) touches(objects, others []unique.Handle[Object]) bool {
	const many = 32
	differences := 0
	for i, handle := range objects {
		if i < len(others) && handle == others[i] {
			continue
		}
		o := handle.Value()
		differences++
		if differences > many || o.virtual || p.names[o.owner] || p.names[Fold(o.name)] {
			return true
		}
		for parent := range p.parents {
			if o.mayReference(parent) {
				return true
			}
		}
	}
	return false
}

// clearSchema is called whenever SQLite forgets a schema, for our reasons or its own.
func (m *machine) clearSchema(schema int32) {
	if m.db != 0 && schema == m.mainSchema() {
		p := &m.parsed
		clear(p.names)
		clear(p.parents)
		clear(p.tables)
		p.virtual = p.virtual[:0]
	}
	m._sqlite3SchemaClear(schema)
}

// readSchemaRows is the query with which SQLite would parse a whole schema.
func (m *machine) readSchemaRows(db, sql, callback, arg, message int32) int32 {
	if m.parsed.catalog != nil {
		return ok
	}
	return m.Xsqlite3_exec(db, sql, callback, arg, message)
}

// find stands before each of SQLite's hash tables, and parses what is about to be looked up.
func (m *machine) find(hash, key int32) int32 {
	if m.parsed.catalog == nil || m.parsing() {
		return m._sqlite3HashFind(hash, key)
	}
	schema := m.mainSchema()
	if m.get16(schema+schemaFlags)&schemaLoaded == 0 {
		return m._sqlite3HashFind(hash, key)
	}
	switch hash - schema {
	case schemaTables:
		return m.findTable(hash, key)
	case schemaIndexes:
		m.parseIndex(Fold(m.peekString(key)))
	case schemaForeignKeys:
		m.parseChildren(key)
	}
	return m._sqlite3HashFind(hash, key)
}

func (m *machine) parsing() bool { return m.memory[m.db+dbInitBusy] != 0 }

func (m *machine) findTable(hash, name int32) int32 {
	table := m._sqlite3HashFind(hash, name)
	if table == 0 {
		m.parseTable(Fold(m.peekString(name)))
		table = m._sqlite3HashFind(hash, name)
	}
	return table
}

func (m *machine) parseIndex(name string) {
	for _, handle := range m.parsed.catalog.Objects {
		if o := handle.Value(); o.kind == "index" && Fold(o.name) == name {
			m.parseTable(o.owner)
		}
	}
	m.parseTable(name) // which notes the name
}

// parseTable parses the table or view of this name, if there is one, with its indexes and triggers.
func (m *machine) parseTable(name string) {
	p := &m.parsed
	if p.names[name] {
		return
	}
	if !m.host.Progress() {
		panic(&Error{Code: interrupted})
	}
	p.names[name] = true
	// SQLite protects the tables that hold a virtual table's data only if it knows the virtual table.
	if cut := strings.LastIndexByte(name, '_'); cut > 0 && p.isVirtual(name[:cut]) {
		m.parseTable(name[:cut])
	}
	counts := false
	for position, handle := range p.catalog.Objects {
		o := handle.Value()
		if o.owner != name {
			continue
		}
		m.parseObject(&o, position)
		counts = counts || o.kind == "table" && strings.Contains(Fold(o.sql), "autoincrement")
	}
	if counts {
		m.parseTable("sqlite_sequence") // which SQLite never looks up by name
	}
	m.noteTable(name)
}

func (p *parsed) isVirtual(name string) bool {
	for position, root := range p.catalog.Roots {
		if root != 0 {
			continue
		}
		if o := p.catalog.Objects[position].Value(); o.virtual && o.owner == name {
			return true
		}
	}
	return false
}

func (m *machine) noteTable(name string) {
	key := m.newString(name)
	table := m._sqlite3HashFind(m.mainSchema()+schemaTables, key)
	m.Xsqlite3_free(key)
	switch p := &m.parsed; {
	case table == 0:
	case m.memory[table+tableKind] == virtualTable:
		p.virtual = append(p.virtual, table)
	case m.memory[table+tableKind] == ordinaryTable:
		p.tables[table] = m.defaultEstimates(table)
	}
}

// parseObject hands a row to SQLite, as its own reading of a schema does. That may be in the middle of
// preparing a statement, which can't go on after a failure, so it panics with an *Error.
func (m *machine) parseObject(o *Object, position int) {
	root := "0"
	if m.parsed.catalog.Roots[position] != 0 {
		root = strconv.Itoa(firstPosition + position)
	}
	const rowAt, messageAt = 32, 56
	state := m.push()
	columns := []string{o.kind, o.name, o.table, root, o.sql}
	if o.sql == "" {
		columns = columns[:4]
	}
	text := m.newRow(state+rowAt, columns...)
	m.set32(state+initDB, m.db)
	m.set32(state+initMessage, state+messageAt)
	m.set32(state+initMaxPage, math.MaxInt32)

	flags := m.get32(m.db + dbFlags)
	m.memory[m.db+dbInitBusy] = 1
	m._sqlite3InitCallback(state, 5, state+rowAt, 0)
	m.memory[m.db+dbInitBusy] = 0
	m.set32(m.db+dbFlags, flags) // or a rollback would take this for a change of the schema

	if code := m.get32(state + initCode); code != ok {
		panic(&Error{Code: int(code), Message: strings.Clone(m.peekString(m.get32(state + messageAt)))})
	}
	m.Xsqlite3_free(text)
	m.pop()
}

// newRow fills an array with C strings. It returns the one allocation that holds them.
func (m *machine) newRow(array int32, columns ...string) int32 {
	text := m.newString(strings.Join(columns, "\x00"))
	at := text
	for i, column := range columns {
		m.set32(array+4*int32(i), at)
		at += int32(len(column) + 1)
	}
	return text
}

// parseChildren parses the tables whose foreign keys may lead to a table.
func (m *machine) parseChildren(parent int32) {
	p, name := &m.parsed, Fold(m.peekString(parent))
	if p.parents[name] {
		return
	}
	p.parents[name] = true
	for _, handle := range p.catalog.Objects {
		if o := handle.Value(); o.mayReference(name) {
			m.parseTable(o.owner)
		}
	}
	m.sortForeignKeys(parent)
}

// sortForeignKeys puts the keys that lead to a table in the order that parsing a whole schema gives:
// the last table's first. Their actions run in that order.
func (m *machine) sortForeignKeys(parent int32) {
	hash := m.mainSchema() + schemaForeignKeys
	var keys []int32
	for key := m._sqlite3HashFind(hash, parent); key != 0; key = m.get32(key + keyNext) {
		keys = append(keys, key)
	}
	if len(keys) < 2 {
		return
	}
	position := func(key int32) int32 { return m.get32(m.get32(key+keyChild) + tableRoot) }
	slices.SortStableFunc(keys, func(a, b int32) int { return cmp.Compare(position(b), position(a)) })
	var previous int32
	for _, key := range keys {
		m.set32(key+keyPrevious, previous)
		m.set32(key+keyNext, 0)
		if previous != 0 {
			m.set32(previous+keyNext, key)
		}
		previous = key
	}
	m._sqlite3HashInsert(hash, m.get32(keys[0]+keyParentName), keys[0])
}

// rootPage turns what SQLite takes for a root page into the real one.
func (m *machine) rootPage(btree, root int32) int32 {
	if m.parsed.catalog == nil || root < firstPosition || btree != m.mainBtree() {
		return root
	}
	return int32(m.parsed.catalog.Roots[root-firstPosition])
}

func (m *machine) openCursor(btree, root, writes, keyInfo, cursor int32) int32 {
	return m._btreeCursor(btree, m.rootPage(btree, root), writes, keyInfo, cursor)
}

func (m *machine) clearTable(btree, root, changes int32) int32 {
	return m._sqlite3BtreeClearTable(btree, m.rootPage(btree, root), changes)
}

// beginTransaction also tells a statement the file's cookie, to compare with its own.
func (m *machine) beginTransaction(btree, writes, cookie int32) int32 {
	code := m._sqlite3BtreeBeginTrans(btree, writes, cookie)
	if code == ok && cookie != 0 {
		m.translateCookie(btree, cookie)
	}
	return code
}

// readCookie is how SQLite checks, after a failure to prepare, that the schema is still the same.
func (m *machine) readCookie(btree, field, cookie int32) {
	m._sqlite3BtreeGetMeta(btree, field, cookie)
	m.translateCookie(btree, cookie)
}

// translateCookie replaces the file's cookie by the one of the file on which parsing began.
func (m *machine) translateCookie(btree, cookie int32) {
	if m.parsed.catalog == nil || btree != m.mainBtree() {
		return
	}
	if uint32(m.get32(cookie)) != m.parsed.catalog.Cookie {
		panic("the catalog is not that of the file")
	}
	m.set32(cookie, m.get32(m.mainSchema()+schemaCookie))
}

// HasVirtualTables says whether the connection has parsed any of the catalog's.
func (c *Conn) HasVirtualTables() bool { return len(c.m.parsed.virtual) > 0 }

// Modules counts the modules of virtual tables. SQLite registers some when a statement first names them.
func (c *Conn) Modules() int { return int(c.m.get32(c.m.db + dbModuleCount)) }

// Collations counts the names of collations. Parsing a schema adds those that it lacks, for good.
func (c *Conn) Collations() int { return int(c.m.get32(c.m.db + dbCollationCount)) }
