package core

import "math"

// These are like those of corrections.go, for bugs that would store something wrong.

// makeInteger gives a real number the affinity of a numeric column. SQLite 3.55.0 leaves minus zero, which JavaScript
// makes of -amount, as a real: an INTEGER column stores that, and a STRICT one refuses it.
func (m *machine) makeInteger(value, fromText int32) {
	const minusZero = math.MinInt64
	if m.get16(value+valueFlags)&isReal != 0 && m.get64(value) == minusZero {
		m.set64(value, 0)
	}
	m._sqlite3VdbeIntegerAffinity(value, fromText)
}

// columnsOfNewTable returns the columns of a CREATE TABLE AS. One that will be declared NUM stores its first rows
// as it will store later ones. Otherwise an UPDATE would change their types behind its indexes' back.
func (m *machine) columnsOfNewTable(parse, query, affinity int32) int32 {
	const numericAffinity = 'C'
	table := m._sqlite3ResultSetOfSelect(parse, query, affinity)
	for i := int32(0); table != 0 && i < int32(m.get16(table+tableColumnCount)); i++ {
		if at := m.get32(table+tableColumns) + i*columnSize + columnAffinity; m.memory[at] == flexibleAffinity {
			m.memory[at] = numericAffinity
		}
	}
	return table
}

// A value from json() has a subtype, which its row doesn't keep. These hide it from the expressions of indexes, checks
// and generated columns, which must give for a new row what they will give for the stored one.

func (m *machine) codeArguments(function, parse, list, target, source, flags int32) {
	const seesSubtypes = 0x100000 // SQLITE_SUBTYPE
	outer := m.hidesSubtypes
	m.hidesSubtypes = outer || m.get32(function+functionFlags)&seesSubtypes != 0
	m._sqlite3ExprCodeExprList(parse, list, target, source, flags)
	m.hidesSubtypes = outer
}

func (m *machine) codeGeneratedColumn(parse, table, column, target int32) {
	if m.keepStored(parse, table, column, target) {
		return
	}
	outer := m.hidesSubtypes
	m.hidesSubtypes = true
	m._sqlite3ExprCodeGeneratedColumn(parse, table, column, target)
	m.hidesSubtypes = outer
}

// readNewColumn returns the register to read. It makes a copy, so that triggers still see the subtype.
func (m *machine) readNewColumn(parse, register, spare int32) int32 {
	if !m.hidesSubtypes {
		return register
	}
	m._sqlite3VdbeAddOp3(m.get32(parse+parseStmt), opShallowCopy, register, spare, 0)
	m._sqlite3VdbeAddOp3(m.get32(parse+parseStmt), opClearSubtype, spare, 0, 0)
	return spare
}

// readNewGenerated leaves a virtual column its subtype, since that is computed again at each read.
func (m *machine) readNewGenerated(parse, column, register int32) {
	if m.hidesSubtypes && m.memory[column+columnFlags]&isVirtual == 0 {
		m._sqlite3VdbeAddOp3(m.get32(parse+parseStmt), opClearSubtype, register, 0, 0)
	}
}

// codeSelectStep compiles a trigger's SELECT as any other, and then takes out the returning of its rows. Told that they
// are to be discarded, SQLite would ignore ORDER BY, which with a LIMIT decides the rows that can RAISE.
func (m *machine) codeSelectStep(parse, query, destination int32) int32 {
	const toOutput = 7 // SRT_Output
	m.memory[destination] = toOutput
	stmt := m.get32(parse + parseStmt)
	first := m.get32(stmt + stmtOpCount)
	failed := m._sqlite3Select(parse, query, destination)
	for i := first; i < m.get32(stmt+stmtOpCount); i++ {
		if m.memory[m.get32(stmt+stmtOps)+i*opSize] == opResultRow {
			m._sqlite3VdbeChangeToNoop(stmt, i)
		}
	}
	return failed
}

// recheckTarget returns where an instruction jumps in the copy of a unique key's check, of which so many are left.
// A jump to the check's end means a conflict, and SQLite would send it where those go that mean none.
func (m *machine) recheckTarget(stmt, offset, left, old, target int32) int32 {
	if target != old && old == offset/opSize+left {
		return m.get32(stmt+stmtOpCount) + left
	}
	return target
}

// mayCopyIndex says whether INSERT ... SELECT * may copy one index into another. The key of a table
// WITHOUT ROWID is no match for another index on the same columns.
func (m *machine) mayCopyIndex(to, from int32) int32 {
	const origin, primaryKey = 3, 2 // idxType
	if (m.memory[to+indexFlags]&origin == primaryKey) != (m.memory[from+indexFlags]&origin == primaryKey) {
		return 0
	}
	return m._xferCompatibleIndex(to, from)
}

// deleteKey compiles the deletion of a row's key. An UPDATE leaves a key that is unchanged, unless the table refers
// to itself: the check of that would find the key while its row is gone.
func (m *machine) deleteKey(index, stmt, opcode, cursor, key, unlessEqualTo int32) int32 {
	if table := m.get32(index + indexTable); unlessEqualTo != 0 {
		for reference := m._sqlite3FkReferences(table); reference != 0; reference = m.get32(reference + keyNext) {
			if m.get32(reference+keyChild) == table {
				unlessEqualTo = 0
			}
		}
	}
	return m._sqlite3VdbeAddOp3(stmt, opcode, cursor, key, unlessEqualTo)
}

// writesRowByRow says whether a loop is that of a write with triggers or foreign keys. Those may change a row after
// it was found in a partial index, so that index's condition says nothing of its columns.
func writesRowByRow(flags int32) bool {
	const onePass, manyRows = 4, 8 // WHERE_ONEPASS_DESIRED and WHERE_ONEPASS_MULTIROW
	return flags&(onePass|manyRows) == onePass
}

func (m *machine) takeAsConstants(flags, parse, index, condition, mask, cursor, source int32) {
	if !writesRowByRow(flags) {
		m._wherePartIdxExpr(parse, index, condition, mask, cursor, source)
	}
}

// forgetDeletedCell keeps a cursor from reading the next key from the overflow pages of the one that it deleted.
func (m *machine) forgetDeletedCell(cursor int32) {
	const flags, knowsKey, knowsOverflow = 1, 2, 4
	m.memory[cursor+flags] &^= knowsKey | knowsOverflow
}
