package hrana

import (
	"strconv"

	"paddock/internal/base/sqlcall"
)

// This file is the clients' half of the protocol.

// AppendValue appends a value's JSON.
func AppendValue(b []byte, v sqlcall.Value) []byte { return appendValue(b, &v) }

// A Reply is any part of an answer, as a client reads it: a whole pipeline's, one request's, one
// step's, or a line of a cursor. Each has only some of the fields.
type Reply struct {
	Baton      string
	Results    []*Reply // of a pipeline's requests, or a batch's steps; nil for a step that didn't succeed
	StepErrors []*sqlcall.Error
	Error      *sqlcall.Error
	Columns    []string
	Types      []string // as the columns were declared
	Rows       [][]any  // of nil, int64, float64, string and []byte
	Row        []any    // in a cursor
	Ended      bool     // the line ends a cursor's step
	Autocommit bool
	sqlcall.Effect
}

// DecodeReply decodes a pipeline's answer, or a line of a cursor's. It keeps no reference to data.
func DecodeReply(data []byte) (r Reply, err error) {
	d := decoder{scanner: scanner{in: data}}
	d.reply(&r)
	d.peek()
	if d.pos < len(d.in) {
		d.fail("text follows the answer")
	}
	return r, d.err
}

func (d *decoder) reply(r *Reply) {
	for name := range d.fields {
		switch string(name) {
		case "type":
			r.Ended = string(d.string()) == "step_end"
		case "baton":
			r.Baton = string(d.string())
		case "response", "result":
			d.reply(r)
		case "results", "step_results":
			r.Results = list(d, d.optionalReply)
		case "step_errors":
			r.StepErrors = list(d, d.optionalError)
		case "error":
			r.Error = d.optionalError()
		case "cols":
			r.Columns = list(d, func() string {
				name, declared := d.column()
				r.Types = append(r.Types, declared)
				return name
			})
		case "rows":
			r.Rows = list(d, d.row)
		case "row":
			r.Row = d.row()
		case "is_autocommit":
			r.Autocommit = d.bool()
		case "affected_row_count":
			r.Affected = d.int64(d.number())
		case "last_insert_rowid":
			r.RowID, r.Inserted = d.int64(d.string()), true
		default:
			d.skip()
		}
	}
}

// list takes an array. The result is never nil.
func list[T any](d *decoder, item func() T) []T {
	if !d.array() {
		return []T{}
	}
	items := append(make([]T, 0, 4), item())
	for d.nextItem() {
		items = append(items, item())
	}
	return items
}

func (d *decoder) int64(digits []byte) int64 {
	n, err := strconv.ParseInt(string(digits), 10, 64)
	if err != nil {
		d.fail("expected a 64-bit integer")
	}
	return n
}

func (d *decoder) null() bool { return d.peek() == 'n' && d.word("null") }

func (d *decoder) optionalReply() *Reply {
	if d.null() {
		return nil
	}
	r := &Reply{}
	d.reply(r)
	return r
}

func (d *decoder) optionalError() *sqlcall.Error {
	if d.null() {
		return nil
	}
	e := &sqlcall.Error{}
	for name := range d.fields {
		switch string(name) {
		case "code":
			e.Code = string(d.string())
		case "extended_code":
			e.Extended = string(d.string())
		case "message":
			e.Message = string(d.string())
		case "kept_rows":
			e.Kept = d.bool()
		default:
			d.skip()
		}
	}
	return e
}

func (d *decoder) column() (column, declared string) {
	for name := range d.fields {
		switch string(name) {
		case "name":
			column = string(d.string())
		case "decltype":
			declared = string(d.string())
		default:
			d.skip()
		}
	}
	return column, declared
}

func (d *decoder) row() []any { return list(d, d.cell) }

func (d *decoder) cell() any {
	d.text = d.text[:0]
	switch v := d.value(); v.Type {
	case sqlcall.Integer:
		return v.Int
	case sqlcall.Float:
		return v.Float
	case sqlcall.Text:
		return string(v.Bytes)
	case sqlcall.Blob:
		return append([]byte{}, v.Bytes...)
	}
	return nil
}
