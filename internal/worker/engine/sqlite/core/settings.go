package core

// An Option is one of sqlite3_db_config's.
type Option int32

// The options that Paddock sets.
const (
	ForeignKeys      Option = 1002
	Defensive        Option = 1010
	QuotedStringsDML Option = 1013
	QuotedStringsDDL Option = 1014
	TrustedSchema    Option = 1017
)

// Set turns an option on or off.
func (c *Conn) Set(option Option, on bool) {
	m := &c.m
	args := m.push()
	m.set32(args, bit(on))
	m.Xsqlite3_db_config(m.db, int32(option), args)
	m.pop()
}

// LimitAttached bounds the databases that may be attached.
func (c *Conn) LimitAttached(count int32) { c.m.Xsqlite3_limit(c.m.db, 7, count) }

// LimitLength bounds the bytes of a string, blob or row.
func (c *Conn) LimitLength(bytes int32) { c.m.Xsqlite3_limit(c.m.db, 0, bytes) }

// HeapUsed returns the bytes that SQLite has allocated now.
func (c *Conn) HeapUsed() int64 { return int64(c.m.get32(heapUsed)) }

// LimitHeap bounds the bytes that SQLite may allocate.
func (c *Conn) LimitHeap(bytes int64) {
	c.m.Xsqlite3_hard_heap_limit64(bytes)
	c.m.Xsqlite3_soft_heap_limit64(bytes) // or it would stay at the lowest so far
}

// Boolean reads the argument of a PRAGMA that is a switch.
func (c *Conn) Boolean(arg string) bool {
	m := &c.m
	text := m.newString(arg)
	defer m.Xsqlite3_free(text)
	return m._sqlite3GetBoolean(text, 0) != 0
}

// SetCaseSensitiveLike does what the PRAGMA does, in a way that can be undone. The PRAGMA replaces
// like() by a function that isn't marked deterministic, so that a schema which uses it in an index or
// a generated column no longer parses. This changes the function in place.
func (c *Conn) SetCaseSensitiveLike(on bool) {
	m := &c.m
	if m.likeRules == 0 {
		m.likeRules = m.newString("%_\x00\x00")
	}
	const ignoresCaseAt = 3
	m.memory[m.likeRules+ignoresCaseAt] = byte(bit(!on))
	for _, args := range []int32{2, 3} {
		function := m.like(args)
		m.set32(function+functionData, m.likeRules)
		m.set32(function+functionFlags, m.get32(function+functionFlags)&^caseSensitive|bit(on)*caseSensitive)
	}
	m._sqlite3ExpirePreparedStatements(m.db, 0)
}

const caseSensitive = 0x8 // one of a function's flags

// like returns the function of that name.
func (m *machine) like(args int32) int32 {
	const utf8 = 1
	name := m.push()
	defer m.pop()
	copy(m.memory[name:], "like\x00")
	return m._sqlite3FindFunction(m.db, name, args, utf8, 0)
}

// Switches has a bit for each [Option], and for each PRAGMA that is on or off. They are SQLite's own numbers, but for the last.
type Switches uint64

// The switches that a stream may set.
const (
	IgnoresChecks     Switches = 0x200
	ReversesOrder     Switches = 0x1000
	RecursiveTriggers Switches = 0x2000
	ChecksKeys        Switches = 0x4000
	AutomaticIndexes  Switches = 0x8000
	DefersKeys        Switches = 0x80000
	QueryOnly         Switches = 0x100000
	LegacyAlter       Switches = 0x4000000
	CaseSensitiveLike Switches = 1 << 63
)

// Switches returns those that are on, as SQLite itself has them.
func (c *Conn) Switches() Switches {
	m := &c.m
	on := Switches(m.get64(m.db + dbSwitches))
	if m.get32(m.like(2)+functionFlags)&caseSensitive != 0 {
		on |= CaseSensitiveLike
	}
	return on
}

// HasBrokenKeys says whether the open transaction has put off the failure of a foreign key.
func (c *Conn) HasBrokenKeys() bool {
	const deferredKeys = 10 // SQLITE_DBSTATUS_DEFERRED_FKS
	m := &c.m
	out := m.push()
	defer m.pop()
	m.Xsqlite3_db_status(m.db, deferredKeys, out, out+4, 0)
	return m.get32(out) != 0
}
