package client

import (
	"bytes"
	"database/sql"
	"errors"
	"fmt"
	"time"
)

// A Result is what one statement did and returned.
type Result struct {
	Columns      []string
	Rows         []Row
	RowsAffected int64
	LastInsertID int64
	TXID         uint64 // the tenant's last commit that the result reflects

	types []string // as the columns were declared
}

// A Row is one row of a result.
type Row struct {
	// Values holds nil, int64, float64, string or []byte for each column.
	Values []any
	err    error
}

// ErrNoRows comes from scanning the result of a QueryRow that found nothing.
var ErrNoRows = sql.ErrNoRows

// Scan copies the row into dest, one for each column, converting as database/sql does. It takes
// pointers to int, int64, uint64, float64, bool, string, []byte, time.Time and any, and every
// [sql.Scanner]. Use a [sql.Null] for a column that may be NULL.
func (r Row) Scan(dest ...any) error {
	if r.err != nil {
		return r.err
	}
	if len(dest) != len(r.Values) {
		return fmt.Errorf("the row has %d columns, but Scan got %d destinations", len(r.Values), len(dest))
	}
	for i, v := range r.Values {
		if err := assign(dest[i], v); err != nil {
			return fmt.Errorf("column %d: %w", i+1, err)
		}
	}
	return nil
}

func assign(dest, v any) error {
	switch d := dest.(type) {
	case *time.Time:
		return convert(d, asTime(v))
	case *sql.NullTime:
		return d.Scan(asTime(v))
	case *sql.Null[time.Time]:
		return d.Scan(asTime(v))
	case sql.Scanner:
		return d.Scan(v)
	case *any:
		*d = v
		return nil
	case *[]byte:
		if blob, is := v.([]byte); is || v == nil {
			*d = bytes.Clone(blob)
			return nil
		}
		return convert(d, v)
	case *int:
		return convert(d, v)
	case *int64:
		return convert(d, v)
	case *uint64:
		return convert(d, v)
	case *float64:
		return convert(d, v)
	case *bool:
		return convert(d, v)
	case *string:
		return convert(d, v)
	}
	return fmt.Errorf("can't scan into a %T", dest)
}

func convert[T any](dest *T, v any) error {
	if same, is := v.(T); is {
		*dest = same
		return nil
	}
	var converted sql.Null[T]
	if err := converted.Scan(v); err != nil {
		return err
	}
	if !converted.Valid {
		return errors.New("the value is NULL: scan it into a sql.Null")
	}
	*dest = converted.V
	return nil
}
