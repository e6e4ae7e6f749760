package core

import "math"

// These mend bugs of the embedded release of SQLite. Each can go once its test passes on plain SQLite.

// omitOrderBy drops an ORDER BY that the query around a subquery has no use for. It keeps that of a CTE with
// other users, which would share its unsorted rows and take them for sorted.
func (m *machine) omitOrderBy(source, parse, subquery int32) {
	if m.memory[source+firstSourceFlags]&isCTE == 0 || m.get32(m.get32(source+firstSourceCTE)+cteUses) < 2 {
		m._selectOmitOrderBy(parse, subquery)
	}
}

// makeInteger gives a real number the affinity of a numeric column. SQLite 3.55.0 leaves minus zero, which JavaScript
// makes of -amount, as a real: an INTEGER column stores that, and a STRICT one refuses it.
func (m *machine) makeInteger(value, fromText int32) {
	const minusZero = math.MinInt64
	if m.get16(value+valueFlags)&isReal != 0 && m.get64(value) == minusZero {
		m.set64(value, 0)
	}
	m._sqlite3VdbeIntegerAffinity(value, fromText)
}

// seekScans are a way to look up the values of an IN, with which min() and NULLS LAST come out wrong.
// Without them each value takes one search of the index.
const seekScans = false

// A windowSkip is the test by which a window's functions pass over the leading rows that are in no frame.
type windowSkip struct{ stmt, opcode, counter int32 }

// stepWindow compiles the passing of a row to the functions of a window. It counts a skipped row once.
// SQLite counts it for each function whose FILTER lets it in.
func (m *machine) stepWindow(code, window, cursor, inverse, registers int32) {
	outer := m.windowSkip
	m.windowSkip = windowSkip{}
	m._windowAggStep(code, window, cursor, inverse, registers)
	if s := m.windowSkip; s.stmt != 0 {
		m._sqlite3VdbeAddOp3(s.stmt, s.opcode, s.counter, m.get32(s.stmt+stmtOpCount)+1, 1)
	}
	m.windowSkip = outer
}

func (m *machine) skipWindowRow(stmt, opcode, counter, target, _ int32) int32 {
	m.windowSkip = windowSkip{stmt, opcode, counter}
	return m._sqlite3VdbeAddOp3(stmt, opcode, counter, target, 0)
}

// planOr lists the ways to search a table once for each side of an OR. On the left of a RIGHT JOIN there are none,
// since SQLite would take the rows that such a search leaves out for rows with no match.
func (m *machine) planOr(builder int32, prerequisites, unusable int64) int32 {
	if m.memory[m.plannedSource(builder)+firstSourceJoin]&leftOfRightJoin != 0 {
		return ok
	}
	return m._whereLoopAddOr(builder, prerequisites, unusable)
}

// indexesList says whether the list of an IN may be put in an index. It may not if the left side is of text but can
// hold numbers, as a FULL JOIN's USING column can: the index would compare those as text.
func (m *machine) indexesList(left, parse, in, level int32) int32 {
	const textAffinity = 'B'
	if m._sqlite3ExprAffinity(left) == textAffinity && m._sqlite3ExprTextMayBeNumeric(left) != 0 {
		return 0
	}
	return m._exprIsConst(parse, in, level)
}

// asColumn returns an expression's kind, taking a column that an aggregate query reads for a plain one.
func (m *machine) asColumn(expr, kind int32) int32 {
	const aggregateColumn = columnExpr + 2
	if kind == aggregateColumn && m.get32(expr+exprTable) != 0 {
		return columnExpr
	}
	return kind
}

// loopForAggregates begins the loop that feeds aggregates. For a lone DISTINCT one it may skip repeated values,
// unless there is a FILTER, which may take only a later row of a value.
func (m *machine) loopForAggregates(aggregates, parse, from, where, order, distinct, query, flags, extra int32) int32 {
	const hasFilter = 1 << 24 // EP_WinFunc
	if flags&forDistinctAggregate != 0 && m.get32(m.get32(m.get32(aggregates+aggregateFunctions))+exprFlags)&hasFilter != 0 {
		distinct, flags = 0, flags&^forDistinctAggregate
	}
	return m._sqlite3WhereBegin(parse, from, where, order, distinct, query, flags, extra)
}

// termsAgree says whether each term of a compound has its column's affinity, which the column then keeps.
// SQLite 3.55.0 makes casts to REAL a column of NUM, where 3.0 becomes 3 and divides as an integer.
func (m *machine) termsAgree(first, item, column int32) bool {
	for term := first; term != 0; term = m.get32(term + selectNext) {
		if m._sqlite3ExprAffinity(m.get32(m.get32(term+selectResults)+firstItem+item)) != int32(m.memory[column+columnAffinity]) {
			return false
		}
	}
	return true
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
