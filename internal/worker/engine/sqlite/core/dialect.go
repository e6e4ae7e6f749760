package core

import (
	"bytes"
	"math"
	precise "math/big"
	"strconv"

	"paddock/api"
	"paddock/internal/worker/pages/sqlitefile"
)

// SetDialect has the connection compute values as the SQLite did that wrote a database. All statements must have been closed.
func (c *Conn) SetDialect(d sqlitefile.Dialect) {
	m := &c.m
	m.memory[m.db+dbFloatDigits], m.habits = byte(d.FloatDigits), d.Habits
	m._sqlite3ExpirePreparedStatements(m.db, 0) // the virtual tables' own
}

// printJSON stands before the function that writes numbers into JSON, which heeds no setting.
func (m *machine) printJSON(size, out, format, args int32) {
	if m.memory[m.db+dbFloatDigits] != api.ShortFloats || m.peekString(format) != "%!0.17g" {
		m._jsonPrintf(size, out, format, args)
		return
	}
	short := m.newString("%!0.15g")
	m._jsonPrintf(size, out, short, args)
	m.Xsqlite3_free(short)
}

// Xsqlite3_value_dup leaves the copy its connection, and so its digits. FTS5 deletes a float's words by such a copy.
func (l *linkage) Xsqlite3_value_dup(value int32) int32 { //revive:disable-line:var-naming The libraries choose this name.
	copied := l.machine.Xsqlite3_value_dup(value)
	if copied != 0 && l.get16(copied+valueFlags)&isReal != 0 {
		l.set32(copied+valueDB, l.db)
	}
	return copied
}

// AsSpelled stands right before a default to which [sqlitefile.PrintsDefaults] doesn't apply. It is stored in schemas.
const AsSpelled = "/* as spelled */ "

const (
	exprSecondKind = 2   // op2, which no constant has a use for
	spelledExpr    = 255 // a value of that
)

// addDefault gives the column that is being parsed a default, whose text begins at start.
func (m *machine) addDefault(parse, expr, start, end int32) {
	if expr != 0 && bytes.HasSuffix(bytes.TrimSuffix(m.memory[:uint32(start)], []byte("(")), []byte(AsSpelled)) {
		m.memory[expr+exprSecondKind] = spelledExpr
	}
	m._sqlite3AddDefaultValue(parse, expr, start, end)
}

// isSpelled takes a column's default, which has its expression on its left.
func (m *machine) isSpelled(span int32) bool {
	const spanExpr = ifNullRowExpr + 2
	return span != 0 && m.memory[span] == spanExpr && m.memory[m.get32(span+exprLeft)+exprSecondKind] == spelledExpr
}

// readDefault computes a column's value in the rows from before it was added, which don't store one.
func (m *machine) readDefault(db, expr, encoding, affinity, out int32) int32 { //nolint:unparam // the generated calls need a result
	m.spelling = m.habits&sqlitefile.PrintsDefaults == 0 || m.stamp > UnsettledStamp && m.isSpelled(expr)
	code := m._sqlite3ValueFromExpr(db, expr, encoding, affinity, out)
	m.spelling = false
	return code
}

// readCastOperand computes what a constant CAST applies to.
func (m *machine) readCastOperand(target, db, expr, encoding, affinity, out, context int32) int32 {
	if m.spelling {
		affinity = target
	}
	return m._valueFromExpr(db, expr, encoding, affinity, out, context)
}

// keepsSpelling says whether a decimal literal is left as text for its column's affinity to convert.
func (m *machine) keepsSpelling(value, token, affinity int32) bool {
	const blob, numeric, utf8 = 'A', 'C', 1
	if !m.spelling || byte(token) != floatExpr || affinity == blob && m.habits&sqlitefile.WholeDefaults == 0 {
		return false
	}
	if affinity == blob {
		m._applyAffinity(value, numeric, utf8)
	}
	return true
}

// beforePrinting returns the float that %f is to print with so many places.
func (m *machine) beforePrinting(x float64, places int32) float64 {
	if m.habits&sqlitefile.RoundsNearHalves == 0 {
		return x
	}
	return roundNearHalf(x, int(places))
}

// roundNearHalf rounds as SQLite did up to 3.42, which first added three parts in 10^16 unless it was to print about 15 digits or more.
// It leaves alone a float for which that makes no difference.
func roundNearHalf(x float64, places int) float64 {
	scaled := math.Abs(x) * math.Pow10(places)
	if _, fraction := math.Modf(scaled); places+math.Ilogb(x)/3 < 15 && math.Abs(fraction-0.5) <= scaled*1e-15 {
		raised := new(precise.Float).SetPrec(128).Add(precise.NewFloat(x), precise.NewFloat(x*3e-16))
		x, _ = strconv.ParseFloat(raised.Text('f', places), 64)
	}
	return x
}

// giveAbsolute is how abs() answers for a float.
func (m *machine) giveAbsolute(x float64, context int32, absolute float64) {
	if x == 0 && m.habits&sqlitefile.KeepsNegativeZero != 0 {
		absolute = x
	}
	m.Xsqlite3_result_double(context, absolute)
}

// printRounded is how round() rounds. To a whole number, those versions did it by adding a half.
func (m *machine) printRounded(format, args int32) int32 {
	if m.habits&sqlitefile.RoundsNearHalves != 0 && m.get32(args) == 0 {
		x := math.Float64frombits(uint64(m.get64(args + 8)))
		m.set64(args+8, int64(math.Float64bits(float64(int64(x+math.Copysign(0.5, x))))))
	}
	return m.Xsqlite3_mprintf(format, args)
}
