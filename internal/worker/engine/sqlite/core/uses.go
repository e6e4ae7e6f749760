package core

// SQLite's authorizer doesn't hear of all that a statement does with a table. It misses the columns of USING and NATURAL, the rows
// that REPLACE deletes, and what a virtual table makes of a write. Nor can it tell a statement's own parts from those that the
// schema adds. This file fills those gaps where the compiler has the table in hand, and tells [Host.Use].

// What a statement does with a table, beside SQLite's own actions.
const (
	ReadTable      Action = 100 + iota // any of its rows or columns. A view has none, and reads its tables
	ReadFunction                       // a table that no schema defines, such as json_each
	Replace                            // it may delete the rows that a new one conflicts with
	WriteVirtually                     // an INSERT may also be a command that deletes
)

// askUse puts an action before the authorizer, so that a refusal ends the compilation as any other does.
func (m *machine) askUse(parse int32, action Action, table int32) {
	m._sqlite3AuthCheck(parse, int32(action), m.get32(table+tableName), 0, 0)
}

// isSenders says whether an action is one that the statement's text has asked for.
// The PRAGMA that a table-valued function prepares as it runs is not: its ReadFunction was judged where it was named.
func (m *machine) isSenders(action Action) bool {
	return m.nested == 0 && (m.inSchemas == 0 || action == Replace && m.imposesReplace)
}

// reads hears of a table that a SELECT names, or that has a column in an expression. It may be 0.
func (m *machine) reads(parse, table int32) {
	switch {
	case table == 0:
	case m.get32(table+tableFlags)&eponymous != 0:
		m.askUse(parse, ReadFunction, table)
	case m.memory[uint32(table+tableKind)] == ordinaryTable, m.memory[uint32(table+tableKind)] == virtualTable:
		m.askUse(parse, ReadTable, table)
	}
}

// authorizeColumn is needed for the table of an UPDATE, a DELETE or an upsert, which no SELECT names. A subquery's has no schema.
func (m *machine) authorizeColumn(parse, expr, schema, sources int32) {
	if op := m.memory[uint32(expr)]; schema != 0 && op == columnExpr {
		m.reads(parse, m.get32(expr+exprTable))
	}
	m._sqlite3AuthRead(parse, expr, schema, sources)
}

// compileTrigger also compiles the ON DELETE and ON UPDATE of foreign keys.
func (m *machine) compileTrigger(parse, trigger, table, onConflict int32) int32 {
	onConflict = m.policyOfTriggers(onConflict)
	outer := m.imposesReplace
	m.imposesReplace = onConflict == orReplace && m.isSenders(Replace)
	if m.imposesReplace {
		// A statement has one program for each trigger and policy, and the schema's own REPLACE may need another. SQLite
		// tells them apart by the whole number, and compiles by its lowest byte.
		onConflict |= 1 << 8
	}
	m.inSchemas++
	program := m._getRowTrigger(parse, trigger, table, onConflict)
	m.inSchemas--
	m.imposesReplace = outer
	return program
}

func (m *machine) checkKeys(parse, table, oldRow, newRow, changed, changesRowID int32) {
	m.inSchemas++
	m._sqlite3FkCheck(parse, table, oldRow, newRow, changed, changesRowID)
	m.inSchemas--
}

// checkConstraints compiles those of a new or changed row. A build without the pre-update hook would write over some rows
// of a table WITHOUT ROWID, and not say so.
func (m *machine) checkConstraints(parse, table, entries, rows, indexes, newRow, oldRow, changesKey, onConflict, ignore, mayReplace, changed, upsert int32) {
	m.set32(mayReplace, 0)
	first := m.get32(m.get32(parse+parseStmt) + stmtOpCount)
	m._sqlite3GenerateConstraintChecks(parse, table, entries, rows, indexes, newRow, oldRow, changesKey, onConflict, ignore, mayReplace, changed, upsert)
	if m.get32(mayReplace) != 0 {
		m.askUse(parse, Replace, table)
		m.barSilentDeletions(parse, table, onConflict, first)
	}
}

func (m *machine) writeVirtualTable(parse, table int32) {
	m.askUse(parse, WriteVirtually, table)
	if m.imposesReplace {
		m.askUse(parse, Replace, table)
	}
	m._sqlite3VtabMakeWritable(parse, table)
}
