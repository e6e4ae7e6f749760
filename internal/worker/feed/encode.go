package feed

import (
	"encoding/base64"
	"encoding/json"
	"slices"
	"strconv"
	"unicode/utf8"

	"paddock/api"
	"paddock/internal/worker/feed/rows"
)

// valuePiece is how much of a long value is encoded at a time. JSON may take six times as much. It is a multiple of 3, for Base64.
const valuePiece = 24 << 10

// A drain takes the part of an event that is ready, and returns the buffer for the next.
type drain func([]byte) []byte

// appendEvent appends an [api.Change]. A row's is written by hand, which is quicker and keeps the columns in order.
// Package rows gives only values that JSON can hold.
func appendEvent(b []byte, e *rows.Event, send drain) []byte {
	if e.Before == nil && e.After == nil {
		text, _ := json.Marshal(schemaChange(e))
		return append(b, text...)
	}
	b = append(append(append(b, `{"type":"`...), e.Type...), `","table":`...)
	if b, _ = api.AppendValue(b, e.Object.Name); e.Object.HasRowID() {
		b = strconv.AppendInt(append(b, `,"rowid":`...), e.RowID, 10)
	}
	b = appendRow(b, `,"before":{`, e.Object.Columns, e.Before, send)
	return append(appendRow(b, `,"after":{`, e.Object.Columns, e.After, send), '}')
}

func appendRow(b []byte, start string, columns []rows.Column, values []any, send drain) []byte {
	if values == nil {
		return b
	}
	for i, v := range values {
		b = send(appendValue(append(append(append(b, start...), columns[i].JSON...), ':'), faithful(v), send))
		start = ","
	}
	return append(b, '}')
}

// appendValue is [api.AppendValue], which takes a long value in pieces.
func appendValue(b []byte, value any, send drain) []byte {
	if text, is := value.(string); is && len(text) > valuePiece {
		for b = append(b, '"'); text != ""; {
			end := min(len(text), valuePiece)
			for end < len(text) && !utf8.RuneStart(text[end]) {
				end++
			}
			quoted, _ := json.Marshal(text[:end])
			b, text = send(append(b, quoted[1:len(quoted)-1]...)), text[end:]
		}
		return append(b, '"')
	}
	if blob, is := value.([]byte); is && len(blob) > valuePiece {
		b = append(b, `{"base64":"`...)
		for piece := range slices.Chunk(blob, valuePiece) {
			b = send(base64.StdEncoding.AppendEncode(b, piece))
		}
		return append(b, `"}`...)
	}
	b, _ = api.AppendValue(b, value)
	return b
}

func schemaChange(e *rows.Event) api.Change {
	o := e.Object
	c := api.Change{Type: e.Type, Kind: o.Kind, Name: o.Name, Table: o.Table}
	if e.Type == api.ChangeDrop {
		return c
	}
	if c.SQL = o.SQL; !o.HasRows() {
		return c
	}
	c.Key, c.Added = o.Key, api.Row{}
	for i, column := range o.Columns {
		if c.Columns = append(c.Columns, column.Name); i >= len(o.Columns)-e.Added {
			c.Added[column.Name] = faithful(column.Default)
		}
	}
	return c
}

// faithful makes a blob of text that isn't UTF-8. JSON would alter that, and to refuse it would block the feed for good.
func faithful(value any) any {
	if text, ok := value.(string); ok && !utf8.ValidString(text) {
		return []byte(text)
	}
	return value
}
