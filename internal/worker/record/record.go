// Package record is the form of a tenant's log records. The writer, its standbys, the feeds and the backups all hold
// the same bytes, which only an [Encoder] makes and only [Decode] opens.
package record

import (
	"cmp"
	"context"

	"paddock/internal/base/crypt"
	"paddock/internal/base/level"
	"paddock/internal/base/receipt"
	"paddock/internal/base/wire"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/tenant/settings"
)

// A Record is all that one txid does to a tenant. Any part may be empty. They are one record so that all survive or none does (E2).
type Record struct {
	Receipt  receipt.Receipt
	Settings *settings.Settings // in force from this record on
	Change   []byte             // to the pages, with the commit's time
}

// A record's first byte is its form. The first three have the receipt next.
const (
	plainForm    = 1    // then the change. Only this form is compressed
	settingsForm = 0x81 // then the settings
	fullForm     = 0x82 // then the settings' length, the settings and the change

	compressedForm = 0x83 // then a whole record in S2
	encryptedForm  = 0x84 // then an envelope with a whole record of any other form
)

// maxKept is the largest buffer that an encoder keeps for reuse.
const maxKept = 64 << 10

// An Encoder makes records. Each result lasts until its next call. The zero Encoder is ready for use.
type Encoder struct{ plain, compressed, change, outline, encrypted []byte }

// Encode is [Encoder.Encode] for a caller that keeps the result.
func Encode(r Record, key *crypt.Key) []byte { return new(Encoder).Encode(r, key) }

// Encode returns a record as the log holds it. The key is nil unless the tenant is encrypted.
func (e *Encoder) Encode(r Record, key *crypt.Key) []byte {
	return e.finish(r, r.append(e.plain[:0]), key)
}

// EncodeDraft is Encode for a receipt and the change that a writer has drafted, which it seals with no copy.
func (e *Encoder) EncodeDraft(ctx context.Context, receipt receipt.Receipt, w *pages.Writer) ([]byte, error) {
	r := Record{Receipt: receipt}
	before := r.append(e.plain[:0])
	plain, err := w.Seal(ctx, before)
	if err != nil {
		return nil, err
	}
	r.Change = plain[len(before):]
	return e.finish(r, plain, w.Key()), nil
}

func (r Record) append(b []byte) []byte {
	switch {
	case r.Settings == nil:
		b = r.Receipt.Append(append(level.Pose(b), plainForm))
	case len(r.Change) == 0:
		b = append(r.Receipt.Append(append(b, settingsForm)), r.Settings.Encode()...)
	default:
		b = wire.Bytes(r.Receipt.Append(append(b, fullForm)), r.Settings.Encode())
	}
	return append(b, r.Change...)
}

// finish is the last step in making any record, as the first line of [Decode] is the first in reading one.
func (e *Encoder) finish(r Record, plain []byte, key *crypt.Key) []byte {
	if cap(plain) <= maxKept {
		e.plain = plain
	}
	finished := plain
	if r.Settings == nil {
		var shorter bool
		if e.compressed, shorter = compress(e.compressed[:0], plain); shorter {
			finished = e.compressed
		}
	}
	if key != nil {
		return e.encrypt(key, r, finished)
	}
	return finished
}

// Decode reads a record of any release. The result may point into b.
func Decode(b []byte, key *crypt.Key) (Record, error) {
	b, err := decrypt(b, key)
	if err == nil {
		b, err = expand(b)
	}
	if err != nil {
		return Record{}, err
	}
	in := wire.NewReader(level.Unpose(b))
	var encoded func() []byte
	switch {
	case in.Skip([]byte{settingsForm}):
		encoded = in.Rest
	case in.Skip([]byte{fullForm}):
		encoded = in.Bytes
	default:
		in.Version("a log record", plainForm)
		return Record{Receipt: receipt.Read(in), Change: in.Rest()}, in.Close()
	}
	r := Record{Receipt: receipt.Read(in)}
	s, err := settings.Read(encoded())
	r.Settings, r.Change = &s, in.Rest()
	return r, cmp.Or(in.Close(), err)
}
