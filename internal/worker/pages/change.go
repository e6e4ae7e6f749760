package pages

import (
	"encoding/binary"
	"fmt"
	"sync"

	"paddock/internal/base/clock"
	"paddock/internal/base/wire"
	"paddock/internal/worker/pages/delta"
	"paddock/internal/worker/pages/pagefile"
)

const (
	// Only a change whose date is in doubt has format 2, and only one with an author format 3.
	changeFormat, signedFormat = 2, 3
	// MaxChange is the largest change, in bytes.
	MaxChange = 1 << 20
	// maxDeltaPages is how many pages a change may write, or cut off, and still be sent as deltas.
	// It bounds what a replay has to fetch.
	maxDeltaPages = 2048

	// A page whose own delta is longer than smallDelta joins a group of up to maxGroup. When a
	// b-tree page fills up, SQLite deals its cells and its neighbours' out afresh and renumbers the
	// pages, so most of such a page's new bytes are in the old version of another.
	smallDelta = 384
	maxGroup   = delta.MaxSize / PageSize
)

// A change is a header, and then either the address of an uploaded catalog or groups of pages. A
// group is a list of page numbers, and one delta for those pages laid end to end.
type changeHeader struct {
	uploaded bool
	time     clock.Date
	size     int64
	sum      uint64 // of the whole database afterwards
	author   []byte `leveltest:"zero"` // see [Writer.Sign]
}

// usualChangeHeader has room for any but a long author.
const usualChangeHeader = 2 + 3*binary.MaxVarintLen64 + 8 + 96

func (h changeHeader) append(b []byte) []byte {
	format := byte(changeFormat)
	if len(h.author) > 0 {
		format = signedFormat
	} else if h.time.Sure() {
		format = 1
	}
	b = wire.Fixed(wire.Int(h.time.Append(wire.Bool(append(b, format), h.uploaded), format > 1), h.size), h.sum)
	if format == signedFormat {
		b = wire.Bytes(b, h.author)
	}
	return b
}

func readChangeHeader(r *wire.Reader) changeHeader {
	format := r.VersionUpTo("a change", signedFormat)
	h := changeHeader{uploaded: r.Bool(), time: clock.ReadDate(r, format > 1), size: r.Int(), sum: r.Fixed()}
	if format == signedFormat {
		h.author = r.Bytes()
	}
	if h.size < 0 || h.size > pagefile.MaxSize {
		r.Fail(wire.ErrMalformed)
	}
	return h
}

// Uploaded says whether a change is in files of its own, which it only names.
func Uploaded(change []byte) bool {
	return len(change) > 0 && readChangeHeader(wire.NewReader(change)).uploaded
}

// AppendOutline appends what stays in the clear of an encrypted tenant's change: its date, the database's size, and any catalog
// that it names. That can be read as a change, but fails its checksum if it is replayed.
func AppendOutline(b, change []byte) []byte {
	if len(change) == 0 {
		return b
	}
	r := wire.NewReader(change)
	h := readChangeHeader(r)
	h.sum, h.author = 0, nil
	if b = h.append(b); h.uploaded {
		b = append(b, r.Rest()...)
	}
	return b
}

// ChangeTime returns when a change was made.
func ChangeTime(change []byte) (clock.Date, error) {
	r := wire.NewReader(change)
	h := readChangeHeader(r)
	if r.Err() != nil {
		return clock.Date{}, fmt.Errorf("read a change: %w", r.Err())
	}
	return h.time, nil
}

// ChangeAuthor returns the part of a change that [Writer.Sign] was given, if any.
func ChangeAuthor(change []byte) []byte { return readChangeHeader(wire.NewReader(change)).author }

// Sign gives the change of the next [Writer.Seal] an author, which history keeps with it.
// The bytes must last until then.
func (w *Writer) Sign(author []byte) { w.author = author }

// A groupCodec has the room that it takes to write or read a change's groups.
type groupCodec struct {
	numbers   []uint32 // of the group at hand
	old, next [delta.MaxSize]byte
	delta     []byte
}

var groupCodecs = sync.Pool{New: func() any { return new(groupCodec) }}

// add appends a page to a change, or keeps it for a group that flush appends.
func (g *groupCodec) add(change []byte, number uint32, old, next *page) []byte {
	g.delta = delta.Append(g.delta[:0], old[:], next[:])
	if len(g.delta) <= smallDelta {
		return g.appendGroup(change, number)
	}
	copy(g.old[len(g.numbers)*PageSize:], old[:])
	copy(g.next[len(g.numbers)*PageSize:], next[:])
	g.numbers = append(g.numbers, number)
	if len(g.numbers) == maxGroup {
		return g.flush(change)
	}
	return change
}

func (g *groupCodec) flush(change []byte) []byte {
	numbers, n := g.numbers, len(g.numbers)*PageSize
	if n == 0 {
		return change
	}
	g.delta, g.numbers = delta.AppendThorough(g.delta[:0], g.old[:n], g.next[:n]), numbers[:0]
	return g.appendGroup(change, numbers...)
}

func (g *groupCodec) appendGroup(change []byte, numbers ...uint32) []byte {
	if len(g.delta) == 0 {
		return change
	}
	change = wire.Len(change, len(numbers))
	for _, number := range numbers {
		change = wire.Uint(change, number)
	}
	return wire.Bytes(change, g.delta)
}

// read takes one group from a change into g.numbers, and returns its delta. Errors are left in r.
func (g *groupCodec) read(r *wire.Reader, h changeHeader) []byte {
	g.numbers = g.numbers[:0]
	for range r.Len() {
		number := r.Uint()
		if number >= uint64(pagefile.Count(h.size)) || len(g.numbers) == maxGroup {
			r.Fail(wire.ErrMalformed)
			break
		}
		g.numbers = append(g.numbers, uint32(number))
	}
	return r.Bytes()
}

// apply applies the delta of the group that was just read to its pages.
func (g *groupCodec) apply(groupDelta []byte, pages map[uint32]*page) error {
	if len(g.numbers) == 1 {
		return delta.Apply(pages[g.numbers[0]][:], groupDelta, g.old[:])
	}
	for i, number := range g.numbers {
		copy(g.next[i*PageSize:], pages[number][:])
	}
	err := delta.Apply(g.next[:len(g.numbers)*PageSize], groupDelta, g.old[:])
	for i, number := range g.numbers {
		copy(pages[number][:], g.next[i*PageSize:])
	}
	return err
}
