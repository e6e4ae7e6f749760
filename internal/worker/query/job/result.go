package job

import (
	"strconv"

	"paddock/api"
	"paddock/internal/base/jsonstr"
	"paddock/internal/base/sqlcall"
	"paddock/internal/worker/engine"
)

// A result encodes the last rows that a job's statements give, as fields of an [api.QueryLine].
type result struct {
	Order
	script  *engine.Script
	columns []byte
	rows    []byte
}

type columns struct {
	of    sqlcall.Columns
	names []byte
}

func (r *result) Begin(of sqlcall.Columns) {
	if of == sqlcall.NoColumns {
		return
	}
	known := r.Job.columns.Load()
	if known == nil || known.of != of {
		known = &columns{of, namesOf(of)}
		r.Job.columns.Store(known)
	}
	r.columns, r.rows = known.names, r.rows[:0]
}

func namesOf(encoded sqlcall.Columns) (names []byte) {
	for _, c := range encoded.List() {
		names = jsonstr.AppendText(comma(names), c.Name)
	}
	return names
}

func comma(list []byte) []byte {
	if len(list) == 0 || list[len(list)-1] == '[' {
		return list
	}
	return append(list, ',')
}

func (r *result) Row(values []sqlcall.Value) error {
	more, err := sqlcall.RowBytes(values)
	if err == nil {
		err = r.fits(more)
	}
	if err == nil {
		err = r.script.ClaimResult(len(r.rows) + more)
	}
	if err != nil {
		return err
	}
	b := append(comma(r.rows), '[')
	for _, v := range values {
		switch b = comma(b); v.Type {
		case sqlcall.Integer:
			b = strconv.AppendInt(b, v.Int, 10)
		case sqlcall.Text:
			b = jsonstr.Append(b, v.Bytes)
		case sqlcall.Float:
			b, err = api.AppendValue(b, v.Float)
		case sqlcall.Blob:
			b, err = api.AppendValue(b, v.Bytes)
		default:
			b, err = api.AppendValue(b, nil)
		}
		if err != nil {
			return err
		}
	}
	b = append(b, ']')
	r.rows = b
	return r.fits(0)
}

func (r *result) fits(more int) error {
	switch size := len(r.rows) + more; {
	case int64(size) > r.script.Limits().ResultBytes:
		return r.script.Limits().ResultError()
	case r.Room > 0 && size > r.Room:
		return ErrNeedsRoom
	}
	return nil
}

// fields returns what goes between a line's txid and its closing brace.
func (r *result) fields() []byte {
	b := append(make([]byte, 0, len(r.columns)+len(r.rows)+64), `,"columns":[`...)
	return append(append(append(append(b, r.columns...), `],"rows":[`...), r.rows...), ']')
}

// Line returns a tenant's line, given what [Order.Run] returned.
func Line(tenant string, txid uint64, fields []byte) []byte {
	b := jsonstr.AppendText(append(make([]byte, 0, len(tenant)+len(fields)+48), `{"tenant":`...), tenant)
	return append(append(strconv.AppendUint(append(b, `,"txid":`...), txid, 10), fields...), "}\n"...)
}
