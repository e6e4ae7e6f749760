package sqlite

import (
	"encoding/hex"
	"slices"

	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
)

// totals count rows, and sum up each place of their lists of varints.
type totals []uint64

func (t *totals) Begin(sqlcall.Columns) { *t = totals{0} }

func (t *totals) Row(values []sqlcall.Value) error {
	(*t)[0]++
	for place, list := 1, values[0].Bytes; len(list) > 0; place++ {
		if place == len(*t) {
			*t = append(*t, 0)
		}
		v, n := varint(list)
		(*t)[place], list = (*t)[place]+v, list[n:]
	}
	return nil
}

// DueTotals returns an FTS5 table's record of how many rows and words it has, if that now counts fewer words than its rows have.
func (c *Conn) DueTotals(search string) (record []byte, _ error) {
	var kept, due totals
	for sql, sums := range map[string]*totals{
		"SELECT block FROM main." + sqltext.QuoteName(search+"_data") + " WHERE id = 1": &kept,
		"SELECT sz FROM main." + sqltext.QuoteName(search+"_docsize"):                   &due,
	} {
		if _, err := c.Execute(&sqlcall.Step{SQL: sqlcall.SQL{Text: []byte(sql)}}, sums); err != nil {
			return nil, err
		}
	}
	kept = kept[1:]
	short := false
	for i, sum := range due {
		short, record = short || len(kept) == len(due) && int64(kept[i]) < int64(sum), appendVarint(record, sum)
	}
	if !short {
		return nil, nil
	}
	return record, nil
}

// SetTotals stores what [Conn.DueTotals] has returned.
func (c *Conn) SetTotals(search string, record []byte) error {
	return c.safely(func() error {
		return c.define(ownf(`UPDATE main.%s SET block = unhex(%s) WHERE id = 1`, search+"_data", hex.EncodeToString(record)))
	})
}

// appendVarint takes a number below 2^56.
func appendVarint(b []byte, v uint64) []byte {
	digits := []byte{byte(v) & 0x7f}
	for v >>= 7; v > 0; v >>= 7 {
		digits = append(digits, byte(v)|0x80)
	}
	slices.Reverse(digits)
	return append(b, digits...)
}
