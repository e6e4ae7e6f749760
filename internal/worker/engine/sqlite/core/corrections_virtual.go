package core

import "slices"

// These are like those of corrections.go, for the JSON of virtual columns. What marks it as JSON is a subtype, which is lost
// where a plan takes the value from an index or from the sorter of a GROUP BY.

const subtypeMatters = -1 << 31 // EP_SubtArg

// virtualColumn returns the virtual column that an expression reads, or 0.
func (m *machine) virtualColumn(expr int32) int32 {
	if m.asColumn(expr, int32(m.memory[expr])) != columnExpr || m.get32(expr+exprTable) == 0 {
		return 0
	}
	position := int32(int16(m.get16(expr + exprColumn)))
	column := m.get32(m.get32(expr+exprTable)+tableColumns) + position*columnSize
	if position < 0 || m.memory[column+columnFlags]&isVirtual == 0 {
		return 0
	}
	return column
}

func (m *machine) anyPart(expr int32, is func(int32) bool) bool {
	return is(expr) || slices.ContainsFunc(m.operands(expr), func(operand int32) bool { return m.anyPart(operand, is) })
}

// needsSubtype says whether an expression is a virtual column that may hold JSON, in a place where that matters.
func (m *machine) needsSubtype(expr int32) bool {
	if m.get32(expr+exprFlags)&subtypeMatters == 0 || m.virtualColumn(expr) == 0 {
		return false
	}
	definition := m._sqlite3ColumnExpr(m.get32(expr+exprTable), m.virtualColumn(expr))
	parse := m.push() // of which only the connection is read
	defer m.pop()
	m.set32(parse, m.db)
	return definition != 0 && (m._sqlite3ExprCanReturnSubtype(parse, definition) != 0 ||
		m.anyPart(definition, func(part int32) bool { return m.virtualColumn(part) != 0 }))
}

// mayHaveSubtype says whether an argument may have one. SQLite forgets that it can come from such a column.
func (m *machine) mayHaveSubtype(parse, expr int32) int32 {
	return bit(m._sqlite3ExprCanReturnSubtype(parse, expr) != 0 || m.anyPart(expr, m.needsSubtype))
}

// clearsSubtype says whether the value of a subquery loses its subtype. SQLite's rule is that it does, but that overlooks
// such a column, which would then lose it in a sorter and keep it where an index gives the order.
func (m *machine) clearsSubtype(query, parse, result int32) int32 {
	return bit(m.get32(query+selectOrder) != 0 || m._sqlite3ExprCanReturnSubtype(parse, result) != 0)
}

func (m *machine) askForSubtype(expr int32) {
	m.set32(expr+exprFlags, m.get32(expr+exprFlags)|subtypeMatters)
}

// compareOrderToArgument returns 0 if an aggregate is ordered by its argument. Only the order is then computed, so that needs the subtype.
func (m *machine) compareOrderToArgument(parse, order, argument, cursor int32) int32 {
	difference := m._sqlite3ExprCompare(parse, order, argument, cursor)
	if difference == 0 && m.get32(argument+exprFlags)&subtypeMatters != 0 {
		m._resolveSetOneExprSubtypeArg(order, 1)
	}
	return difference
}

// readColumn computes such a column from its row, even if an index has its value.
func (m *machine) readColumn(parse, expr, stmt, table, cursor, position, target int32) {
	if m.needsSubtype(expr) {
		defer m.set32(parse+parseIndexedExprs, m.get32(parse+parseIndexedExprs))
		m.set32(parse+parseIndexedExprs, 0)
	}
	m._sqlite3ExprCodeGetColumnOfTable(stmt, table, cursor, position, target)
}

// checkCovered lets no index cover it, so that its row is at hand.
func (m *machine) checkCovered(walker, expr int32) int32 {
	const inNoIndex = 0x7fff
	if m.needsSubtype(expr) {
		defer m.setPosition(expr, m.setPosition(expr, inNoIndex))
	}
	return m._whereIsCoveringIndexWalkCallback(walker, expr)
}

// setPosition makes an expression read another column of its table, and returns which it read before.
func (m *machine) setPosition(expr, position int32) int32 {
	old := int32(m.get16(expr + exprColumn))
	m.memory[expr+exprColumn], m.memory[expr+exprColumn+1] = byte(position), byte(position>>8)
	return old
}

// subtypePosition is where an aggregate query lists a column's subtype. No real column is there.
func (m *machine) subtypePosition(expr int32) int32 { return -2 - int32(m.get16(expr+exprColumn)) }

// addInput lists a column that an aggregate query reads. With a GROUP BY, subtype(c) goes through the sorter beside c.
func (m *machine) addInput(parse, aggregates, expr int32) {
	m._findOrCreateAggInfoColumn(parse, aggregates, expr)
	if m.get32(expr+exprAggregates) != aggregates || !m.needsSubtype(expr) {
		return
	}
	input := m.get32(aggregates+aggregateInputs) + int32(m.get16(expr+exprInput))*inputSize
	m.askForSubtype(m.get32(input + inputExpr)) // which is the query's first mention of that column
	if m.get32(aggregates+aggregateGroups) == 0 {
		return
	}
	subtype := m.copyOf(expr)
	if m._sqlite3ExprDeferredDelete(parse, subtype) != 0 {
		panic(ErrNoMemory)
	}
	m.call(parse, "subtype", subtype)
	m.setPosition(subtype, m.subtypePosition(expr))
	m._findOrCreateAggInfoColumn(parse, aggregates, subtype)
	m.set32(subtype+exprAggregates, 0)
}

// readSorted reads a column from that sorter, and gives it its subtype back.
func (m *machine) readSorted(parse, expr, stmt, opcode, sorter, field, target int32) int32 {
	address := m._sqlite3VdbeAddOp3(stmt, opcode, sorter, field, target)
	if !m.needsSubtype(expr) {
		return address
	}
	aggregates := m.get32(expr + exprAggregates)
	for i := range m.get32(aggregates + aggregateInputCount) {
		input := m.get32(aggregates+aggregateInputs) + i*inputSize
		if m.get32(input+inputCursor) == m.get32(expr+exprCursor) && m.get32(input+inputPosition) == m.subtypePosition(expr) {
			subtype := m._sqlite3GetTempReg(parse)
			m._sqlite3VdbeAddOp3(stmt, opcode, sorter, m.get32(input+inputField), subtype)
			m._sqlite3VdbeAddOp3(stmt, opSetSubtype, subtype, target, 0)
		}
	}
	return address
}
