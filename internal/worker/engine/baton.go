package engine

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"hash"
	"slices"
	"sync"

	"paddock/internal/base/hrana"
	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
	"paddock/internal/worker/engine/sqlite"
)

// A baton is what a client holds of its stream. Any worker can read one, at any later time.
type baton struct {
	tenant        lease.TenantID
	inTransaction bool  // as far as the client knows
	lost          bool  // the client's transaction has been rolled back
	concluded     bool  // and its COMMIT has failed
	needsWriter   bool  // it has temporary tables or much stored SQL, and so can't outlast the stream that the writer holds
	cause         cause // of its loss, if it has had one
	spoilt        bool  // see [hrana.CutSpoilt]
	turnless      bool  // see [hrana.Turnless]; it is only written

	// A stream that the writer holds, if any, and how many requests it has answered.
	stream, seq uint64

	session sqlite.Session
	stored  storedSQL // unless it is over maxBatonSQL

	dump dumpStage // outside a transaction; it is left out if there is none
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

var errBaton = fmt.Errorf("%w: the baton is damaged, or from another tenant or cluster; start a new stream", ErrBadRequest)

// A signer turns batons into text that is good for one tenant name only.
type signer struct{ macs sync.Pool }

func newSigner(key []byte) *signer {
	return &signer{sync.Pool{New: func() any { return hmac.New(sha256.New, key) }}}
}

// A batonRoom is memory for reading one baton and writing another. With stored SQL, each takes kilobytes.
type batonRoom struct{ read, raw, text []byte }

// sign appends the signature of content to it.
func (s *signer) sign(tenant string, content []byte) []byte {
	mac := s.macs.Get().(hash.Hash)
	defer s.macs.Put(mac)
	mac.Reset()
	mac.Write(wire.Bytes(content[len(content):], tenant))
	mac.Write(content)
	return mac.Sum(content)[:len(content)+signatureBytes]
}

// encode returns text that lasts until the room is next used for that.
func (s *signer) encode(room *batonRoom, tenant string, b *baton) []byte {
	raw := append(append(room.raw[:0], batonVersion), b.tenant[:]...)
	raw = wire.Bool(wire.Bool(raw, b.inTransaction), b.lost)
	raw[len(raw)-1] |= byte(b.cause) << 1
	if b.concluded {
		raw[len(raw)-1] |= concludedBit
	}
	raw = wire.Bool(raw, b.needsWriter)
	raw = wire.Uint(wire.Uint(raw, b.stream), b.seq)
	raw = wire.Uint(raw, b.session.Settings|knownZeros(&b.session))
	raw = wire.Int(wire.Int(wire.Int(raw, b.session.LastRowID), b.session.Changes), b.session.TotalChanges)
	raw = wire.Len(raw, len(b.stored))
	for _, sql := range b.stored {
		raw = wire.Bytes(wire.Int(raw, int64(sql.id)), sql.text)
	}
	if b.dump != noDump {
		raw = append(raw, byte(b.dump))
	}
	room.raw = s.sign(tenant, raw)
	text := room.text[:0]
	if b.inTransaction {
		text = append(text, byte(hrana.Open))
	}
	if b.inTransaction && b.turnless || !b.inTransaction && b.stream != 0 {
		text = append(text, hrana.Turnless...)
	}
	text = base64.RawURLEncoding.AppendEncode(text, room.raw)
	if b.inTransaction {
		text = hrana.AppendName(text, b.stream)
	}
	room.text = text
	return text
}

// decode returns a baton whose stored SQL lasts until the room is next used for that.
func (s *signer) decode(room *batonRoom, tenant string, text []byte) (b baton, err error) {
	text, _ = hrana.CutName(text)
	mark, signed := hrana.CutMark(text)
	signed, spoilt, mayBeSpoilt := hrana.CutSpoilt(signed)
	room.read = slices.Grow(room.read[:0], len(signed)*3/4+len(tenant)+sha256.Size)
	raw, err := base64.RawURLEncoding.AppendDecode(room.read, signed)
	size := len(raw) - signatureBytes
	if err != nil || size < 0 {
		return b, errBaton
	}
	given := [signatureBytes]byte(raw[size:]) // a copy, since signing overwrites it
	if !hmac.Equal(s.sign(tenant, raw[:size])[size:], given[:]) {
		return b, errBaton
	}
	r := wire.NewReader(raw[:size])
	r.Version("a baton", batonVersion)
	copy(b.tenant[:], r.Take(len(b.tenant)))
	b.inTransaction = r.Bool()
	loss := r.Byte()
	b.lost, b.concluded, b.cause, b.needsWriter = loss&1 != 0, loss&concludedBit != 0, cause(loss&^concludedBit>>1), r.Bool()
	b.stream, b.seq = r.Uint(), r.Uint()
	b.session = sqlite.Session{Settings: sqlite.Settings(r.Uint()), LastRowID: r.Int(), Changes: r.Int(), TotalChanges: r.Int()}
	takeKnownZeros(&b.session)
	texts := r.Len()
	b.stored = slices.Grow(b.stored, min(texts, maxStoredTexts))
	for range texts {
		b.stored = append(b.stored, storedText{int32(r.Int()), r.Bytes()})
	}
	if r.More() {
		b.dump = dumpStage(r.Byte())
	}
	if r.More() {
		r.Uint() // 0.5.0 names the stream's note here
	}
	if err := r.Close(); err != nil {
		return b, fmt.Errorf("%w: %w", ErrBadRequest, err)
	}
	if b.inTransaction {
		b.obey(mark)
	}
	b.spoilt = spoilt || mayBeSpoilt && (len(b.stored) > 0 || b.needsWriter)
	if b.spoilt {
		b.needsWriter, b.cause = true, cmp.Or(b.cause, byRefusal)
	}
	return b, nil
}

// obey takes on what [hrana.Abort] has told the client since the baton was signed.
func (b *baton) obey(mark hrana.Mark) {
	switch mark {
	case hrana.Aborted:
		b.lost, b.cause = true, cmp.Or(b.cause, byRefusal)
	case hrana.RolledBack:
		b.inTransaction, b.lost, b.stream, b.seq, b.cause = false, false, 0, 0, cmp.Or(b.cause, byRefusal)
	}
}
