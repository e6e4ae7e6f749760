// Package trace names a request in its answer and in the logs, and ties it to its application's own trace.
// A tag holds only numbers, so nothing that a client sends can pass through it into a header or a log.
package trace

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"

	"paddock/internal/base/wire"
)

// An ID names one request through all its attempts. Nothing but the logs depends on it, and 0 is none.
type ID uint64

// Append appends the id's 16 hexadecimal digits.
func (id ID) Append(b []byte) []byte {
	return hex.AppendEncode(b, binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(id)))
}

func (id ID) String() string {
	if id == 0 {
		return ""
	}
	return string(id.Append(make([]byte, 0, 16)))
}

// A Parent is the trace and the span of a W3C traceparent. The zero value is none.
type Parent struct {
	Trace [16]byte
	Span  [8]byte
}

const parentLength = len("00-") + 32 + len("-") + 16 + len("-00")

// ParseParent returns none for a value that is malformed, as the standard asks.
func ParseParent(text []byte) (p Parent) {
	var version, flags [1]byte
	if len(text) < parentLength || text[2] != '-' || text[35] != '-' || text[52] != '-' ||
		!decode(version[:], text[:2]) || !decode(p.Trace[:], text[3:35]) || !decode(p.Span[:], text[36:52]) || !decode(flags[:], text[53:55]) {
		return Parent{}
	}
	ends := len(text) == parentLength || version[0] > 0 && text[parentLength] == '-' // a later version may add fields
	if !ends || version[0] == 0xff || p.Trace == [16]byte{} || p.Span == [8]byte{} {
		return Parent{}
	}
	return p
}

// ParentIn finds the traceparent of a comment in SQL, as sqlcommenter and OpenTelemetry write it.
func ParentIn(sql []byte) Parent {
	_, rest, _ := bytes.Cut(sql, []byte("traceparent='"))
	value, _, _ := bytes.Cut(rest, []byte("'"))
	return ParseParent(value)
}

// String returns a traceparent with no flags.
func (p Parent) String() string {
	return "00-" + hex.EncodeToString(p.Trace[:]) + "-" + hex.EncodeToString(p.Span[:]) + "-00"
}

func decode(into, digits []byte) bool {
	if len(digits) != 2*len(into) {
		return false
	}
	_, err := hex.Decode(into, digits)
	return err == nil
}

// A Tag travels with its request.
type Tag struct {
	ID     ID
	Parent Parent
}

// Parse reads the values of a request's two headers. One that is malformed counts as absent.
func Parse(id, parent []byte) (t Tag) {
	if number := make([]byte, 8); decode(number, id) {
		t.ID = ID(binary.BigEndian.Uint64(number))
	}
	t.Parent = ParseParent(parent)
	return t
}

// Named returns the tag with a new id, unless it has one.
func (t Tag) Named() Tag {
	for t.ID == 0 {
		t.ID = ID(rand.Uint64())
	}
	return t
}

// Append encodes the tag onto b.
func (t *Tag) Append(b []byte) []byte {
	traced := t.Parent != Parent{}
	if b = wire.Bool(wire.Fixed(b, t.ID), traced); traced {
		b = append(append(b, t.Parent.Trace[:]...), t.Parent.Span[:]...)
	}
	return b
}

// Read decodes what [Tag.Append] wrote.
func Read(r *wire.Reader) (t Tag) {
	if t.ID = ID(r.Fixed()); r.Bool() {
		copy(t.Parent.Trace[:], r.Take(len(t.Parent.Trace)))
		copy(t.Parent.Span[:], r.Take(len(t.Parent.Span)))
	}
	return t
}
