package s3

import (
	"encoding/binary"
	"errors"

	"github.com/zeebo/xxh3"

	"paddock/internal/base/level"
	"paddock/internal/base/wire"
	"paddock/internal/storage"
)

// The first format names no storage and no reminder. There is no format 3, which one flipped bit would turn into an earlier one.
const firstFormat, uncheckedFormat, checkedFormat = 1, 2, 4

// An object is one version of a name's head object. Its state only grows, reminded changes without
// it only to 0, and checked only to true. So no ETag ever recurs.
type object struct {
	storage.State
	claimant uint64     // random: tells the claim of Promised from a rival's, after a lost reply
	storage  storage.ID // that its writer was bound to, or 0
	reminded int64      // a sweep time whose reminder exists, or 0. It outlasts the heads of an open tenant
	checked  bool       `leveltest:"zero"` // it is known to have a checksum, and so all later versions get one
	etag     string     // empty if there is no object
}

var errChecksum = errors.New("it is damaged, since its checksum is wrong")

// checksum covers the name too, so that one name's object never passes for another's.
func checksum(name string, b []byte) uint64 { return xxh3.HashSeed(b, xxh3.HashString(name)) }

func (o object) encode(name string) []byte {
	b := o.Append(wire.Fixed(wire.Int(wire.Fixed([]byte{uncheckedFormat}, o.storage), o.reminded), o.claimant))
	if !o.checked && !level.Has(level.Fifth) {
		return b
	}
	b[0] = checkedFormat
	return wire.Fixed(b, checksum(name, b))
}

func decodeObject(name string, b []byte) (o object, _ error) {
	if o.checked = len(b) > 0 && b[0] == checkedFormat; o.checked {
		end := len(b) - 8
		if end < 1 || checksum(name, b[:end]) != binary.LittleEndian.Uint64(b[end:]) {
			return object{}, errChecksum
		}
		b = b[:end]
	}
	r := wire.NewReader(b)
	first := r.Skip([]byte{firstFormat})
	if !first {
		if !r.Skip([]byte{uncheckedFormat}) {
			r.Version("a head in S3", checkedFormat)
		}
		o.storage, o.reminded = storage.ID(r.Fixed()), r.Int()
	}
	o.claimant, o.State = r.Fixed(), storage.ReadState(r)
	if first {
		o.reminded = o.Head.SweepAt
	}
	return o, r.Close()
}
