package hrana

import (
	"math"
	"strconv"
	"strings"

	"paddock/internal/base/jsonstr"
	"paddock/internal/base/sqlcall"
)

// maxMessage is where a message is cut. It may quote a value of any size.
const maxMessage = 64 << 10

func appendError(b []byte, e *sqlcall.Error) []byte {
	message := e.Message
	if len(message) > maxMessage {
		message = strings.ToValidUTF8(message[:maxMessage], "") + "..."
	}
	b = jsonstr.Append(append(b, `{"message":`...), []byte(message))
	b = jsonstr.Append(append(b, `,"code":`...), []byte(e.Code))
	if e.Extended != "" {
		b = jsonstr.Append(append(b, `,"extended_code":`...), []byte(e.Extended))
	}
	if e.Kept {
		b = append(b, `,"kept_rows":true`...)
	}
	return append(b, '}')
}

// CursorError appends the entry that fails a whole cursor.
func CursorError(b []byte, code, message string) []byte {
	b = appendError(append(b, `{"type":"error","error":`...), &sqlcall.Error{Code: code, Message: message})
	return append(b, "}\n"...)
}

// comma appends a comma, unless an array has only just been opened.
func comma(b []byte) []byte {
	if b[len(b)-1] == '[' {
		return b
	}
	return append(b, ',')
}

func appendValue(b []byte, v *sqlcall.Value) []byte {
	switch v.Type {
	case sqlcall.Integer:
		b = append(strconv.AppendInt(append(b, `{"type":"integer","value":"`...), v.Int, 10), '"')
	case sqlcall.Float:
		b = appendFloat(append(b, `{"type":"float","value":`...), v.Float)
	case sqlcall.Text:
		if v.Raw {
			b = append(appendBase64(append(b, `{"type":"text","base64":"`...), v.Bytes), '"')
			break
		}
		b = jsonstr.Append(append(b, `{"type":"text","value":`...), v.Bytes)
	case sqlcall.Blob:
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
