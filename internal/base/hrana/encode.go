package hrana

import (
	"math"
	"strconv"
	"strings"
	"unicode/utf8"

	"paddock/internal/base/buffer"
)

// An Error is the failure of one request or step, reported inside a 200.
type Error struct {
	Code     string // such as SQLITE_CONSTRAINT or STREAM_EXPIRED
	Extended string // such as SQLITE_CONSTRAINT_UNIQUE; may be empty
	Message  string
	Imposed  bool // by a limit or a cancel, on a statement that may be sound; clients aren't told
	Kept     bool // the statement has committed its earlier rows, as SQLite's FAIL asks
}

func (e *Error) Error() string { return e.Message }

// maxMessage is where a message is cut. It may quote a value of any size.
const maxMessage = 64 << 10

func appendError(b []byte, e *Error) []byte {
	message := e.Message
	if len(message) > maxMessage {
		message = strings.ToValidUTF8(message[:maxMessage], "") + "..."
	}
	b = appendString(append(b, `{"message":`...), []byte(message))
	b = appendString(append(b, `,"code":`...), []byte(e.Code))
	if e.Extended != "" {
		b = appendString(append(b, `,"extended_code":`...), []byte(e.Extended))
	}
	if e.Kept {
		b = append(b, `,"kept_rows":true`...)
	}
	return append(b, '}')
}

// CursorError appends the entry that fails a whole cursor.
func CursorError(b []byte, code, message string) []byte {
	b = appendError(append(b, `{"type":"error","error":`...), &Error{Code: code, Message: message})
	return append(b, "}\n"...)
}

// A Column describes one column of a result. DeclType is empty for an expression.
type Column struct{ Name, DeclType string }

// Columns is a list of columns, encoded once for all the results of a statement.
type Columns string

// NoColumns belongs to a statement that returns no rows.
const NoColumns Columns = "[]"

// EncodeColumns encodes cols, unless their names and types would take over limit bytes.
func EncodeColumns(cols []Column, limit int) (_ Columns, ok bool) {
	size := 0
	for _, c := range cols {
		name, _ := escapedLen([]byte(c.Name))
		declared, _ := escapedLen([]byte(c.DeclType))
		size += name + declared
	}
	if size > limit {
		return NoColumns, false
	}
	b := append(make([]byte, 0, size+len(cols)*len(`{"name":"","decltype":null},`)+2), '[')
	for _, c := range cols {
		b = appendString(append(comma(b), `{"name":`...), []byte(c.Name))
		b = append(appendOptional(append(b, `,"decltype":`...), []byte(c.DeclType)), '}')
	}
	return Columns(append(b, ']')), true
}

// comma appends a comma, unless an array has only just been opened.
func comma(b []byte) []byte {
	if b[len(b)-1] == '[' {
		return b
	}
	return append(b, ',')
}

func appendValue(b []byte, v *Value) []byte {
	switch v.Type {
	case Integer:
		b = append(strconv.AppendInt(append(b, `{"type":"integer","value":"`...), v.Int, 10), '"')
	case Float:
		b = appendFloat(append(b, `{"type":"float","value":`...), v.Float)
	case Text:
		b = appendString(append(b, `{"type":"text","value":`...), v.Bytes)
	case Blob:
		b = append(appendBase64(append(b, `{"type":"blob","base64":"`...), v.Bytes), '"')
	default:
		b = append(b, `{"type":"null"`...)
	}
	return append(b, '}')
}

// appendFloat writes infinity as a number too large to be anything else: see journal/ordinary-sql.md. SQLite has no NaN.
func appendFloat(b []byte, f float64) []byte {
	switch {
	case math.IsInf(f, 1):
		return append(b, "1e999"...)
	case math.IsInf(f, -1):
		return append(b, "-1e999"...)
	}
	return strconv.AppendFloat(b, f, 'g', -1, 64)
}

// appendOptional writes an empty string as null.
func appendOptional(b, s []byte) []byte {
	if len(s) == 0 {
		return append(b, "null"...)
	}
	return appendString(b, s)
}

// escapedLen returns how many bytes appendString puts between the quotes, and whether s is valid UTF-8.
func escapedLen(s []byte) (length int, valid bool) {
	for valid = true; ; {
		n := plainRun(s)
		length, s = length+n, s[n:]
		if len(s) == 0 {
			return length, valid
		}
		r, size := utf8.DecodeRune(s)
		s = s[size:]
		switch {
		case r == '"' || r == '\\' || r == '\n':
			length += 2
		case r < ' ':
			length += 6
		default:
			length, valid = length+utf8.RuneLen(r), valid && (r != utf8.RuneError || size > 1)
		}
	}
}

// appendString writes each byte that is not valid UTF-8 as U+FFFD.
func appendString(b, s []byte) []byte {
	const hex = "0123456789abcdef"
	b = append(b, '"')
	for {
		n := plainRun(s)
		b, s = buffer.Append(b, s[:n]), s[n:]
		if len(s) == 0 {
			return append(b, '"')
		}
		r, size := utf8.DecodeRune(s)
		s = s[size:]
		switch {
		case r == '"' || r == '\\':
			b = append(b, '\\', byte(r))
		case r == '\n':
			b = append(b, '\\', 'n')
		case r < ' ':
			b = append(b, '\\', 'u', '0', '0', hex[r>>4], hex[r&15])
		default:
			b = utf8.AppendRune(b, r)
		}
	}
}
