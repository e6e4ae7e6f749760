package core

import (
	"math"
	"math/bits"
	"strings"
)

// These are like those of corrections.go, for window functions.

// selectUnderWindow makes the subquery that feeds a window's functions, and computes those of other windows.
// A constant integer in its GROUP BY becomes NULL, or it would be read again as the number of a column.
// A window of the same order goes next, so that both see tied rows alike.
func (m *machine) selectUnderWindow(window, parse, results, from, where, group, having, order, flags, limit int32) int32 {
	safe := m._exprListAppendList(parse, 0, group, 1)
	m._sqlite3ExprListDelete(m.db, group)
	query := m._sqlite3SelectNew(parse, results, from, where, safe, having, order, flags, limit)
	for i := int32(0); query != 0 && i < m.get32(results); i++ {
		if call := m.item(results, i); m.memory[call] == functionExpr && m.get32(call+exprFlags)&hasWindow != 0 {
			other := m.get32(call + exprTable)
			same := func(list int32) bool {
				return m._sqlite3ExprListCompare(m.get32(window+list), m.get32(other+list), -1) == 0
			}
			const filterOnly = 167 // TK_FILTER
			if m.memory[other+windowOrder+4] != filterOnly && same(windowPartition) && same(windowOrder) {
				m.linkWindow(query, other)
				break
			}
		}
	}
	return query
}

const hasWindow = 1 << 24 // EP_WinFunc, which an aggregate has for a FILTER

func (m *machine) linkWindow(query, window int32) {
	if m.get32(window+windowLink) == 0 {
		m._sqlite3WindowLink(query, window)
	}
}

// findWindow returns a named window. The first of a WINDOW clause may be based on a later one, which SQLite ignores.
// While a schema is read it isn't looked for, since an error there would cost the whole database.
func (m *machine) findWindow(parse, windows, name int32) int32 {
	window := m._windowFind(parse, windows, name)
	if window != 0 && m.get32(window+windowBase) != 0 && m.memory[m.db+dbInitBusy] == 0 {
		if m._sqlite3StrICmp(m.get32(window+windowBase), m.get32(window+windowName)) == 0 {
			windows = 0
		}
		m._sqlite3WindowChain(parse, window, windows)
	}
	return window
}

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

// readUnderWindow turns an expression into a column of that subquery. A column has no subtype, so one with the JSON
// of an aggregate is passed through json() if a function would otherwise take it for a string.
func (m *machine) readUnderWindow(walker, expr int32) int32 {
	const aggregate, prune = columnExpr + 1, 1
	isJSON := m.get32(expr+exprFlags)&subtypeMatters != 0 && m.memory[expr] == aggregate && strings.HasPrefix(Fold(m.peekString(m.get32(expr+exprName))), "json_group_")
	if next := m._selectWindowRewriteExprCb(walker, expr); !isJSON || m.memory[expr] != columnExpr {
		return next
	}
	m.call(m.get32(walker), "json", expr)
	return prune
}

func (m *machine) copyOf(expr int32) int32 {
	duplicate := m._sqlite3ExprDup(m.db, expr, 0)
	if duplicate == 0 {
		panic(ErrNoMemory)
	}
	return duplicate
}

// call turns a column c into function(c).
func (m *machine) call(parse int32, function string, column int32) {
	const utf8, isLeaf, hasCall = 1, 0x800000, 8 // EP_Leaf and EP_HasFunc
	argument := m.copyOf(column)
	name := m.newString(function)
	m.set32(column+exprName, m.get32(m._sqlite3FindFunction(m.db, name, 1, utf8, 0)+functionName))
	m.Xsqlite3_free(name)
	m.memory[column] = functionExpr
	m.set32(column+exprFlags, m.get32(column+exprFlags)&^isLeaf|hasCall)
	m.set32(column+exprTable, 0)
	m.set32(column+exprList, m._sqlite3ExprListAppend(parse, 0, argument))
}

// Once a sum has met a real number, SQLite keeps only a float, even after that number has left the window.
// These keep the exact sum of the integers meanwhile, in fields of ours behind SQLite's.
const (
	sumReals = sumSize + 8*iota // how many values aren't integers
	sumLow                      // the sum of the others, in 128 bits
	sumHigh
	ourSumSize
)

func (m *machine) sumState(context, _ int32) int32 {
	return m.Xsqlite3_aggregate_context(context, ourSumSize)
}

func (m *machine) addToSum(sum, value, kind int32) {
	if kind == integerType {
		n := m.Xsqlite3_value_int64(value)
		low, carry := bits.Add64(uint64(m.get64(sum+sumLow)), uint64(n), 0)
		m.set64(sum+sumLow, int64(low))
		m.set64(sum+sumHigh, m.get64(sum+sumHigh)+n>>63+int64(carry))
		return
	}
	if m.get64(sum+sumReals) == 0 {
		low := m.get64(sum + sumInteger)
		high := low >> 63
		if m.memory[sum+sumOverflowed] != 0 { // the integer has wrapped, and the float says how often
			high += int64(math.Round((math.Float64frombits(uint64(m.get64(sum))) - float64(low)) / (1 << 64)))
		}
		m.set64(sum+sumLow, low)
		m.set64(sum+sumHigh, high)
	}
	m.set64(sum+sumReals, m.get64(sum+sumReals)+1)
}

// takeFromSum says whether the sum is an exact integer again, so that SQLite has nothing to subtract.
func (m *machine) takeFromSum(sum, value, kind int32) bool {
	reals := m.get64(sum + sumReals)
	if reals == 0 {
		return false
	}
	if kind == integerType {
		n := m.Xsqlite3_value_int64(value)
		low, borrow := bits.Sub64(uint64(m.get64(sum+sumLow)), uint64(n), 0)
		m.set64(sum+sumLow, int64(low))
		m.set64(sum+sumHigh, m.get64(sum+sumHigh)-n>>63-int64(borrow))
		return false
	}
	if m.set64(sum+sumReals, reals-1); reals > 1 {
		return false
	}
	low := m.get64(sum + sumLow)
	fits := m.get64(sum+sumHigh) == low>>63
	m.set64(sum+sumInteger, low)
	m.memory[sum+sumInexact], m.memory[sum+sumOverflowed] = byte(bit(!fits)), byte(bit(!fits))
	return fits
}
