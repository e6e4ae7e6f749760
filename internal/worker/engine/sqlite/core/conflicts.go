package core

import "fmt"

// A statement's policy on conflicts gets around triggers in two ways. It overrides the policies of their own writes, and
// REPLACE deletes a row without firing them. Neither holds for a sender who may not change the schema, and nor does a third way: see findTriggers.

// SQLite's numbers for the policies.
const (
	orAbort       = 2
	orFail        = 3
	orIgnore      = 4
	orReplace     = 5
	defaultPolicy = 11 // each write and each constraint has its own
)

func (m *machine) compilesLimited() bool {
	return m.nested == 0 && m.inSchemas == 0 && m.host.Limited()
}

// policyOfTriggers returns the one that a write imposes on its triggers. ABORT and ROLLBACK only refuse more.
func (m *machine) policyOfTriggers(onConflict int32) int32 {
	if (onConflict == orFail || onConflict == orIgnore || onConflict == orReplace) && m.compilesLimited() {
		return defaultPolicy
	}
	return onConflict
}

// barSilentDeletions follows the checks of a row's constraints, which begin at the instruction first. It has the
// statement fail where those would delete a row without firing its DELETE triggers.
func (m *machine) barSilentDeletions(parse, table, first int32) {
	const refused = 23 // SQLITE_AUTH
	if !m.compilesLimited() || Switches(m.get64(m.db+dbSwitches))&RecursiveTriggers != 0 || m._sqlite3TriggersExist(parse, table, deleteToken, 0, 0) == 0 {
		return
	}
	message := m.newString(fmt.Sprintf("REPLACE would delete a row of %.255s without firing its DELETE triggers, and the token lacks the right to change the schema: "+
		"use ON CONFLICT DO UPDATE, or DELETE the row first", m.peekString(m.get32(table+tableName))))
	defer m.Xsqlite3_free(message)
	stmt := m.get32(parse + parseStmt)
	op := func(i int32) []byte { return m.bytes(m.get32(stmt+stmtOps)+i*opSize, opSize) }
	for i, end := first, m.get32(stmt+stmtOpCount); i < end; i++ {
		if op(i)[0] != opDelete || op(i)[opP2]&p5Updates != 0 { // an upsert's own UPDATE has that flag here
			continue
		}
		m._sqlite3BeginWriteOperation(parse, 1, 0) // the row's keys are gone by then, which must be undone
		last := m.get32(stmt + stmtOpCount)
		m._sqlite3HaltConstraint(parse, refused, orAbort, message, 0, 0)
		if m.get32(stmt+stmtOpCount) > last { // or memory has run out
			deletion := [opSize]byte(op(i))
			copy(op(i), op(last))
			copy(op(last), deletion[:])
			m._sqlite3VdbeChangeToNoop(stmt, last)
		}
	}
}

// findTriggers comes before an UPDATE's changes are looked at. A trigger on UPDATE OF goes by their names, and would miss
// an INTEGER PRIMARY KEY that is set as rowid. So a limited sender's change gets the column's own name.
func (m *machine) findTriggers(parse, table, event, changes, timing int32) int32 {
	const itemName = firstItem + 4
	key := int32(int16(m.get16(table + tableKey)))
	for i := int32(0); changes != 0 && key >= 0 && i < m.get32(changes) && m.compilesLimited(); i++ {
		at := changes + itemName + i<<4
		if name := m.get32(at); name == 0 || m._sqlite3IsRowid(name) == 0 || m._sqlite3ColumnIndex(table, name) >= 0 {
			continue
		}
		if own := m._sqlite3DbStrDup(m.db, m.get32(m.get32(table+tableColumns)+key*columnSize)); own != 0 { // or the compilation fails
			m._sqlite3DbFree(m.db, m.get32(at))
			m.set32(at, own)
		}
	}
	return m._sqlite3TriggersExist(parse, table, event, changes, timing)
}
