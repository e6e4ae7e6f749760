package alter

import (
	"fmt"
	"strconv"

	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
)

// A Conn runs one statement as the tenant's own.
type Conn func(sql string, each EachRow) error

// EachRow takes a statement's rows. The values are valid during the call.
type EachRow func([]sqlcall.Value)

// Begin ignores the columns.
func (EachRow) Begin(sqlcall.Columns) {}

// Row takes one row.
func (each EachRow) Row(values []sqlcall.Value) error {
	each(values)
	return nil
}

// steps runs statements one after another. After an error, the further ones do nothing.
type steps struct {
	conn Conn
	err  error
}

func (s *steps) scan(each EachRow, format string, args ...any) {
	if s.err == nil {
		s.err = s.conn(fmt.Sprintf(format, args...), each)
	}
}

// run returns the rows' texts and integers, as text.
func (s *steps) run(format string, args ...any) (rows [][]string) {
	s.scan(func(values []sqlcall.Value) {
		row := make([]string, len(values))
		for i, v := range values {
			switch v.Type {
			case sqlcall.Integer:
				row[i] = strconv.FormatInt(v.Int, 10)
			case sqlcall.Text:
				row[i] = string(v.Bytes)
			}
		}
		rows = append(rows, row)
	}, format, args...)
	return rows
}

// values returns the first value of each row.
func (s *steps) values(format string, args ...any) (values []string) {
	for _, row := range s.run(format, args...) {
		values = append(values, row[0])
	}
	return values
}

// value returns the first value, or "".
func (s *steps) value(format string, args ...any) string {
	return append(s.values(format, args...), "")[0]
}

func (s *steps) refuse(format string, args ...any) {
	if s.err == nil {
		s.err = &sqlcall.Error{Code: "SQLITE_ERROR", Message: fmt.Sprintf(format, args...)}
	}
}

func (s *steps) violate(constraint, format string, args ...any) {
	if s.err == nil {
		s.err = &sqlcall.Error{Code: "SQLITE_CONSTRAINT", Extended: "SQLITE_CONSTRAINT_" + constraint, Message: fmt.Sprintf(format, args...)}
	}
}

func name(s string) string { return sqltext.QuoteName(s) }
func text(s string) string { return sqltext.QuoteText(s) }
