package sqlite

import (
	"bytes"

	"paddock/internal/base/hrana"
)

// A Table is [Rows] that keeps them. Its values are nil, int64, float64, string or []byte.
type Table [][]any

// Begin does nothing.
func (*Table) Begin(hrana.Columns) {}

// Row copies one.
func (t *Table) Row(values []hrana.Value) error {
	row := make([]any, len(values))
	for i, v := range values {
		switch v.Type {
		case hrana.Integer:
			row[i] = v.Int
		case hrana.Float:
			row[i] = v.Float
		case hrana.Text:
			row[i] = string(v.Bytes)
		case hrana.Blob:
			row[i] = bytes.Clone(v.Bytes)
		}
	}
	*t = append(*t, row)
	return nil
}
