// Package django has the SQL functions that Django defines in Python on each of its SQLite connections.
//
// Where one of them gives a result, it is Django's, faults included, so an index on it holds in an export too.
// A few arguments that Django bears by accident, such as a number to repeat, are errors here. The tests of clients/c compare the two.
// No result depends on the host. See journal/django.md.
package django

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"hash"
	"math"
	"slices"
	"unicode/utf8"

	"paddock/internal/base/rounded"
	"paddock/internal/base/sqlcall"
)

type value = sqlcall.Value

// A Sandbox is what a function may use of the statement that calls it. Whatever can grow with the data must go through it.
type Sandbox interface {
	// Room returns the memory for a result.
	Room(size int64) ([]byte, error)
	// Random fills p.
	Random(p []byte)
	// Stopped says whether the statement must end. It is for calling about once a millisecond.
	Stopped() bool
}

// A Function is a scalar one.
type Function struct {
	Name   string
	Args   int
	Varies bool // from call to call
	strict int  // it is NULL if any of so many first arguments is
	call   func(Sandbox, []value) (value, error)
}

// Functions are all but regexp, for which there is [Pattern], and sign, which SQLite has.
var Functions = []Function{
	{"django_date_extract", 2, false, 0, extractFromMoment},
	{"django_datetime_extract", 4, false, 0, extractFromMoment},
	{"django_time_extract", 2, false, 0, extractFromTime},
	{"django_date_trunc", 4, false, 0, truncateDate},
	{"django_datetime_trunc", 4, false, 0, truncateDatetime},
	{"django_time_trunc", 4, false, 0, truncateTime},
	{"django_datetime_cast_date", 3, false, 0, castToDate},
	{"django_datetime_cast_time", 3, false, 0, castToTime},
	{"django_time_diff", 2, false, 2, subtractTimes},
	{"django_timestamp_diff", 2, false, 2, subtractMoments},
	{"django_format_dtdelta", 3, false, 3, combine},
	{"bitxor", 2, false, 2, bitXOR},
	{"cot", 1, false, 1, cotangent},
	{"rand", 0, true, 0, random},
	{"lpad", 3, false, 3, pad(true)},
	{"rpad", 3, false, 3, pad(false)},
	{"repeat", 2, false, 2, repeat},
	{"reverse", 1, false, 1, reverse},
	{"md5", 1, false, 1, digest(md5.New)},
	{"sha1", 1, false, 1, digest(sha1.New)},
	{"sha224", 1, false, 1, digest(sha256.New224)},
	{"sha256", 1, false, 1, digest(sha256.New)},
	{"sha384", 1, false, 1, digest(sha512.New384)},
	{"sha512", 1, false, 1, digest(sha512.New)},
}

// Call computes the function.
func (f *Function) Call(s Sandbox, args []value) (sqlcall.Value, error) {
	switch {
	case slices.ContainsFunc(args, isGarbled):
		return value{}, errNotUTF8
	case slices.ContainsFunc(args[:f.strict], isNull):
		return value{}, nil
	}
	return f.call(s, args)
}

var (
	errType    = errors.New("an argument has the wrong type")
	errRange   = errors.New("the result is out of range")
	errNotUTF8 = errors.New("text is not valid UTF-8")
)

func isGarbled(v value) bool { return v.Type == sqlcall.Text && !utf8.Valid(v.Bytes) }

func isNull(v value) bool { return v.Type == sqlcall.Null }

func have(args []value, types ...sqlcall.ValueType) bool {
	return slices.EqualFunc(args, types, func(v value, t sqlcall.ValueType) bool { return v.Type == t })
}

func integer[T int | int64](n T) value { return value{Type: sqlcall.Integer, Int: int64(n)} }
func float(x float64) value            { return value{Type: sqlcall.Float, Float: x} }
func text[T string | []byte](s T) value {
	return value{Type: sqlcall.Text, Bytes: []byte(s)}
}

func floatOf(v value) (x float64, ok bool) {
	if v.Type == sqlcall.Integer {
		return float64(v.Int), true
	}
	return v.Float, v.Type == sqlcall.Float
}

func bitXOR(_ Sandbox, args []value) (value, error) {
	if !have(args, sqlcall.Integer, sqlcall.Integer) {
		return value{}, errType
	}
	return integer(args[0].Int ^ args[1].Int), nil
}

func cotangent(_ Sandbox, args []value) (value, error) {
	x, ok := floatOf(args[0])
	switch {
	case !ok:
		return value{}, errType
	case x == 0 || math.IsInf(x, 0):
		return value{}, errRange
	}
	return float(1 / rounded.Tan(x)), nil
}

func random(s Sandbox, _ []value) (value, error) {
	var bits [8]byte
	s.Random(bits[:])
	return float(float64(binary.LittleEndian.Uint64(bits[:])>>11) / (1 << 53)), nil
}

func digest(start func() hash.Hash) func(Sandbox, []value) (value, error) {
	return func(_ Sandbox, args []value) (value, error) {
		if !have(args, sqlcall.Text) {
			return value{}, errType
		}
		h := start()
		for part := range slices.Chunk(args[0].Bytes, 64<<10) { // Go can't interrupt one write
			h.Write(part)
		}
		return text(hex.EncodeToString(h.Sum(nil))), nil
	}
}

// nameOf returns a short text, and otherwise "".
func nameOf(v value) string {
	if v.Type != sqlcall.Text || len(v.Bytes) > 20 {
		return ""
	}
	return string(v.Bytes)
}
