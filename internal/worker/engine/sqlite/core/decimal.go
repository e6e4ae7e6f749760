package core

import (
	"fmt"
	"regexp"
	"strings"
)

// SQLite's decimal functions skip any character that they don't expect, so '1,5' would be 15. Here they fail instead.
//
// But a stored row may have such a text, and its index entries are those of SQLite's reading. So that reading stays
// wherever the schema computes a value for a stored row, and in the triggers of a deletion.

// An exponent of more digits would be read only in part.
var wellFormedDecimal = regexp.MustCompile(`^[\t-\r ]*[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?0*\d{1,6})?[\t-\r ]*$`)

type decimalRules struct {
	strictIn int32 // the statement in which texts are checked, or 0
	removes  bool  // it is a DELETE or a DROP
}

// CheckDecimals says whether the statement's next run fails on a text that is no number, and whether it is a DELETE or a DROP.
func (s *Stmt) CheckDecimals(strictly, removes bool) {
	s.m.decimals = decimalRules{bit(strictly) * s.at, removes}
}

// addCall compiles that of a function. One in an index, a check or a generated column is pure. For a row that is
// being written, whose columns are in registers, a decimal function's is made like a statement's own.
func (m *machine) addCall(parse, constants, args, target, count, function, pure int32) {
	if pure != 0 && m.get32(parse+parseSelfTable) < 0 && strings.HasPrefix(m.peekString(m.get32(function+functionName)), "decimal") {
		pure = 0
	}
	m._sqlite3VdbeAddFunctionCall(parse, constants, args, target, count, function, pure)
}

// areDecimals says whether a call may go on with its first few arguments. If not, it has failed.
func (m *machine) areDecimals(call, count, args int32) bool {
	stmt := m.get32(call + callStmt)
	if stmt == 0 || stmt != m.decimals.strictIn || m.decimals.removes && m.get32(stmt+stmtFrame) != 0 ||
		m.memory[m.get32(stmt+stmtOps)+m.get32(call+callOp)*opSize] == opPureFunc {
		return true
	}
	for i := range count {
		arg := m.get32(args + 4*i)
		if kind := m.Xsqlite3_value_type(arg); kind == nullType || kind == integerType || wellFormedDecimal.Match(m.textOf(arg)) {
			continue
		}
		message := m.newString(fmt.Sprintf("%s: %.40q is not a number like -1234.50", m.peekString(m.get32(m.get32(call+callFunction)+functionName)), m.textOf(arg)))
		m.Xsqlite3_result_error(call, message, -1)
		m.Xsqlite3_free(message)
		return false
	}
	return true
}

// decimal takes a float or a blob for its bits, and its second argument for a number of digits.
func (m *machine) decimal(call, count, args int32) {
	if m.Xsqlite3_value_type(m.get32(args)) != textType || m.areDecimals(call, 1, args) {
		m._decimalFunc(call, count, args)
	}
}

func (m *machine) compareDecimals(call, count, args int32) {
	if m.areDecimals(call, count, args) {
		m._decimalCmpFunc(call, count, args)
	}
}

func (m *machine) addDecimals(call, count, args int32) {
	if m.areDecimals(call, count, args) {
		m._decimalAddFunc(call, count, args)
	}
}

func (m *machine) subtractDecimals(call, count, args int32) {
	if m.areDecimals(call, count, args) {
		m._decimalSubFunc(call, count, args)
	}
}

func (m *machine) multiplyDecimals(call, count, args int32) {
	if m.areDecimals(call, count, args) {
		m._decimalMulFunc(call, count, args)
	}
}

func (m *machine) sumDecimal(call, count, args int32) {
	if m.areDecimals(call, count, args) {
		m._decimalSumStep(call, count, args)
	}
}
