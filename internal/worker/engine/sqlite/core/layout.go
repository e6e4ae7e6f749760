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
	opP3 = 12

	// VdbeCursor and BtCursor
	cursorSeekResult = 28
	cursorBtCursor   = 36
	btCursorBtree    = 8
	btCursorRoot     = 64
)

func (m *machine) mainBtree() int32 { return m.get32(m.get32(m.db+dbDatabases) + databaseBtree) }
