package receipt

import (
	"encoding/binary"

	"paddock/internal/base/wire"
)

const (
	tableFormat = 1
	// slotBits is how much of a table's word says which of its segments has the key.
	slotBits = 5
	maxSlots = 1 << slotBits
	// bucketKeys is how many keys a bucket has on average: one cache line of words.
	bucketKeys = 16
)

// A table is a hash table from keys' fingerprints to slots, which never changes. It takes 4.25 bytes
// for a key, and is searched as it is stored. A key that it lacks matches one time in eight million.
//
// A fingerprint's high half picks a bucket. Its low 27 bits and the slot make the key's word there.
type table struct {
	buckets int
	starts  []byte // where each bucket's words begin, and where the last one's end
	words   []byte
	kept    Kept // has the stored form, if those two are nil
}

func u32(b []byte, i uint32) uint32 { return binary.LittleEndian.Uint32(b[4*int(i):]) }

func putU32(b []byte, i, v uint32) { binary.LittleEndian.PutUint32(b[4*int(i):], v) }

func bucketsFor(keys int) int { return keys/bucketKeys + 1 }

// tableBytes returns the size of a stored table of so many keys.
func tableBytes(keys int) int { return 1 + 4*(bucketsFor(keys)+1) + 4*keys }

func tableIn(stored []byte, keys int) *table {
	words := 1 + 4*(bucketsFor(keys)+1)
	return &table{buckets: bucketsFor(keys), starts: stored[1:words], words: stored[words:]}
}

func (t *table) bucket(fingerprint uint64) uint32 {
	return uint32(fingerprint >> 32 * uint64(t.buckets) >> 32)
}

// newTable returns the table of each slot's fingerprints, and its stored form, which shares its memory.
func newTable(slots ...[]uint64) (*table, []byte) {
	keys := 0
	for _, fingerprints := range slots {
		keys += len(fingerprints)
	}
	stored := make([]byte, tableBytes(keys))
	stored[0] = tableFormat
	t, next := tableIn(stored, keys), make([]uint32, bucketsFor(keys))
	for _, fingerprints := range slots {
		for _, f := range fingerprints {
			next[t.bucket(f)]++
		}
	}
	var start uint32
	for i, count := range next {
		next[i] = start
		start += count
		putU32(t.starts, uint32(i+1), start)
	}
	for slot, fingerprints := range slots {
		for _, f := range fingerprints {
			at := &next[t.bucket(f)]
			putU32(t.words, *at, uint32(f)<<slotBits|uint32(slot))
			*at++
		}
	}
	return t, stored
}

// readTable checks a stored table, and uses its memory.
func readTable(stored []byte, keys int) (*table, error) {
	in := wire.NewReader(stored)
	in.Version("a table of receipts", tableFormat)
	if in.Err() != nil {
		return nil, in.Err()
	}
	if keys < 0 || keys > len(stored) || len(stored) != tableBytes(keys) {
		return nil, wire.ErrMalformed
	}
	t := tableIn(stored, keys)
	var last uint32
	for i := range uint32(bucketsFor(keys) + 1) {
		start := u32(t.starts, i)
		if start < last || start > uint32(keys) {
			return nil, wire.ErrMalformed
		}
		last = start
	}
	return t, nil
}

// keptBy returns the table in the form that k keeps it in.
func (t *table) keptBy(k Keeper, stored []byte) *table {
	kept := k.Keep(stored)
	if kept != nil && kept.InMemory() == nil {
		return &table{buckets: t.buckets, kept: kept}
	}
	return &table{buckets: t.buckets, starts: t.starts, words: t.words, kept: kept}
}

func (t *table) inMemory() bool { return t != nil && t.starts != nil }

// readCandidates is candidates for a table that isn't in memory.
func (t *table) readCandidates(fingerprint uint64) ([]byte, error) {
	bounds := make([]byte, 8)
	if _, err := t.kept.ReadAt(bounds, 1+4*int64(t.bucket(fingerprint))); err != nil {
		return nil, err
	}
	words := make([]byte, 4*int(u32(bounds, 1)-u32(bounds, 0)))
	_, err := t.kept.ReadAt(words, 1+4*int64(t.buckets+1)+4*int64(u32(bounds, 0)))
	return words, err
}

// candidates returns the words of a fingerprint's bucket.
func (t *table) candidates(fingerprint uint64) []byte {
	b := t.bucket(fingerprint)
	return t.words[4*int(u32(t.starts, b)) : 4*int(u32(t.starts, b+1))]
}

// slotsIn returns a bit for each slot that may have the fingerprint, going by its candidates.
func slotsIn(candidates []byte, fingerprint uint64) (slots uint32) {
	for ; len(candidates) >= 4; candidates = candidates[4:] {
		if slot := binary.LittleEndian.Uint32(candidates) ^ uint32(fingerprint)<<slotBits; slot < maxSlots {
			slots |= 1 << slot
		}
	}
	return slots
}
