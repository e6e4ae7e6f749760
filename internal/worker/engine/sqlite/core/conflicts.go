package core

import "fmt"

// A statement's policy on conflicts gets around triggers in three ways. It overrides the policies of their own writes, REPLACE deletes
// a row without firing them, and it replaces a NULL that they have judged. None holds for a sender who may not change the schema,
// and nor does a fourth way: see firesOn. Such a sender's REPLACE does reach triggers, but there it deletes only what that sender could.

// SQLite's numbers for the policies.
const (
	orAbort       = 2
	orFail        = 3
	orIgnore      = 4
	orReplace     = 5
	defaultPolicy = 11 // each write and each constraint has its own
)

// servesLimited says whether such a sender's statement is being compiled, or a trigger that it fires.
func (m *machine) servesLimited() bool { return m.nested == 0 && m.host.Limited() }

func (m *machine) compilesLimited() bool { return m.inSchemas == 0 && m.servesLimited() }

// policyOfTriggers returns the one that a write imposes on its triggers. ABORT and ROLLBACK only refuse more.
func (m *machine) policyOfTriggers(onConflict int32) int32 {
	if (onConflict == orFail || onConflict == orIgnore) && m.compilesLimited() {
		return defaultPolicy
	}
	return onConflict
}

// barSilentDeletions follows the checks of a row's constraints, which begin at the instruction first. It has the
// statement fail where those would delete a row without firing its DELETE triggers. Only a trigger that says REPLACE itself may do that.
func (m *machine) barSilentDeletions(parse, table, onConflict, first int32) {
	const refused = 23 // SQLITE_AUTH
	if !m.servesLimited() || onConflict == orReplace && !m.isSenders(Replace) ||
		Switches(m.get64(m.db+dbSwitches))&RecursiveTriggers != 0 || m._sqlite3TriggersExist(parse, table, deleteToken, 0, 0) == 0 {
		return
	}
	message := m.newString(fmt.Sprintf("REPLACE would delete a row of %.255s without firing its DELETE triggers, and the token lacks the right to change the schema: "+
		"use ON CONFLICT DO UPDATE, or DELETE the row first", m.peekString(m.get32(table+tableName))))
	defer m.Xsqlite3_free(message)
	stmt := m.get32(parse + parseStmt)
	op := func(i int32) []byte { return m.bytes(m.get32(stmt+stmtOps)+i*opSize, opSize) }
	for i, end := first, m.get32(stmt+stmtOpCount); i < end; i++ {
		// An upsert's own UPDATE has that flag here, and its subqueries delete from sorters, which are no tables.
		if op(i)[0] != opDelete || op(i)[opP4Type] != p4Table || op(i)[opP2]&p5Updates != 0 {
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

// policyForNull returns the one for a NULL in a NOT NULL column. REPLACE would store the default, which no BEFORE trigger has seen,
// and which a trigger's own write hasn't asked for.
func (m *machine) policyForNull(parse, table, oldRow, onConflict int32) int32 {
	const before = 1 // TRIGGER_BEFORE
	if onConflict != orReplace || !m.servesLimited() {
		return onConflict
	}
	if m.imposesReplace {
		return orAbort
	}
	event, timing := int32(insertToken), m.allocate(4)
	defer m.Xsqlite3_free(timing)
	if oldRow != 0 {
		event = updateToken
	}
	if m._sqlite3TriggersExist(parse, table, event, 0, timing) == 0 || m.get32(timing)&before == 0 {
		return orReplace
	}
	return orAbort
}

// firesOn says whether a trigger on UPDATE OF some columns does so for some changes. SQLite goes by their names, of which a rowid has up to four.
func (m *machine) firesOn(table, columns, changes int32) int32 {
	const firstName, nameSize = 4, 4                  // of an IdList
	const firstChange, changeSize = firstItem + 4, 16 // the name of each
	hasRowID := func(list, first, size int32) bool {
		for i := range m.get32(list) {
			name := m.get32(list + first + i*size)
			if name == 0 {
				continue
			}
			if column := m._sqlite3ColumnIndex(table, name); column < 0 && m._sqlite3IsRowid(name) != 0 || column >= 0 && column == int32(int16(m.get16(table+tableKey))) {
				return true
			}
		}
		return false
	}
	return bit(m._checkColumnOverlap(columns, changes) != 0 ||
		m.compilesLimited() && hasRowID(columns, firstName, nameSize) && hasRowID(changes, firstChange, changeSize))
}
