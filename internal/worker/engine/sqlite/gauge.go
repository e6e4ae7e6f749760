package sqlite

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"paddock/internal/base/sqlcall"
	"paddock/internal/worker/engine/sqlite/core"
)

// A gauge tells roughly how many rows the planner would expect for some arguments, from the samples of one column.
type gauge struct {
	params  []int
	ranged  bool
	usual   int64
	samples []sample // in order
}

type sample struct {
	key  sampleKey
	rows int64
}

// A sampleKey sorts much as its value does, whatever the column's affinity and collation.
type sampleKey [2]uint64

func newGauge(p *core.Probe) gauge {
	g := gauge{params: p.Params, ranged: p.Ranged, usual: p.Usual, samples: make([]sample, len(p.Samples))}
	for i, s := range p.Samples {
		value := valueAt(s.Record, p.Column)
		g.samples[i] = sample{g.key(&value), s.Rows}
	}
	slices.SortFunc(g.samples, func(a, b sample) int { return cmp.Or(a.compare(b.key), cmp.Compare(b.rows, a.rows)) })
	if !g.ranged { // only the common values are worth telling from the rest
		g.samples = slices.CompactFunc(g.samples, func(a, b sample) bool { return a.key == b.key })
		g.samples = append([]sample(nil), slices.DeleteFunc(g.samples, func(s sample) bool { return s.rows <= 2*g.usual && 2*s.rows >= g.usual })...)
	}
	return g
}

func (s sample) compare(key sampleKey) int {
	return cmp.Or(cmp.Compare(s.key[0], key[0]), cmp.Compare(s.key[1], key[1]))
}

func (g *gauge) same(other gauge) bool {
	return g.ranged == other.ranged && slices.Equal(g.params, other.params) && slices.Equal(g.samples, other.samples)
}

// read returns the same for arguments that select about as many rows, within a factor of two.
func (g *gauge) read(args []sqlcall.Arg) (class uint64) {
	if len(g.samples) == 0 {
		return 0
	}
	rows, previous := int64(0), 0
	for _, param := range g.params {
		rank, found := slices.BinarySearchFunc(g.samples, g.key(&args[param].Value), sample.compare)
		switch {
		case g.ranged: // which may run to either end, or to the previous argument
			for _, distance := range [...]int{rank, len(g.samples) - rank, max(rank-previous, previous-rank)} {
				class = mix(class, uint64(bits.Len(uint(distance))))
			}
			if previous = rank; found && g.samples[rank].rows > 2*g.usual {
				rows += g.samples[rank].rows
			}
		case found:
			rows += g.samples[rank].rows
		default:
			rows += g.usual
		}
	}
	return mix(class, uint64(bits.Len64(uint64(rows))))
}

func (g *gauge) key(v *sqlcall.Value) sampleKey {
	number, isNumber := v.Float+float64(v.Int), v.Type == sqlcall.Integer || v.Type == sqlcall.Float
	if digits := bytes.TrimPrefix(v.Bytes, []byte("-")); len(digits) > 0 && len(digits) < 16 && len(bytes.TrimLeft(digits, "0123456789")) == 0 {
		number, _ = strconv.ParseFloat(string(v.Bytes), 64)
		isNumber = true
	}
	switch ordered := math.Float64bits(number); {
	case v.Type == sqlcall.Null:
		return sampleKey{}
	case isNumber && number < 0:
		return sampleKey{1, ^ordered}
	case isNumber:
		return sampleKey{1, ordered | 1<<63}
	}
	text := [64]byte{byte(v.Type)}
	for i, c := range v.Bytes[:min(len(v.Bytes), len(text)-1)] {
		if text[1+i] = c; c-'A' < 26 {
			text[1+i] |= 0x20
		}
	}
	if !g.ranged {
		return sampleKey{2, xxh3.Hash(text[:])}
	}
	return sampleKey{binary.BigEndian.Uint64(text[:]), binary.BigEndian.Uint64(text[8:])}
}

// valueAt returns a column of a record, or null if that is damaged.
func valueAt(record []byte, column int) sqlcall.Value {
	at, n := varint(record)
	var serial uint64
	for ; column >= 0; column-- {
		at += min(serialSize(serial), uint64(len(record)))
		next, size := varint(record[n:])
		serial, n = next, n+size
	}
	if at > uint64(len(record)) || serialSize(serial) > uint64(len(record))-at {
		return sqlcall.Value{}
	}
	switch body := record[at:][:serialSize(serial)]; {
	case serial >= 12:
		return sqlcall.Value{Type: sqlcall.Blob - sqlcall.ValueType(serial&1), Bytes: body}
	case serial == 7:
		return sqlcall.Value{Type: sqlcall.Float, Float: math.Float64frombits(binary.BigEndian.Uint64(body))}
	case serial == 8 || serial == 9:
		return sqlcall.Value{Type: sqlcall.Integer, Int: int64(serial - 8)}
	case len(body) > 0:
		number := int64(int8(body[0]))
		for _, b := range body[1:] {
			number = number<<8 | int64(b)
		}
		return sqlcall.Value{Type: sqlcall.Integer, Int: number}
	}
	return sqlcall.Value{}
}
