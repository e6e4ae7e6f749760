// Package receipt makes requests apply exactly once (E1-E5). It defines the keys that requests
// carry, and the Book in which a tenant remembers the answers.
//
// One invariant gives safety: a receipt is forgotten only together with raising a horizon that
// refuses its key. Clocks decide only when that happens.
package receipt

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"paddock/internal/base/wire"
)

// A Class says who made a key, and so how long its receipt is kept.
type Class byte

// The classes of keys. A client's text is the same key in either of its classes.
const (
	None    Class = iota // no key, and so no receipt
	Made                 // by the worker that received the request
	Stamped              // by a client that also sent a stamp
	Plain                // by a client, and stamped by the worker that received it
)

// An ID is a client key's hash, or a made key's origin and sequence number.
type ID [16]byte

// A Key identifies a request across all its attempts (E1).
type Key struct {
	Class Class
	ID    ID
	Stamp int64  // Unix milliseconds, fixed before the first attempt (E5)
	Floor uint64 // of a made key: its origin is done with this tenant's keys numbered below this
}

// ClientKey returns the key of class Stamped or Plain for a client's text.
func ClientKey(class Class, text string, stamp int64) Key {
	sum := sha256.Sum256([]byte(text))
	return Key{Class: class, ID: ID(sum[:len(ID{})]), Stamp: stamp}
}

// A Print is what a receipt keeps of its request's body.
type Print struct {
	hash   uint64 // its XXH3, which anybody can make equal for two bodies
	digest uint64 // the start of its SHA-256, which receipts keep from level 3
}

// Hash returns a body's print.
func Hash(body []byte) Print {
	digest := sha256.Sum256(body)
	return Print{xxh3.Hash(body), binary.LittleEndian.Uint64(digest[:])}
}

// Under returns the print of the same body, sent with limited rights. So no request gets an answer that was given under others.
func (p Print) Under(rights string) Print {
	return Hash(append(wire.Fixed(wire.Fixed(nil, p.hash), p.digest), rights...))
}

// TransactionPrint is that of every request whose key stands for a whole interactive transaction. Its BEGIN and
// its COMMIT both carry the key, and its batons differ from run to run. Stored receipts have it, so it can't change.
var TransactionPrint = Hash([]byte(`{"keyed_transaction":true,`))

func madeID(origin, seq uint64) (id ID) {
	binary.LittleEndian.PutUint64(id[:8], origin)
	binary.LittleEndian.PutUint64(id[8:], seq)
	return id
}

func (id ID) origin() uint64 { return binary.LittleEndian.Uint64(id[:8]) }
func (id ID) seq() uint64    { return binary.LittleEndian.Uint64(id[8:]) }

// Append encodes the key onto b.
func (k Key) Append(b []byte) []byte {
	b = append(b, byte(k.Class))
	switch k.Class {
	case None:
		return b
	case Made:
		b = wire.Uint(wire.Uint(wire.Fixed(b, k.ID.origin()), k.ID.seq()), k.ID.seq()-k.Floor)
	default:
		b = append(b, k.ID[:]...)
	}
	return wire.Int(b, k.Stamp)
}

// ReadKey decodes what [Key.Append] wrote.
func ReadKey(r *wire.Reader) (k Key) {
	k.Class = Class(r.Byte())
	switch k.Class {
	case None:
		return k
	case Made:
		k.ID = madeID(r.Fixed(), r.Uint())
		k.Floor = k.ID.seq() - r.Uint()
	case Stamped, Plain:
		copy(k.ID[:], r.Take(len(k.ID)))
	default:
		r.Fail(wire.ErrMalformed)
	}
	k.Stamp = r.Int()
	return k
}
