// Package baton encodes and signs the text by which a client of Hrana goes on with its stream. A baton carries all of
// a session that needs no writer, and otherwise names the stream that the writer holds.
package baton

import (
	"bytes"
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"hash"
	"slices"
	"sync"

	"paddock/internal/base/hrana"
	"paddock/internal/base/lease"
	"paddock/internal/base/txn"
	"paddock/internal/base/wire"
	"paddock/internal/worker/engine/sqlite"
)

// A Baton is what a client holds of its stream. Any worker can read one, at any later time.
type Baton struct {
	Tenant        lease.TenantID
	InTransaction bool      // as far as the client knows
	Lost          bool      // the client's transaction has been rolled back
	Concluded     bool      // and its COMMIT has failed
	NeedsWriter   bool      // it has temporary tables or much stored SQL, and so can't outlast the stream that the writer holds
	Cause         txn.Cause // of its loss, if it has had one
	Spoilt        bool      // see [hrana.CutSpoilt]
	Turnless      bool      // see [hrana.Turnless]; it is only written
	Lent          bool      // see [hrana.Lent]
	Awaited       bool      // see [hrana.Awaited]; it is only written

	// A stream that the writer holds, if any, and how many requests it has answered.
	Stream, Seq uint64

	Session sqlite.Session
	Stored  StoredSQL // unless it is too large: see [StoredSQL.FitsBaton]

	Dump byte // how much of a dump it has shown outside a transaction; it is left out if 0
}

const (
	batonVersion   = 1
	signatureBytes = 16
	concludedBit   = 0x80 // earlier releases take it for a cause that they don't know
)

// These bits follow a baton's settings if its stream's own writes have left a count at 0. Earlier releases pass them on.
const (
	zeroRowID sqlite.Settings = 1 << (30 + iota)
	zeroChanges
)

func knownZeros(s *sqlite.Session) (bits sqlite.Settings) {
	if s.LastRowID == 0 && !s.Unknown.LastRowID {
		bits |= zeroRowID
	}
	if s.TotalChanges == 0 && !s.Unknown.Changes {
		bits |= zeroChanges
	}
	return bits
}

func takeKnownZeros(s *sqlite.Session) {
	s.Unknown = sqlite.Unknown{LastRowID: s.LastRowID == 0 && s.Settings&zeroRowID == 0, Changes: s.TotalChanges == 0 && s.Settings&zeroChanges == 0}
	s.Settings &^= zeroRowID | zeroChanges
}

// ErrForeign refuses a baton that this cluster hasn't made for the tenant.
var ErrForeign = errors.New("the baton is damaged, or from another tenant or cluster; start a new stream")

// A Signer turns batons into text that is good for one tenant name only.
type Signer struct{ macs sync.Pool }

// NewSigner takes the key that all workers of a cluster share.
func NewSigner(key []byte) *Signer {
	return &Signer{sync.Pool{New: func() any { return hmac.New(sha256.New, key) }}}
}

// A Room is memory for reading one baton and writing another. With stored SQL, each takes kilobytes.
type Room struct{ read, raw, text []byte }

// sign appends the signature of content to it.
func (s *Signer) sign(tenant string, content []byte) []byte {
	mac := s.macs.Get().(hash.Hash)
	defer s.macs.Put(mac)
	mac.Reset()
	mac.Write(wire.Bytes(content[len(content):], tenant))
	mac.Write(content)
	return mac.Sum(content)[:len(content)+signatureBytes]
}

// Encode returns text that lasts until the room is next used for that.
func (s *Signer) Encode(room *Room, tenant string, b *Baton) []byte {
	raw := append(append(room.raw[:0], batonVersion), b.Tenant[:]...)
	raw = wire.Bool(wire.Bool(raw, b.InTransaction), b.Lost)
	raw[len(raw)-1] |= byte(b.Cause) << 1
	if b.Concluded {
		raw[len(raw)-1] |= concludedBit
	}
	raw = wire.Bool(raw, b.NeedsWriter)
	raw = wire.Uint(wire.Uint(raw, b.Stream), b.Seq)
	raw = wire.Uint(raw, b.Session.Settings|knownZeros(&b.Session))
	raw = wire.Int(wire.Int(wire.Int(raw, b.Session.LastRowID), b.Session.Changes), b.Session.TotalChanges)
	raw = wire.Len(raw, len(b.Stored))
	for _, sql := range b.Stored {
		raw = wire.Bytes(wire.Int(raw, int64(sql.id)), sql.text)
	}
	if b.Dump != 0 {
		raw = append(raw, b.Dump)
	}
	room.raw = s.sign(tenant, raw)
	text := room.text[:0]
	if b.InTransaction {
		text = append(text, byte(hrana.Open))
	}
	if b.InTransaction && b.Turnless || !b.InTransaction && b.Stream != 0 {
		text = append(text, hrana.Turnless...)
	}
	if b.InTransaction && b.Lent {
		text = append(text, hrana.Lent...)
	}
	if b.InTransaction && b.Awaited {
		text = append(text, hrana.Awaited...)
	}
	text = base64.RawURLEncoding.AppendEncode(text, room.raw)
	if b.InTransaction {
		text = hrana.AppendName(text, b.Stream)
	}
	room.text = text
	return text
}

// Decode returns a baton whose stored SQL lasts until the room is next used for that.
func (s *Signer) Decode(room *Room, tenant string, text []byte) (b Baton, err error) {
	text, _ = hrana.CutName(text)
	mark, signed := hrana.CutMark(text)
	b.Lent = bytes.Contains(signed, []byte(hrana.Lent))
	signed, spoilt, mayBeSpoilt := hrana.CutSpoilt(signed)
	room.read = slices.Grow(room.read[:0], len(signed)*3/4+len(tenant)+sha256.Size)
	raw, err := base64.RawURLEncoding.AppendDecode(room.read, signed)
	size := len(raw) - signatureBytes
	if err != nil || size < 0 {
		return b, ErrForeign
	}
	given := [signatureBytes]byte(raw[size:]) // a copy, since signing overwrites it
	if !hmac.Equal(s.sign(tenant, raw[:size])[size:], given[:]) {
		return b, ErrForeign
	}
	r := wire.NewReader(raw[:size])
	r.Version("a baton", batonVersion)
	copy(b.Tenant[:], r.Take(len(b.Tenant)))
	b.InTransaction = r.Bool()
	loss := r.Byte()
	b.Lost, b.Concluded, b.Cause, b.NeedsWriter = loss&1 != 0, loss&concludedBit != 0, txn.Cause(loss&^concludedBit>>1), r.Bool()
	b.Stream, b.Seq = r.Uint(), r.Uint()
	b.Session = sqlite.Session{Settings: sqlite.Settings(r.Uint()), LastRowID: r.Int(), Changes: r.Int(), TotalChanges: r.Int()}
	takeKnownZeros(&b.Session)
	texts := r.Len()
	b.Stored = slices.Grow(b.Stored, min(texts, maxStoredTexts))
	for range texts {
		b.Stored = append(b.Stored, storedText{id: int32(r.Int()), text: r.Bytes()})
	}
	if r.More() {
		b.Dump = r.Byte()
	}
	if r.More() {
		r.Uint() // 0.5.0 names the stream's note here
	}
	if err := r.Close(); err != nil {
		return b, err
	}
	if b.InTransaction {
		b.obey(mark)
	}
	b.Spoilt = spoilt || mayBeSpoilt && (len(b.Stored) > 0 || b.NeedsWriter)
	if b.Spoilt {
		b.NeedsWriter, b.Cause = true, cmp.Or(b.Cause, txn.ByRefusal)
	}
	return b, nil
}

// obey takes on what [hrana.Abort] has told the client since the baton was signed.
func (b *Baton) obey(mark hrana.Mark) {
	switch mark {
	case hrana.Aborted:
		b.Lost, b.Cause = true, cmp.Or(b.Cause, txn.ByRefusal)
	case hrana.RolledBack:
		b.InTransaction, b.Lost, b.Stream, b.Seq, b.Cause = false, false, 0, 0, cmp.Or(b.Cause, txn.ByRefusal)
	}
}
