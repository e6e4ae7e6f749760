package record

import (
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"

	"paddock/internal/base/wire"
)

// maxCompressed is the longest record that is compressed, since it crosses two links and lands on three disks. It bounds the
// time for which that holds up the loop, and the memory that a reader needs.
const maxCompressed = 64 << 10

// compress appends the compressed form of a record, and says whether that is shorter. If not, the caller keeps the record as it is.
func compress(b, record []byte) (_ []byte, shorter bool) {
	if len(record) > maxCompressed {
		return b, false
	}
	b = slices.Grow(append(b, compressedForm), s2.MaxEncodedLen(len(record)))
	n := len(s2.Encode(b[len(b):cap(b)], record))
	return b[:len(b)+n], 1+n < len(record)
}

// isCompressed says whether a record is compressed.
func isCompressed(record []byte) bool { return len(record) > 0 && record[0] == compressedForm }

// Size returns the length of an encoded record before it was compressed, which is what it costs to replay.
func Size(record []byte) int {
	if Encrypted(record) {
		size, _, _ := readOutline(record) // Decode reports that
		return size
	}
	if !isCompressed(record) {
		return len(record)
	}
	n, _ := s2.DecodedLen(record[1:]) // expand reports that
	return n
}

// expand returns a compressed record as it was before, and any other as it is.
func expand(record []byte) ([]byte, error) {
	if !isCompressed(record) {
		return record, nil
	}
	if Size(record) <= maxCompressed {
		if plain, err := s2.Decode(nil, record[1:]); err == nil {
			return plain, nil
		}
	}
	return nil, fmt.Errorf("a compressed log record: %w", wire.ErrMalformed)
}
