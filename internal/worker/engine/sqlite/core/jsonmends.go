package core

import "regexp"

// These are like those of mends.go, for JSON.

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

var badHexEscape = regexp.MustCompile(`(?s)\\(x.?|u.{0,3})[^[:xdigit:]]`)

// checkEscape reads an escape in JSONB, for json_valid.
func (m *machine) checkEscape(text, size, character int32) int32 {
	const invalid = 0x99999 // JSON_INVALID_CHAR
	length := m._jsonUnescapeOneChar(text, size, character)
	if badHexEscape.Match(m.bytes(text, length)) {
		m.set32(character, invalid)
	}
	return length
}

// resolve looks up the names in an expression. A virtual column's JSON has its subtype only where the plan happens to
// compute it, and not from an index, a sorter or a window. So where that matters, the column is spelled out.
func (m *machine) resolve(walker, expr int32) int32 {
	isNew := m.memory[expr] != columnExpr
	next := m._resolveExprStep(walker, expr)
	if parse := m.get32(walker); isNew && m.get32(expr+exprFlags) < 0 && m.memory[parse+parseMode] == 0 { // EP_SubtArg
		m.spellOut(parse, expr)
	}
	return next
}

// virtualColumn returns the column that an expression is, if that is virtual, and read by a query.
func (m *machine) virtualColumn(expr int32) int32 {
	if expr == 0 || m.memory[expr] != columnExpr || m.get32(expr+exprCursor) < 0 || m.get32(expr+exprTable) == 0 {
		return 0
	}
	position := int32(int16(m.get16(expr + exprColumn)))
	column := m.get32(m.get32(expr+exprTable)+tableColumns) + position*columnSize
	if position < 0 || m.memory[column+columnFlags]&isVirtual == 0 {
		return 0
	}
	return column
}

// spellOut turns a virtual column c, defined as e, into CASE WHEN c ISNULL THEN c WHEN subtype(e) THEN e ELSE c END.
func (m *machine) spellOut(parse, expr int32) {
	const isNull, caseExpr, busy = 51, 158, 1 // TK_ISNULL, TK_CASE, and COLFLAG_BUSY in its byte
	column := m.virtualColumn(expr)
	if column == 0 || m.memory[column+columnFlags+1]&busy != 0 {
		return
	}
	m.memory[column+columnFlags+1] |= busy
	defer func() { m.memory[column+columnFlags+1] &^= busy }()
	definition := m.copyOf(m._sqlite3ColumnExpr(m.get32(expr+exprTable), column))
	m.readFrom(parse, definition, m.get32(expr+exprCursor))
	if m._sqlite3ExprCanReturnSubtype(parse, definition) == 0 {
		m._sqlite3ExprDelete(m.db, definition)
		return
	}
	hasSubtype := m.copyOf(expr)
	m.makeCall(parse, hasSubtype, "subtype", m.copyOf(definition))
	var list int32
	for _, e := range []int32{m._sqlite3PExpr(parse, isNull, m.copyOf(expr), 0), m.copyOf(expr), hasSubtype, definition, m.copyOf(expr)} {
		list = m._sqlite3ExprListAppend(parse, list, e)
	}
	m.memory[expr], m.memory[expr+1] = caseExpr, m.memory[column+columnAffinity]
	m.setOperands(expr, list)
}

// readFrom makes the copy of a column's definition read a query's row, with its subtypes.
func (m *machine) readFrom(parse, expr, cursor int32) {
	const subtypeMatters = -1 << 31 // EP_SubtArg
	m.set32(expr+exprFlags, m.get32(expr+exprFlags)|subtypeMatters)
	for _, operand := range m.operands(expr) {
		m.readFrom(parse, operand, cursor)
	}
	if m.memory[expr] == columnExpr {
		m.set32(expr+exprCursor, cursor)
		m.spellOut(parse, expr)
	}
}

func (m *machine) copyOf(expr int32) int32 {
	duplicate := m._sqlite3ExprDup(m.db, expr, 0)
	if duplicate == 0 {
		panic(ErrNoMemory)
	}
	return duplicate
}

// makeCall turns a column into the call of a built-in function.
func (m *machine) makeCall(parse, column int32, function string, argument int32) {
	const utf8 = 1
	name := m.newString(function)
	m.set32(column+exprName, m.get32(m._sqlite3FindFunction(m.db, name, 1, utf8, 0)+functionName))
	m.Xsqlite3_free(name)
	m.memory[column] = functionExpr
	m.setOperands(column, m._sqlite3ExprListAppend(parse, 0, argument))
}

// setOperands gives them to what was a column.
func (m *machine) setOperands(expr, list int32) {
	const isLeaf, hasCall = 0x800000, 8 // EP_Leaf and EP_HasFunc
	m.set32(expr+exprFlags, m.get32(expr+exprFlags)&^isLeaf|hasCall)
	m.set32(expr+exprTable, 0)
	m.set32(expr+exprList, list)
}
