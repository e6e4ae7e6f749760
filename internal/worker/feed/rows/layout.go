package rows

import (
	"bytes"
	"math"
	"slices"

	"paddock/internal/worker/pages/sqlitefile"
)

// A layout is all that it takes to read a table's records. It follows from its [origin], and never changes.
type layout struct {
	Columns []Column // without the virtual ones, which aren't stored
	Key     []string // the primary key, if it has one

	stored []int     // the column of each of a record's values
	alias  int       // the column that is the rowid, or -1
	key    []int     // the columns of the primary key
	order  []keyPart // of the first of those values, in a table without rowids
}

// A Column is one of a table's.
type Column struct {
	Name    string
	JSON    string // the name, quoted
	Default any    // its value in the rows from before it was added
	real    bool   // whole numbers are stored as integers, and read as floats
}

type keyPart struct {
	column     int
	collation  string
	descending bool
}

// HasRowID says whether the table's rows are known by their rowids, and not by their key.
func (l *layout) HasRowID() bool { return l.order == nil }

// keyedApart says whether the table has a key beside its rowids, so that one key may leave a row and come to any other.
func (l *layout) keyedApart() bool { return l.HasRowID() && l.alias < 0 && l.key != nil }

// sameKey compares two rows' values. It is exact, where a collation may take two keys for one.
func (l *layout) sameKey(a, b []any) bool {
	return !slices.ContainsFunc(l.key, func(column int) bool { return !identical(a[column], b[column]) })
}

// extends says whether a record of the old layout means the same in this one.
func (l *layout) extends(old *layout) bool {
	return l.alias == old.alias && slices.Equal(l.order, old.order) && slices.Equal(l.Key, old.Key) && len(l.Columns) >= len(old.Columns) &&
		slices.EqualFunc(l.Columns[:len(old.Columns)], old.Columns, func(a, b Column) bool {
			return a.Name == b.Name && a.real == b.real && identical(a.Default, b.Default)
		})
}

// appendValues appends a value for each column to an empty list.
func (l *layout) appendValues(values []any, rowID int64, stored []any) []any {
	for i := range l.Columns {
		values = append(values, l.Columns[i].Default)
	}
	for i, v := range stored {
		if n, ok := v.(int64); ok && l.Columns[l.stored[i]].real {
			v = float64(n)
		}
		values[l.stored[i]] = v
	}
	if l.alias >= 0 {
		values[l.alias] = rowID
	}
	return values
}

// compareKeys orders two records as their b-tree does.
func (l *layout) compareKeys(a, b []any) int {
	for i, part := range l.order {
		if order := sqlitefile.CompareValues(a[i], b[i], part.collation); order != 0 && part.descending {
			return -order
		} else if order != 0 {
			return order
		}
	}
	return 0
}

// identical tells 1 from 1.0, and 0.0 from -0.0, which SQL doesn't.
func identical(a, b any) bool {
	switch a := a.(type) {
	case []byte:
		b, ok := b.([]byte)
		return ok && bytes.Equal(a, b)
	case float64:
		b, ok := b.(float64)
		return ok && math.Float64bits(a) == math.Float64bits(b)
	}
	return a == b
}
