package core

// emptyDropped compiles the DELETE with which DROP TABLE begins if foreign keys are on. That fires no trigger, but
// the keys' actions would: even a table's key to itself could so change other tables. Here they don't run, and
// SQLite counts the rows that lose their parent as it does for NO ACTION.
func (m *machine) emptyDropped(parse, table, where int32) {
	m.dropping = true
	m._sqlite3DeleteFrom(parse, table, where)
	m.dropping = false
}

// skipsAction is asked about a key's ON DELETE or ON UPDATE, before that is compiled. Another table's RESTRICT still runs.
// The table's own would fail on rows that a skipped CASCADE would have taken along.
func (m *machine) skipsAction(parent, key, action int32) bool {
	const restrict = 7 // OE_Restrict, which changes no row
	return m.dropping && (action != restrict || m.get32(key+keyChild) == parent)
}
