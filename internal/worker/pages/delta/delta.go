// Package delta encodes pages as their difference from an earlier version.
//
// A delta is a list of operations in ascending order. Each starts with its length, doubled, plus
// one for a move; then comes the gap since the end of the one before. A literal carries its bytes.
// A move carries how far its bytes have shifted from their place in the earlier version.
package delta

import (
	"encoding/binary"
	"math/bits"

	"paddock/internal/base/wire"
)

// MaxSize is the most bytes that one delta covers.
const MaxSize = 32 << 10

const (
	word   = 8
	stride = 256 // equal bytes are skipped this many at a time
	// A run of differences shorter than minRun is always a literal.
	minRun = 3 * word
	// An index has every indexStep-th position of the earlier version.
	indexStep = 4
	indexBits = 13
)

// shifts are the distances that cell pointers move when one or two cells come or go.
var shifts = [...]int{2, -2, 4, -4}

// Append appends a delta that turns old into next, which has the same length. The only moves that
// it finds are those of a b-tree page's cell pointers after an insert or a delete.
func Append(dst, old, next []byte) []byte {
	e := encoder{dst: dst, old: old, next: next}
	return e.encode(nil)
}

// AppendThorough is a slower [Append] that finds bytes wherever they have moved. It is for pages
// whose cells were reordered, or dealt out afresh among them.
func AppendThorough(dst, old, next []byte) []byte {
	var positions index
	for at := 0; at+word <= len(old); at += indexStep {
		positions[hash(old, at)] = uint16(at)
	}
	e := encoder{dst: dst, old: old, next: next}
	return e.encode(&positions)
}

// An index leads from a word's hash to a place where the earlier version may have it.
type index [1 << indexBits]uint16

func hash(b []byte, at int) uint64 { return load(b, at) * 0x9e3779b97f4a7c15 >> (64 - indexBits) }

type encoder struct {
	dst, old, next []byte
	last           int // where the last operation ended
}

func (e *encoder) encode(positions *index) []byte {
	for start := firstDifference(e.old, e.next, 0); start < len(e.next); {
		end := endOfDifference(e.old, e.next, start)
		if end-start >= minRun {
			start = e.shifted(start, end)
			if positions != nil {
				start = e.search(positions, start, end)
			}
		}
		e.literal(start, end)
		start = firstDifference(e.old, e.next, end)
	}
	return e.dst
}

// shifted encodes the front of next[start:end] for as long as it is shifted a little, and returns
// how far that is.
func (e *encoder) shifted(start, end int) int {
	for at := start + word; at+word <= min(end, start+4*word); at += word {
		for _, shift := range shifts {
			if e.matches(at, at-shift) {
				return e.shifted(e.move(start, at, end, shift), end)
			}
		}
	}
	return start
}

// search encodes next[start:end] up to the last bytes that it finds elsewhere in old, and returns
// how far that is.
func (e *encoder) search(positions *index, start, end int) int {
	for at := start; at+word <= end; {
		if from := int(positions[hash(e.next, at)]); e.matches(at, from) {
			start = e.move(start, at, end, at-from)
			at = start
		} else {
			at += (at-start)>>6 | 1 // longer steps over new bytes; odd, to meet indexed positions
		}
	}
	return start
}

func (e *encoder) matches(at, from int) bool {
	return from+word <= len(e.old) && load(e.next, at) == load(e.old, from)
}

// move encodes the longest range around the word at that is shifted so, and a literal for what lies
// between start and that range. It returns the range's end.
func (e *encoder) move(start, at, end, shift int) int {
	from, to := at, at+word
	for from > max(start, shift) && e.next[from-1] == e.old[from-1-shift] {
		from--
	}
	to += firstDifference(e.next[to:min(end, len(e.old)+shift)], e.old[to-shift:], 0)
	e.literal(start, from)
	e.header(from, to, 1)
	e.dst = wire.Int(e.dst, shift)
	return to
}

func (e *encoder) literal(from, to int) {
	if from < to {
		e.header(from, to, 0)
		e.dst = append(e.dst, e.next[from:to]...)
	}
}

func (e *encoder) header(from, to, move int) {
	e.dst = wire.Len(wire.Len(e.dst, (to-from)<<1|move), from-e.last)
	e.last = to
}

func load(b []byte, at int) uint64 { return binary.LittleEndian.Uint64(b[at:]) }

// firstDifference returns len(a) if there is none from at on. b is at least as long.
func firstDifference(a, b []byte, at int) int {
	for at+stride <= len(a) && string(a[at:at+stride]) == string(b[at:at+stride]) {
		at += stride
	}
	for ; at+word <= len(a); at += word {
		if x := load(a, at) ^ load(b, at); x != 0 {
			return at + bits.TrailingZeros64(x)/8
		}
	}
	for at < len(a) && a[at] == b[at] {
		at++
	}
	return at
}

// endOfDifference returns where the run of differences at start gives way to a whole equal word.
func endOfDifference(a, b []byte, start int) int {
	end := start
	for end+word <= len(a) && load(a, end) != load(b, end) {
		end += word
	}
	if end+word > len(a) {
		end = len(a)
	}
	for a[end-1] == b[end-1] {
		end--
	}
	return end
}
