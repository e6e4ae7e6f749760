package core

import (
	"slices"
	"strings"
)

// These mend wrong answers of the embedded release of SQLite. Each can go once its test passes on plain SQLite.

// omitOrderBy drops an ORDER BY that the query around a subquery has no use for. It keeps that of a CTE with
// other users, which would share its unsorted rows and take them for sorted.
func (m *machine) omitOrderBy(source, parse, subquery int32) {
	if m.memory[source+firstSourceFlags]&isCTE == 0 || m.get32(m.get32(source+firstSourceCTE)+cteUses) < 2 {
		m._selectOmitOrderBy(parse, subquery)
	}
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

// unwrap returns an expression without what flattening a subquery puts around it.
func (m *machine) unwrap(expr int32) int32 {
	for m.memory[expr] == collateExpr || m.memory[expr] == ifNullRowExpr {
		expr = m.get32(expr + exprLeft)
	}
	return expr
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

// mayPushDown says whether a condition may be tested inside a subquery, given by its last term. In a compound that
// compares rows it may not if it reads a column whose affinity varies, since it could hold for a row in only one term.
func (m *machine) mayPushDown(last, condition, sources, source, inSubquery int32) int32 {
	for term := last; m.get32(term+selectPrior) != 0; term = m.get32(term + selectPrior) {
		if m.memory[term] != unionAll && m.readsMixedColumn(condition, last) {
			return 0
		}
	}
	return m._sqlite3ExprIsSingleTableConstraint(condition, sources, source, inSubquery)
}

func (m *machine) readsMixedColumn(expr, last int32) bool {
	if m.memory[expr] != columnExpr {
		return slices.ContainsFunc(m.operands(expr), func(operand int32) bool { return m.readsMixedColumn(operand, last) })
	}
	column := int32(m.get16(expr + exprColumn))
	if column >= m.get32(m.get32(last+selectResults)) {
		return false // it is another table's
	}
	affinity := func(term int32) int32 { return m._sqlite3ExprAffinity(m.item(m.get32(term+selectResults), column)) }
	for term := last; term != 0; term = m.get32(term + selectPrior) {
		if affinity(term) != affinity(last) {
			return true
		}
	}
	return false
}

// operands returns the expressions right under one, but for those of a subquery.
func (m *machine) operands(expr int32) []int32 {
	const hasQuery = 0x1000 // EP_xIsSelect
	all := []int32{m.get32(expr + exprLeft), m.get32(expr + exprRight)}
	if list := m.get32(expr + exprList); list != 0 && m.get32(expr+exprFlags)&hasQuery == 0 {
		for i := range m.get32(list) {
			all = append(all, m.item(list, i))
		}
	}
	return slices.DeleteFunc(all, func(operand int32) bool { return operand == 0 })
}

func (m *machine) item(list, i int32) int32 { return m.get32(list + firstItem + i<<4) }

// dropDistinct is for the subquery of a row's IN that has lost columns. DISTINCT on the rest may merge rows that differ.
func (m *machine) dropDistinct(query int32) { m.memory[query+selectFlags] &^= isDistinct }

// isListOfRows says, by the second byte of its flags, whether a compound is one VALUES. Only such a compound keeps its
// rows when it loses columns, and not one that merely ends in VALUES.
func isListOfRows(flags int32) bool { return flags&4 != 0 } // SF_MultiValue

func (m *machine) substitute(context, expr int32) int32 {
	return m.inheritFlags(m._substExpr(context, expr))
}

func (m *machine) addCollation(parse, expr, name, unquote int32) int32 {
	return m.inheritFlags(m._sqlite3ExprAddCollateToken(parse, expr, name, unquote))
}

// inheritFlags marks an expression as having a subquery or a function if one of its operands has. Without the mark,
// a subquery is copied into each side of an OR, where only the first copy is set up.
func (m *machine) inheritFlags(expr int32) int32 {
	const inherited = 0x400008 // EP_Subquery and EP_HasFunc
	if expr == 0 {
		return 0
	}
	if m.unwrap(expr) != expr {
		m.inheritFlags(m.get32(expr + exprLeft)) // a substitution adds these in pairs
	}
	for _, operand := range m.operands(expr) {
		m.set32(expr+exprFlags, m.get32(expr+exprFlags)|m.get32(operand+exprFlags)&inherited)
	}
	return expr
}

// compareInAggregate returns 0 if an index has the value of an expression in an aggregate's argument. It finds none
// for one with an affinity or a collation, which SQLite would lose.
func (m *machine) compareInAggregate(parse, indexed, expr, cursor int32) int32 {
	const noAffinity = '@'
	if m._sqlite3ExprAffinity(expr) > noAffinity || m._sqlite3ExprCollSeq(parse, expr) != 0 {
		return 1
	}
	return m._indexedExprCompare(indexed, expr, cursor)
}

// namesCollation says whether a term of an ORDER BY or a WHERE has a COLLATE. Then rows that an IN finds equal may need sorting.
func (m *machine) namesCollation(term int32) bool {
	const hasCollate = 0x200 // EP_Collate
	return m.get32(m.get32(term)+exprFlags)&hasCollate != 0
}

// selectUnderWindow makes the subquery that feeds window functions. A constant integer in its GROUP BY becomes NULL,
// or it would be read again as the number of a column.
func (m *machine) selectUnderWindow(parse, results, from, where, group, having, order, flags, limit int32) int32 {
	safe := m._exprListAppendList(parse, 0, group, 1)
	m._sqlite3ExprListDelete(m.db, group)
	return m._sqlite3SelectNew(parse, results, from, where, safe, having, order, flags, limit)
}

// readUnderWindow turns an expression into a column of that subquery. A column has no subtype, so one with the JSON
// of an aggregate is passed through json() if a function would otherwise take it for a string.
func (m *machine) readUnderWindow(walker, expr int32) int32 {
	const aggregate, prune, utf8 = columnExpr + 1, 1, 1
	subtypeMatters := m.get32(expr+exprFlags) < 0 // EP_SubtArg
	isJSON := subtypeMatters && m.memory[expr] == aggregate && strings.HasPrefix(Fold(m.peekString(m.get32(expr+exprName))), "json_group_")
	if next := m._selectWindowRewriteExprCb(walker, expr); !isJSON || m.memory[expr] != columnExpr {
		return next
	}
	name := m.newString("json")
	function := m._sqlite3FindFunction(m.db, name, 1, utf8, 0)
	m.Xsqlite3_free(name)
	m.set32(expr+exprList, m._sqlite3ExprListAppend(m.get32(walker), 0, m._sqlite3ExprDup(m.db, expr, 0)))
	m.set32(expr+exprName, m.get32(function+functionName))
	m.set32(expr+exprTable, 0)
	m.memory[expr] = functionExpr
	return prune
}

// keepBinaryJSON and keepTextJSON give json_each a copy of its argument, whose register a RIGHT JOIN may use again.

func (m *machine) keepBinaryJSON(value, json int32) int32 {
	isBinary := m._jsonArgIsJsonb(value, json)
	if isBinary != 0 && m._jsonBlobMakeEditable(json, 0) == 0 {
		panic(ErrNoMemory)
	}
	return isBinary
}

func (m *machine) keepTextJSON(json, context int32) int32 {
	size := m.get32(json + jsonTextSize)
	text := m._sqlite3RCStrNew(int64(size))
	if text == 0 {
		panic(ErrNoMemory)
	}
	copy(m.bytes(text, size), m.bytes(m.get32(json+jsonText), size))
	m.memory[text+size], m.memory[json+jsonOwnsText] = 0, 1
	m.set32(json+jsonText, text)
	return m._jsonConvertTextToBlob(json, context)
}
