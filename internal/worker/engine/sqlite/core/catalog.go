package core

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"unique"
	"unsafe"

	"paddock/internal/base/sqltext"
)

// With a [Catalog], SQLite never reads sqlite_schema. It parses a table, with its indexes and
// triggers, when it first looks for that name. And it is told each object's position in place of its
// root page, which is looked up when a cursor opens. So what it has prepared can serve other databases,
// wherever their pages lie: see shared.go.
//
// That holds for statements that only name objects. Those that go through all objects, change them, or
// check their pages need [Conn.ParseWhole].

// A Catalog is one database's sqlite_schema. It never changes.
type Catalog struct {
	*Edition
	Roots    []uint32 // of each object, or 0
	Cookie   uint32   // the schema's version, from the file's header
	Analyzed bool     // it has statistics

	reading uint64 // which no other has, and isn't 0
}

var lastReading atomic.Uint64

// NewCatalog returns one that its caller fills.
func NewCatalog(cookie uint32) *Catalog { return &Catalog{Cookie: cookie, reading: lastReading.Add(1)} }

// An Object is a row of sqlite_schema, without its root page.
type Object struct {
	kind, name, table, sql string

	folded     string // name
	owner      string // table, folded
	references string // a table's SQL from its first foreign key on, folded
	virtual    bool
	counts     bool // it may be a table with AUTOINCREMENT
}

// A Definition is an Object as it is written.
type Definition struct{ Kind, Name, Table, SQL string }

// Definition returns o's.
func (o Object) Definition() Definition { return Definition{o.kind, o.name, o.table, o.sql} }

// Bytes returns the memory that o takes, with its places in the tables that find it.
func (o Object) Bytes() int64 {
	return int64(384 + len(o.kind) + len(o.name) + len(o.table) + len(o.sql) + len(o.folded) + len(o.owner) + len(o.references))
}

// IsVirtual says whether a row of sqlite_schema defines a virtual table.
func IsVirtual(kind, sql string) bool {
	return kind == "table" && sqltext.Starts(unsafe.Slice(unsafe.StringData(sql), len(sql)), "create", "virtual")
}

// NewObject returns the one copy of a row, so the arguments may be borrowed. An automatic index has no SQL.
func NewObject(kind, name, table, sql string) unique.Handle[Object] {
	o := Object{kind: kind, name: name, table: table, sql: sql, folded: Fold(name), owner: Fold(table)}
	if kind == "table" {
		folded := Fold(sql)
		_, o.references, _ = strings.Cut(folded, "references")
		o.virtual, o.counts = IsVirtual(kind, sql), strings.Contains(folded, "autoincrement")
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

// What SQLite is told for a root page is a mark, a parse's slot, and a position in that parse's edition.
const (
	rootMark     = 1 << 30
	positionBits = 20
	maxParses    = rootMark >> positionBits

	// MaxObjects is how many a catalog may have.
	MaxObjects = 1 << positionBits
)

// A parse is as much of an edition as SQLite has parsed. Names are folded.
// It holds only that much, since it may outlast every database that has the edition.
type parse struct {
	edition uint64 // its serial. Only a parse of the current catalog's is ever given to SQLite
	slot    int32
	names   map[string]bool // of the tables and views that it has
	parents map[string]bool // whose foreign keys it has looked for
	tables  map[int32]*estimates
	views   []int32
	virtual []int32 // tables, which only a database's own parse has

	// These are for the shared ones.
	parked     [schemaSize]byte // SQLite's structure
	statements int
	trees      map[int]unique.Handle[Object] // the objects that have root pages, by their positions
}

// Reset forgets the parsed schema, and goes on with a catalog. With nil, SQLite reads the schema itself.
// All statements must have been closed.
func (c *Conn) Reset(catalog *Catalog) {
	c.m._sqlite3ResetAllSchemasOfConnection(c.m.db)
	c.m.use(catalog)
}

func (m *machine) use(catalog *Catalog) {
	if m.catalog = catalog; catalog != nil {
		m.parsed.edition = catalog.Serial
	}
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

// Use goes on with another catalog. All statements but the shared ones must have been closed.
func (c *Conn) Use(catalog *Catalog) {
	m := &c.m
	if len(m.parsed.names) > 0 {
		m.clearSchema(m.mainSchema())
		m.doubtSchema()
		m._sqlite3VtabUnlockList(m.db)
	}
	m.use(catalog)
}

// doubtSchema makes SQLite check whether it has read the schema, when it next needs that.
func (m *machine) doubtSchema() { m.set32(m.db+dbFlags, m.get32(m.db+dbFlags)&^schemaKnown) }

// setEncoding is called whenever SQLite starts on a schema, and would expire all statements. A catalog's is always UTF-8.
func (m *machine) setEncoding(db, encoding int32) {
	if m.catalog == nil {
		m._sqlite3SetTextEncoding(db, encoding)
	}
}

// clearSchema is called whenever SQLite forgets a schema, for our reasons or its own.
func (m *machine) clearSchema(schema int32) {
	if m.db != 0 && schema == m.mainSchema() {
		p := m.parsed
		if p.statements > 0 {
			panic("SQLite has dropped what shared statements point into")
		}
		clear(p.names)
		clear(p.parents)
		clear(p.tables)
		for _, tree := range p.trees {
			m.treeBytes -= tree.Value().Bytes()
		}
		clear(p.trees)
		p.views, p.virtual = p.views[:0], p.virtual[:0]
	}
	m._sqlite3SchemaClear(schema)
}

// readSchemaRows is the query with which SQLite would parse a whole schema.
func (m *machine) readSchemaRows(db, sql, callback, arg, message int32) int32 {
	if m.catalog != nil {
		return ok
	}
	return m.Xsqlite3_exec(db, sql, callback, arg, message)
}

// find stands before each of SQLite's hash tables, and parses what is about to be looked up.
func (m *machine) find(hash, key int32) int32 {
	if m.catalog == nil || m.parsing() {
		return m._sqlite3HashFind(hash, key)
	}
	schema := m.mainSchema()
	if m.get16(schema+schemaFlags)&schemaLoaded == 0 {
		return m._sqlite3HashFind(hash, key)
	}
	switch hash - schema {
	case schemaTables:
		m.need(key, false)
		return m.findTable(hash, key)
	case schemaIndexes:
		m.need(key, false)
		m.parseIndex(Fold(m.peekString(key)))
	case schemaForeignKeys:
		m.need(key, true)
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
	for _, handle := range m.catalog.Objects {
		if o := handle.Value(); o.kind == "index" && o.folded == name {
			m.parseTable(o.owner)
		}
	}
}

// parseTable parses the table or view of this name, if there is one, with its indexes and triggers.
func (m *machine) parseTable(name string) {
	p := m.parsed
	if p.names[name] {
		return
	}
	if !m.host.Progress() {
		panic(&Error{Code: interrupted})
	}
	// SQLite protects the tables that hold a virtual table's data only if it knows the virtual table.
	holds := slices.Contains(m.catalog.virtual, holderOf(name)) && name != "sqlite_sequence"
	if p.slot != ownSlot && (holds || slices.Contains(m.catalog.virtual, name)) {
		m.compiled.private = true
		return
	}
	if holds {
		m.parseTable(holderOf(name))
	}
	counts := false
	for position, handle := range m.catalog.Objects {
		o := handle.Value()
		if o.owner != name {
			continue
		}
		p.names[name] = true
		m.parseObject(&o, position)
		counts = counts || o.counts
	}
	if counts {
		m.parseTable("sqlite_sequence") // which SQLite never looks up by name
	}
	m.noteTable(name)
}

// holderOf returns the name of the virtual table whose data a table of this name could hold.
func holderOf(name string) string { return name[:max(0, strings.LastIndexByte(name, '_'))] }

func (m *machine) noteTable(name string) {
	key := m.newString(name)
	table := m._sqlite3HashFind(m.mainSchema()+schemaTables, key)
	m.Xsqlite3_free(key)
	switch p := m.parsed; {
	case table == 0:
	case m.memory[table+tableKind] == virtualTable:
		p.virtual = append(p.virtual, table)
	case m.memory[table+tableKind] == ordinaryTable:
		p.tables[table] = m.defaultEstimates(table)
	default:
		p.views = append(p.views, table)
	}
}

// parseObject hands a row to SQLite, as its own reading of a schema does. That may be in the middle of
// preparing a statement, which can't go on after a failure, so it panics with an *Error.
func (m *machine) parseObject(o *Object, position int) {
	root := "0"
	if m.catalog.Roots[position] != 0 {
		root = strconv.Itoa(rootMark | int(m.parsed.slot)<<positionBits | position)
		if _, has := m.parsed.trees[position]; !has && m.parsed.slot != ownSlot {
			m.parsed.trees[position] = m.catalog.Objects[position]
			m.treeBytes += o.Bytes()
		}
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
	p, name := m.parsed, Fold(m.peekString(parent))
	if p.parents[name] {
		return
	}
	for _, handle := range m.catalog.Objects {
		if o := handle.Value(); o.mayReference(name) {
			m.parseTable(o.owner)
		}
	}
	p.parents[name] = m.compiled == nil || !m.compiled.private // or one may have been left out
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
	if m.catalog == nil || root&rootMark == 0 || btree != m.mainBtree() {
		return root
	}
	p, position := m.locate(root)
	if objects := m.catalog.Objects; p.edition != m.catalog.Serial {
		// This panics if the database has no such object, so a program opens none that it wasn't made for.
		if o := p.trees[position]; position >= len(objects) || objects[position] != o {
			position = slices.Index(objects, o)
		}
	}
	return int32(m.catalog.Roots[position])
}

// locate returns the parse and the position that a number names, or nil if it is no root page.
func (m *machine) locate(root int32) (*parse, int) {
	slot, position := int(uint32(root-rootMark)>>positionBits), int(root&(MaxObjects-1))
	if slot >= len(m.parses) || m.parses[slot] == nil {
		return nil, 0
	}
	return m.parses[slot], position
}

func (m *machine) openCursor(btree, root, writes, keyInfo, cursor int32) int32 {
	if root = m.rootPage(btree, root); !m.admits(btree, root, writes != 0) {
		return interrupted
	}
	return m._btreeCursor(btree, root, writes, keyInfo, cursor)
}

func (m *machine) clearTable(btree, root, changes int32) int32 {
	if root = m.rootPage(btree, root); !m.admits(btree, root, true) {
		return interrupted
	}
	return m._sqlite3BtreeClearTable(btree, root, changes)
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
	if m.catalog == nil || btree != m.mainBtree() {
		return
	}
	if uint32(m.get32(cookie)) != m.catalog.Cookie {
		panic("the catalog is not that of the file")
	}
	m.set32(cookie, m.get32(m.mainSchema()+schemaCookie))
}

// SharedObjectBytes returns the memory, outside SQLite's, that c's shared statements keep in use.
func (c *Conn) SharedObjectBytes() int64 { return c.m.treeBytes }

// Modules counts the modules of virtual tables. SQLite registers some when a statement first names them.
func (c *Conn) Modules() int { return int(c.m.get32(c.m.db + dbModuleCount)) }

// Collations counts the names of collations. Parsing a schema adds those that it lacks, for good.
func (c *Conn) Collations() int { return int(c.m.get32(c.m.db + dbCollationCount)) }
