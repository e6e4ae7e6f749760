// Package core is Paddock's build of SQLite, and a thin interface to it.
//
// sqlite3.go is generated: it is SQLite as translated to Go by the module go-sqlite3-wasm, with the
// hooks that gen/edits.go lists. The other files are those hooks, and the interface. Some of them read
// and write SQLite's structures, at the offsets in layout.go.
//
// A call may panic with [ErrTooDeep], [ErrNoMemory], an *[Error], or whatever the [Host] panics with.
// A bug in SQLite may cause a fault, so the caller must have set debug.SetPanicOnFault. After any panic the
// connection is good only for closing.
package core

import (
	"strings"
)

//go:generate go run ./gen

// A Host is all that a connection can reach.
type Host interface {
	// Open returns a file of the given kind.
	Open(FileKind) File
	// Progress is called about every thousand steps of SQLite's virtual machine. False ends the statement.
	Progress() bool
	// Grow is asked before the memory grows by so many bytes. False makes the call panic with [ErrNoMemory].
	Grow(bytes int64) bool
	// Authorize is asked about each part of each statement that SQLite prepares. The strings are valid
	// during the call.
	Authorize(action Action, name, arg, database string) Verdict
	// Use is asked first about the parts that the statement's own text causes, through views too, and also about [ReadTable]
	// and the actions after it. It isn't asked about those of triggers, foreign keys or virtual tables' own statements.
	Use(action Action, name, arg string) bool
	// Limited says whether the sender of the statement that is being prepared may not change the schema: see conflicts.go.
	Limited() bool
	// Selects hears that a statement which is being prepared has a SELECT from a table, or searches a virtual one,
	// perhaps in a view or a trigger. What virtual tables run for themselves doesn't count.
	// A table is opaque if an [Order] can't follow how its rows depend on rowids.
	Selects(opaque bool)
	// Quoting returns that of the running statement.
	Quoting() Quoting
	// Statistics returns those of a table, whose name is folded, in the current [Catalog]'s database.
	// They are valid until the next call.
	Statistics(table string) Statistics
	// Chance returns what replaces SQLite's own clock and choices, or nil.
	Chance() Chance
}

// An Action is a part of a statement: https://sqlite.org/c3ref/c_alter_table.html.
type Action int32

// The actions that Paddock tells apart.
const (
	CreateIndex        Action = 1
	CreateTable        Action = 2
	CreateTempTrigger  Action = 5
	CreateTrigger      Action = 7
	CreateView         Action = 8
	Delete             Action = 9
	DropTable          Action = 11
	Insert             Action = 18
	Pragma             Action = 19
	Read               Action = 20
	Select             Action = 21
	Transaction        Action = 22
	Update             Action = 23
	Attach             Action = 24
	AlterTable         Action = 26
	CreateVirtualTable Action = 29
	Function           Action = 31
	Savepoint          Action = 32
	Recursive          Action = 33
)

// A Verdict is the answer to an Action.
type Verdict int32

// The verdicts.
const (
	Allow Verdict = iota
	Deny
	Ignore
)

// A Conn is a connection to the host's main file. One goroutine uses it at a time.
type Conn struct{ m machine }

// Open returns a new connection.
func Open(host Host) (*Conn, error) {
	c := &Conn{}
	m := &c.m
	m.host = host
	m.parsed = m.newParse()
	if err := m.start(); err != nil {
		return nil, err
	}
	const readWrite, create, extendedCodes = 0x2, 0x4, 0x2000000
	name, out := m.newString("main"), m.push()
	code := m.Xsqlite3_open_v2(name, out, readWrite|create|extendedCodes, 0)
	m.db = m.get32(out)
	m.pop()
	m.Xsqlite3_free(name)
	if err := m.check(code); err != nil {
		c.Close()
		return nil, err
	}
	m.Xsqlite3_progress_handler_go(m.db, 1000)
	m.Xsqlite3_set_authorizer_go(m.db, 1)
	m.addFunctions()
	return c, nil
}

// Close frees the connection, in whatever state it is. It runs none of SQLite's code, so nothing is
// committed or rolled back.
func (c *Conn) Close() { c.close(false) }

// Retire is Close for a connection whose [Conn.AddressSpace] has never had its protection changed. Its memory may be used again.
func (c *Conn) Retire() { c.close(true) }

func (c *Conn) close(sound bool) {
	for _, f := range c.m.files {
		if f != nil {
			_ = f.Close() // nobody needs its content
		}
	}
	c.m.stop(sound)
}

// Memory returns the bytes that the connection has used so far. That never falls.
func (c *Conn) Memory() int64 { return int64(len(c.m.memory)) - int64(c.m.stackMark-stackAt) - dataAt }

// AddressSpace returns all that the connection's memory may grow into.
func (c *Conn) AddressSpace() []byte { return c.m.memory[:MaxMemory] }

// Heap returns the larger part of SQLite's heap.
func (c *Conn) Heap() []byte { return c.m.memory[heapAt:] }

func (m *machine) progress(int32) int32 {
	return bit((m.catalog == nil || !m.parsing()) && !m.host.Progress()) // a table is parsed whole or not at all
}

func (m *machine) authorize(_, action, name, arg, database, _ int32) int32 {
	what, first, second := Action(action), m.peekString(name), m.peekString(arg)
	switch {
	case m.isSenders(what) && !m.host.Use(what, first, second):
		return int32(Deny)
	case what >= ReadTable:
		return int32(Allow)
	}
	return int32(m.host.Authorize(what, first, second, m.peekString(database)))
}

// selectFrom finds a table that a SELECT names.
func (m *machine) selectFrom(parse, flags, source int32) int32 {
	table := m._sqlite3LocateTableItem(parse, flags, source)
	m.selects(table)
	m.reads(parse, table)
	return table
}

// learnColumns expands a view's SELECT for its columns alone. A statement that runs the SELECT expands it again.
func (m *machine) learnColumns(parse, table int32) int32 {
	return m.unnest(m.nest()._sqlite3ViewGetColumnNames(parse, table))
}

// planVirtualTable plans any search of one, also that of an UPDATE or a DELETE.
func (m *machine) planVirtualTable(builder int32, prerequisites, unusable int64) int32 {
	m.selects(m.plannedTable(builder))
	return m._whereLoopAddVirtual(builder, prerequisites, unusable)
}

func (m *machine) selects(table int32) {
	if table != 0 && m.nested == 0 && !m.parsing() && m.get32(table+tableFlags)&eponymous == 0 {
		m.host.Selects(m.memory[uint32(table+tableKind)] == virtualTable || m.peekString(m.get32(table+tableName)) == "sqlite_sequence")
	}
}

func bit(b bool) int32 {
	if b {
		return 1
	}
	return 0
}

// An Error is SQLite's own.
type Error struct {
	Code    int // extended: https://sqlite.org/rescode.html
	Message string
}

func (e *Error) Error() string { return e.Message }

// SQLite's result codes, as far as they matter here.
const (
	ok          = 0
	Busy        = 5
	NoMemory    = 7
	ReadOnly    = 8
	interrupted = 9
	ioError     = 10
	notFound    = 12
	cantOpen    = 14
	TooBig      = 18
	Constraint  = 19
	row         = 100
	done        = 101
)

// check returns the error for a call's result.
func (m *machine) check(code int32) error {
	if code == ok {
		return nil
	}
	message := m.Xsqlite3_errmsg(m.db)
	if m.Xsqlite3_errcode(m.db) != code {
		message = m.Xsqlite3_errstr(code)
	}
	return &Error{Code: int(code), Message: strings.Clone(m.peekString(message))}
}

// Exec runs statements up to the first error.
func (c *Conn) Exec(sql string) error {
	m := &c.m
	text := m.newString(sql)
	code := m.Xsqlite3_exec(m.db, text, 0, 0, 0)
	m.Xsqlite3_free(text)
	return m.check(code)
}

// InTransaction says whether a transaction has begun and not ended.
func (c *Conn) InTransaction() bool { return c.m.memory[c.m.db+dbAutocommit] == 0 }

// HasWritten says whether the open transaction has, to the main database or the temporary one.
func (c *Conn) HasWritten() bool {
	const writing = 2
	return c.m.Xsqlite3_txn_state(c.m.db, 0) == writing
}

// Counts are what last_insert_rowid(), changes() and total_changes() return.
type Counts struct{ LastRowID, Changes, TotalChanges int64 }

// Counts returns the connection's.
func (c *Conn) Counts() Counts {
	m := &c.m
	return Counts{m.Xsqlite3_last_insert_rowid(m.db), m.get64(m.db + dbChanges), m.get64(m.db + dbTotalChanges)}
}

// SetCounts replaces them.
func (c *Conn) SetCounts(counts Counts) {
	m := &c.m
	m.Xsqlite3_set_last_insert_rowid(m.db, counts.LastRowID)
	m.set64(m.db+dbChanges, counts.Changes)
	m.set64(m.db+dbTotalChanges, counts.TotalChanges)
}

// DropCache forgets the pages that the connection has read. It must not be reading.
func (c *Conn) DropCache() {
	const resetCache = 42
	c.m.Xsqlite3_file_control(c.m.db, 0, resetCache, 0)
}
