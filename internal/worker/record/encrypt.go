package record

import (
	"fmt"

	"paddock/internal/base/crypt"
	"paddock/internal/base/wire"
	"paddock/internal/worker/pages"
)

// Encrypted says whether it takes a key to decode a record.
func Encrypted(record []byte) bool { return len(record) > 0 && record[0] == encryptedForm }

// encrypt returns an envelope with a finished record. Its outline is that record's [Size], and then a record with only the
// settings, which the head shows too, and the outline of the change.
func (e *Encoder) encrypt(key *crypt.Key, r Record, finished []byte) []byte {
	e.change = pages.AppendOutline(e.change[:0], r.Change)
	e.outline = Record{Settings: r.Settings, Change: e.change}.append(wire.Len(e.outline[:0], Size(finished)))
	encrypted := key.Enclose(append(e.encrypted[:0], encryptedForm), e.outline, finished)
	if cap(encrypted) <= maxKept {
		e.encrypted = encrypted
	}
	return encrypted
}

// decrypt returns an encrypted record as it was before, and any other as it is.
func decrypt(record []byte, key *crypt.Key) ([]byte, error) {
	if !Encrypted(record) {
		return record, nil
	}
	finished, err := key.Disclose(record[1:])
	if err != nil && key != nil {
		err = fmt.Errorf("%w: a log record: %w", pages.ErrCorrupt, err)
	}
	return finished, err
}

func readOutline(record []byte) (size int, rest []byte, _ error) {
	outline, err := crypt.Outline(record[1:])
	if err != nil {
		return 0, nil, err
	}
	in := wire.NewReader(outline)
	return int(in.Uint()), in.Rest(), in.Err()
}

// Outline is [Decode] with no key. Of an encrypted record it gives only the settings, and the outline of the change: see [pages.AppendOutline].
func Outline(record []byte) (_ Record, err error) {
	if Encrypted(record) {
		if _, record, err = readOutline(record); err != nil {
			return Record{}, err
		}
	}
	return Decode(record, nil)
}
