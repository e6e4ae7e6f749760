// Package squeeze compresses a log record, which crosses two links and lands on three disks.
package squeeze

import (
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"

	"paddock/internal/base/wire"
)

const (
	// mark begins a compressed record, and no other.
	mark = 0x83
	// Max is the longest record that is compressed. It bounds the time for which that holds up the loop, and the memory that a reader needs.
	Max = 64 << 10
)

// Append appends the compressed form of a record, and says whether that is shorter. If not, the caller keeps the record as it is.
func Append(b, record []byte) (_ []byte, shorter bool) {
	if len(record) > Max {
		return b, false
	}
	b = slices.Grow(append(b, mark), s2.MaxEncodedLen(len(record)))
	n := len(s2.Encode(b[len(b):cap(b)], record))
	return b[:len(b)+n], 1+n < len(record)
}

// Is says whether a record is compressed.
func Is(record []byte) bool { return len(record) > 0 && record[0] == mark }

// Len returns the length of what [Expand] returns.
func Len(record []byte) int {
	if !Is(record) {
		return len(record)
	}
	n, _ := s2.DecodedLen(record[1:]) // Expand reports that
	return n
}

// Expand returns a compressed record as it was before, and any other as it is.
func Expand(record []byte) ([]byte, error) {
	if !Is(record) {
		return record, nil
	}
	if Len(record) <= Max {
		if plain, err := s2.Decode(nil, record[1:]); err == nil {
			return plain, nil
		}
	}
	return nil, fmt.Errorf("a compressed log record: %w", wire.ErrMalformed)
}
