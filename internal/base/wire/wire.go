// Package wire holds the binary primitives that Paddock's stored formats and peer messages share.
// Counts and lengths are unsigned varints; hashes and ids are eight little-endian bytes.
package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
)

var (
	// ErrMalformed means that bytes are cut short, run on, or hold an impossible value.
	ErrMalformed = errors.New("malformed data")
	// ErrVersion means that bytes are in a format version that this release doesn't know.
	ErrVersion = errors.New("unknown format version")
)

// Uint appends v as a varint.
func Uint[T ~uint64 | ~uint32 | ~uint16 | ~uint8](b []byte, v T) []byte {
	return binary.AppendUvarint(b, uint64(v))
}

// Int appends v as a signed varint.
func Int[T ~int64 | ~int](b []byte, v T) []byte { return binary.AppendVarint(b, int64(v)) }

// Fixed appends v as eight bytes.
func Fixed[T ~uint64](b []byte, v T) []byte { return binary.LittleEndian.AppendUint64(b, uint64(v)) }

// Bool appends v as one byte.
func Bool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

// Len appends a number of elements, for [Reader.Len].
func Len(b []byte, n int) []byte { return binary.AppendUvarint(b, uint64(n)) }

// Bytes appends v behind its length.
func Bytes[T ~string | ~[]byte](b []byte, v T) []byte { return append(Len(b, len(v)), v...) }

// A Reader takes values off the front of a byte slice. After the first error every read returns
// zero, so a decoder reads all its fields and then checks [Reader.Close] once.
type Reader struct {
	rest []byte
	err  error
}

// NewReader reads from b. The slices that it returns point into b.
func NewReader(b []byte) *Reader { return &Reader{rest: b} }

// Fail records err, unless an earlier error stands.
func (r *Reader) Fail(err error) {
	if r.err == nil {
		r.rest, r.err = nil, err
	}
}

// Err returns the first error.
func (r *Reader) Err() error { return r.err }

// Close returns the first error, or ErrMalformed if bytes are left over.
func (r *Reader) Close() error {
	if len(r.rest) > 0 {
		r.Fail(ErrMalformed)
	}
	return r.err
}

// More says whether bytes are left.
func (r *Reader) More() bool { return len(r.rest) > 0 }

// Rest takes all the bytes that are left.
func (r *Reader) Rest() []byte { return r.Take(len(r.rest)) }

// Take takes n bytes, or returns nil if there aren't that many.
func (r *Reader) Take(n int) []byte {
	if n < 0 || n > len(r.rest) {
		r.Fail(ErrMalformed)
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

// Skip takes prefix, if that comes next.
func (r *Reader) Skip(prefix []byte) (found bool) {
	r.rest, found = bytes.CutPrefix(r.rest, prefix)
	return found
}

// Version takes one byte, and fails unless it is want. The error names the format.
func (r *Reader) Version(format string, want byte) {
	if got := r.Byte(); got != want {
		r.Fail(fmt.Errorf("%w: %s has version %d, and this release reads version %d", ErrVersion, format, got, want))
	}
}

// VersionUpTo is like Version, for a format whose earlier versions are read too. It returns the version, or 0 if it fails.
func (r *Reader) VersionUpTo(format string, latest byte) byte {
	for version := byte(1); version <= latest; version++ {
		if r.Skip([]byte{version}) {
			return version
		}
	}
	r.Version(format, latest)
	return 0
}

// Byte takes one byte.
func (r *Reader) Byte() byte {
	if b := r.Take(1); len(b) == 1 {
		return b[0]
	}
	return 0
}

// Bool takes what [Bool] appended.
func (r *Reader) Bool() bool { return r.Byte() != 0 }

// Uint takes what [Uint] appended.
func (r *Reader) Uint() uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.Fail(ErrMalformed)
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// Int takes what [Int] appended.
func (r *Reader) Int() int64 {
	u := r.Uint()
	return int64(u>>1) ^ -int64(u&1)
}

// Fixed takes what [Fixed] appended.
func (r *Reader) Fixed() uint64 {
	if b := r.Take(8); len(b) == 8 {
		return binary.LittleEndian.Uint64(b)
	}
	return 0
}

// Len takes a number of elements. Each must fill at least one of the bytes left, so the result is
// safe to allocate.
func (r *Reader) Len() int {
	n := r.Uint()
	if n > uint64(len(r.rest)) {
		r.Fail(ErrMalformed)
		return 0
	}
	return int(n)
}

// Bytes takes what [Bytes] appended.
func (r *Reader) Bytes() []byte { return r.Take(r.Len()) }

// Text takes what [Bytes] appended, as a string.
func (r *Reader) Text() string { return string(r.Bytes()) }
