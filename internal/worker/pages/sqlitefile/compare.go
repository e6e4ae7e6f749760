package sqlitefile

import (
	"bytes"
	"cmp"
	"math/big"
	"strings"

	"paddock/internal/base/sqltext"
)

// CompareValues follows https://sqlite.org/datatype3.html. It knows only the three collations that are described there, by their names in small letters.
func CompareValues(a, b any, collation string) int {
	if order := cmp.Compare(class(a), class(b)); order != 0 {
		return order
	}
	switch a := a.(type) {
	case nil:
		return 0
	case string:
		return compareText(a, b.(string), collation)
	case []byte:
		return bytes.Compare(a, b.([]byte))
	case int64:
		if b, ok := b.(int64); ok {
			return cmp.Compare(a, b)
		}
	}
	return exact(a).Cmp(exact(b))
}

func class(v any) int {
	switch v.(type) {
	case nil:
		return 0
	case string:
		return 2
	case []byte:
		return 3
	}
	return 1
}

func exact(v any) *big.Float {
	if f, ok := v.(float64); ok {
		return big.NewFloat(f)
	}
	return new(big.Float).SetInt64(v.(int64))
}

func compareText(a, b, collation string) int {
	switch collation {
	case "rtrim":
		a, b = strings.TrimRight(a, " "), strings.TrimRight(b, " ")
	case "nocase": // which after a NUL goes by the length alone
		throughNUL := func(s string) string { return sqltext.Fold(s[:cmp.Or(strings.IndexByte(s, 0)+1, len(s))]) }
		return cmp.Or(strings.Compare(throughNUL(a), throughNUL(b)), cmp.Compare(len(a), len(b)))
	}
	return strings.Compare(a, b)
}
