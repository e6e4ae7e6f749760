package core

import "slices"

// These correct wrong answers of the embedded release of SQLite. Each can go once its test passes on plain SQLite.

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
	if flags&forDistinctAggregate != 0 && m.get32(m.get32(m.get32(aggregates+aggregateFunctions))+exprFlags)&hasWindow != 0 {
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

// substitute puts a flattened subquery's results in place of its columns.
func (m *machine) substitute(context, expr int32) int32 {
	isArgument := expr != 0 && m.get32(expr+exprFlags)&subtypeMatters != 0
	result := m._substExpr(context, expr)
	if isArgument && result != 0 && m.memory[result] == columnExpr {
		m.askForSubtype(result) // it may be a virtual one, or stand for one
	}
	if result != 0 && m.memory[result] == collateExpr {
		m.inheritFlags(m.get32(result + exprLeft)) // which may be new too, under an outer join
	}
	return m.inheritFlags(result)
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

const hasCollate = 0x200 // EP_Collate

// namesCollation says whether a term of an ORDER BY or a WHERE has a COLLATE. Then rows that an IN finds equal may need sorting.
func (m *machine) namesCollation(term int32) bool {
	return m.get32(m.get32(term)+exprFlags)&hasCollate != 0
}

// addTypes gives the columns of a statement's subqueries their affinities and collations.
func (m *machine) addTypes(walker, query int32) int32 {
	outer := m.typingWalker
	m.typingWalker = walker
	defer func() { m.typingWalker = outer }()
	return m.walkQuery(walker, query)
}

// walkQuery does that for a query's FROM before its expressions, whose own subqueries may take their types from there.
func (m *machine) walkQuery(walker, query int32) int32 {
	const isSubquery = 4 // in the byte before firstSourceFlags
	for term := query; walker == m.typingWalker && term != 0; term = m.get32(term + selectPrior) {
		if m.memory[term+selectFlags]&hasTypes != 0 {
			continue
		}
		sources := m.get32(term + selectSources)
		for i := range m.get32(sources) {
			if source := sources + i*sourceSize; m.memory[source+firstSourceFlags-1]&isSubquery != 0 {
				m.walkQuery(walker, m.get32(m.get32(source+firstSourceQuery)))
			}
		}
		m._selectAddSubqueryTypeInfo(walker, term)
	}
	return m._sqlite3WalkSelect(walker, query)
}

// mergedColumns returns the columns that a later USING merges, and that no table before this one has. SQLite takes those of
// the very next join, so an earlier table's column would pass for the merged one. The list lasts until the next call.
func (m *machine) mergedColumns(item, position int32) int32 {
	const firstSource, using, hasUsing, isNatural = 8, firstSourceCTE + 4, 8, 32
	sources := item - firstSource - position*sourceSize
	var names []int32
	for later := position + 1; later < m.get32(sources); later++ {
		flags, list := m.memory[sources+later*sourceSize+firstSourceFlags], m.get32(sources+later*sourceSize+using)
		for i := int32(1); flags&hasUsing != 0 && i <= m.get32(list); i++ {
			name := m.get32(list + 4*i)
			upTo := func(last int32) bool {
				return m._tableAndColumnIndex(sources, 0, last, name, 0, 0, int32(flags&isNatural)) != 0
			}
			listed := slices.ContainsFunc(names, func(other int32) bool { return m._sqlite3StrICmp(other, name) == 0 })
			if upTo(position) && !upTo(position-1) && !listed {
				names = append(names, name)
			}
		}
	}
	m.Xsqlite3_free(m.mergedNames)
	m.mergedNames = 0 // in case there is no room
	m.mergedNames = m.allocate(4 + 4*len(names))
	for i, word := range slices.Insert(names, 0, int32(len(names))) {
		m.set32(m.mergedNames+4*int32(i), word)
	}
	return m.mergedNames
}

// afterInsertion compiles the triggers that follow an INSERT. RETURNING is one, and on a view or a virtual table
// it must first give the values their columns' affinities.
func (m *machine) afterInsertion(parse, triggers, event, changes, time, table, oldRow, onConflict, ignore int32) {
	for t := triggers; t != 0 && m.memory[table+tableKind] != ordinaryTable; t = m.get32(t + triggerNext) {
		if m.memory[t+triggerReturns] != 0 {
			m._sqlite3TableAffinity(m.get32(parse+parseStmt), table, oldRow+int32(m.get16(table+tableColumnCount))+2)
		}
	}
	m._sqlite3CodeRowTrigger(parse, triggers, event, changes, time, table, oldRow, onConflict, ignore)
}

// tellRowID puts the rowid that a virtual table has chosen where RETURNING reads it.
func (m *machine) tellRowID(args int32, rowID int64) {
	if value := m.get32(args + 4); m.Xsqlite3_value_type(value) == nullType {
		m._sqlite3VdbeMemSetInt64(value, rowID)
	}
}
