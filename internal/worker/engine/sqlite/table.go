package sqlite

import (
	"bytes"

	"paddock/internal/base/sqlcall"
)

// A Table is [Rows] that keeps them. Its values are nil, int64, float64, string or []byte.
type Table [][]any

// Begin does nothing.
func (*Table) Begin(sqlcall.Columns) {}

// Row copies one.
func (t *Table) Row(values []sqlcall.Value) error {
	row := make([]any, len(values))
	for i, v := range values {
		switch v.Type {
		case sqlcall.Integer:
			row[i] = v.Int
		case sqlcall.Float:
			row[i] = v.Float
		case sqlcall.Text:
			row[i] = string(v.Bytes)
		case sqlcall.Blob:
			row[i] = bytes.Clone(v.Bytes)
		}
	}
	*t = append(*t, row)
	return nil
}
