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
