package core

// Where SQLite 3.54.1 keeps the fields that the hooks use, in bytes from the start of each structure.
// They are read off the generated code. A test checks the version, and the tests that compare
// tenants with plain SQLite fail if one is wrong.
const (
	// sqlite3
	dbDatabases    = 16 // aDb, whose first is the main one
	dbChanges      = 104
	dbTotalChanges = 112

	// Db
	databaseBtree = 4

	// FuncDef
	functionFlags = 4
	functionData  = 8

	// VdbeOp
	opP4Type = 1
	opP3     = 12
	p4Table  = 251 // a value of the first

	// VdbeCursor and BtCursor
	cursorSeekResult  = 28
	cursorBtCursor    = 36
	btCursorBtree     = 8
	btCursorRoot      = 64
	btCursorPayload   = 40
	btCursorLocalSize = 48
	btCursorState     = 0
	cursorValid       = 0 // a value of the last

	// BtreePayload
	payloadKey      = 0
	payloadKeySize  = 8
	payloadData     = 16
	payloadDataSize = 28
)

func (m *machine) mainBtree() int32 { return m.get32(m.get32(m.db+dbDatabases) + databaseBtree) }
