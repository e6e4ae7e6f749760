package client

import (
	"errors"
	"fmt"

	"paddock/api"
)

// constraintNumbers are from https://sqlite.org/rescode.html.
var constraintNumbers = map[api.Code]int{
	"SQLITE_CONSTRAINT_CHECK":      275,
	"SQLITE_CONSTRAINT_FOREIGNKEY": 787,
	"SQLITE_CONSTRAINT_NOTNULL":    1299,
	"SQLITE_CONSTRAINT_PRIMARYKEY": 1555,
	"SQLITE_CONSTRAINT_UNIQUE":     2067,
}

// A numberedError has the JSON of go-sqlite3's errors, which is how GORM tells one constraint from another.
type numberedError struct {
	error
	number int
}

func (e numberedError) Unwrap() error { return e.error }

func (e numberedError) MarshalJSON() ([]byte, error) {
	return fmt.Appendf(nil, `{"Code":%d,"ExtendedCode":%d}`, e.number&0xff, e.number), nil
}

// numbered leaves an unknown outcome as it is, since GORM replaces an error that it recognises.
func numbered(err error) error {
	if e, ok := errors.AsType[*Error](err); ok && constraintNumbers[e.ExtendedCode] != 0 && !errors.Is(err, ErrOutcomeUnknown) {
		return numberedError{err, constraintNumbers[e.ExtendedCode]}
	}
	return err
}
