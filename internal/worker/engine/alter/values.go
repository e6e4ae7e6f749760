package alter

import (
	"bytes"
	"math"
	"strconv"
	"strings"

	"paddock/internal/base/sqlcall"
)

// checkValues converts the column's old values as the new table will, and fails if one of them
// is then another number.
func (j *job) checkValues(values, typ string) {
	const trial = "temp.libsql_altered_values"
	j.run("CREATE TABLE %s AS SELECT NULL AS old, %s AS new FROM main.%s WHERE 0", trial, name(j.name), name(j.table))
	j.run("INSERT INTO %s SELECT old, old FROM %s", trial, values)
	var rounded string
	j.scan(func(row []sqlcall.Value) {
		if rounded == "" && !sameNumber(row[0], row[1]) {
			rounded = spell(row[0])
		}
	}, "SELECT old, new FROM %s WHERE typeof(old) != typeof(new)", trial)
	if rounded != "" {
		j.violate("DATATYPE", "as %s, the value %.60s in %s.%s would be rounded", typ, rounded, j.table, j.name)
	}
	j.run("DROP TABLE %s", trial)
}

// sameNumber says whether a conversion to another type has kept a value. Text must read back with
// the digits that it had.
func sameNumber(old, now sqlcall.Value) bool {
	switch {
	case old.Type == sqlcall.Integer && now.Type == sqlcall.Float:
		return now.Float < math.MaxInt64 && int64(now.Float) == old.Int
	case old.Type == sqlcall.Float && now.Type == sqlcall.Integer:
		return sameNumber(now, old)
	case old.Type == sqlcall.Float:
		back, err := strconv.ParseFloat(string(now.Bytes), 64)
		return err == nil && back == old.Float && !math.IsInf(back, 0)
	case now.Type == sqlcall.Float && !bytes.ContainsAny(old.Bytes, ".eE"): // a whole number, whose last zeros count too
		return parseDecimal(spell(old)) == parseDecimal(strconv.FormatFloat(now.Float, 'f', 0, 64))
	}
	return parseDecimal(spell(old)) == parseDecimal(spell(now))
}

func spell(v sqlcall.Value) string {
	switch v.Type {
	case sqlcall.Integer:
		return strconv.FormatInt(v.Int, 10)
	case sqlcall.Float:
		return strconv.FormatFloat(v.Float, 'g', -1, 64)
	}
	return string(v.Bytes)
}

// A decimal is digits times ten to the exponent. The digits have no zero at either end, so equal
// numbers are equal decimals.
type decimal struct {
	negative bool
	digits   string
	exponent int64
}

// parseDecimal reads a number as SQLite writes or accepts one.
func parseDecimal(s string) decimal {
	mantissa, power, _ := strings.Cut(strings.ToLower(strings.TrimSpace(s)), "e")
	exponent, _ := strconv.ParseInt(power, 10, 32) // 0 if there is none, and far beyond any real's if too large
	whole, fraction, _ := strings.Cut(strings.TrimLeft(mantissa, "+-"), ".")
	all := strings.TrimLeft(whole+fraction, "0")
	digits := strings.TrimRight(all, "0")
	if digits == "" {
		return decimal{}
	}
	return decimal{strings.HasPrefix(mantissa, "-"), digits, exponent + int64(len(all)-len(digits)-len(fraction))}
}
