package sqlcall

import (
	"encoding/json"
	"slices"
	"strconv"
	"unicode/utf8"

	"paddock/internal/base/jsonstr"
)

// An Error is the failure of one request or step. The others may still run.
type Error struct {
	Code     string // such as SQLITE_CONSTRAINT or STREAM_EXPIRED
	Extended string // such as SQLITE_CONSTRAINT_UNIQUE; may be empty
	Message  string
	Imposed  bool // by a limit or a cancel, on a statement that may be sound; clients aren't told
	Kept     bool // the statement has committed its earlier rows, as SQLite's FAIL asks
}

func (e *Error) Error() string { return e.Message }

// NewError repeats the code in the message, because one stock client shows nothing else.
func NewError(code, message string) *Error { return &Error{Code: code, Message: code + ": " + message} }

// An Effect is what a statement did.
type Effect struct {
	Affected int64
	RowID    int64
	Inserted bool // whether RowID applies
}

// A Column describes one column of a result. DeclType is empty for an expression.
type Column struct{ Name, DeclType string }

// Columns is a list of columns, encoded as JSON once for all the results of a statement.
type Columns string

// NoColumns belongs to a statement that returns no rows.
const NoColumns Columns = "[]"

// EncodeColumns encodes cols, unless their names and types would take over limit bytes.
func EncodeColumns(cols []Column, limit int) (_ Columns, ok bool) {
	size := 0
	for _, c := range cols {
		name, _ := jsonstr.EscapedLen([]byte(c.Name))
		declared, _ := jsonstr.EscapedLen([]byte(c.DeclType))
		size += name + declared
	}
	if size > limit {
		return NoColumns, false
	}
	b := append(make([]byte, 0, size+len(cols)*len(`{"name":"","decltype":null},`)+2), '[')
	for i, c := range cols {
		if i > 0 {
			b = append(b, ',')
		}
		b = jsonstr.Append(append(b, `{"name":`...), []byte(c.Name))
		b = append(jsonstr.AppendOptional(append(b, `,"decltype":`...), []byte(c.DeclType)), '}')
	}
	return Columns(append(b, ']')), true
}

// List decodes them.
func (c Columns) List() (all []Column) {
	_ = json.Unmarshal([]byte(c), &all) // it comes from EncodeColumns
	return all
}

// WithRawText returns a copy of a row, in which each text that isn't valid UTF-8 is raw.
func WithRawText(values []Value) []Value {
	values = slices.Clone(values)
	for i := range values {
		values[i].Raw = values[i].Type == Text && !utf8.Valid(values[i].Bytes)
	}
	return values
}

// RowBytes returns how many bytes a row's texts and blobs take as JSON. The rest is a few dozen for each value.
// It fails if JSON can't carry the row unchanged.
func RowBytes(values []Value) (size int, _ error) {
	for i := range values {
		switch v := &values[i]; {
		case v.Type == Text && !v.Raw:
			length, valid := jsonstr.EscapedLen(v.Bytes)
			if !valid {
				return 0, NewError("SQLITE_MISMATCH", "column "+strconv.Itoa(i+1)+" of the result has text that isn't valid UTF-8: CAST it AS BLOB to read its bytes")
			}
			size += length
		case v.Type == Blob || v.Raw:
			size += len(v.Bytes) * 4 / 3
		}
	}
	return size, nil
}
