package feed

import (
	"encoding/json"
	"strconv"
	"unicode/utf8"

	"paddock/api"
	"paddock/internal/worker/feed/rows"
)

// appendEvent appends an [api.Change]. A row's is written by hand, which is quicker and keeps the columns in order.
// Package rows gives only values that JSON can hold.
func appendEvent(b []byte, e *rows.Event) []byte {
	if e.Before == nil && e.After == nil {
		text, _ := json.Marshal(schemaChange(e))
		return append(b, text...)
	}
	b = append(append(append(b, `{"type":"`...), e.Type...), `","table":`...)
	if b, _ = api.AppendValue(b, e.Object.Name); e.Object.HasRowID() {
		b = strconv.AppendInt(append(b, `,"rowid":`...), e.RowID, 10)
	}
	b = appendRow(b, `,"before":{`, e.Object.Columns, e.Before)
	return append(appendRow(b, `,"after":{`, e.Object.Columns, e.After), '}')
}

func appendRow(b []byte, start string, columns []rows.Column, values []any) []byte {
	if values == nil {
		return b
	}
	for i, v := range values {
		b, _ = api.AppendValue(append(append(append(b, start...), columns[i].JSON...), ':'), faithful(v))
		start = ","
	}
	return append(b, '}')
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
