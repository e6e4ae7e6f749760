package wal

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/zeebo/xxh3"
)

// Each write begins with a beacon. A write starts only once the one before is on disk, so a beacon proves that all before
// it once was. That tells damage, past which a start must go on, from a write that a power cut tore, at which it must stop.
//
// To go on means to search, through bytes that tenants chose. So checksums take in a key that no tenant knows.
// Version 1 had no beacons, and its key is 0.

const (
	beaconWord = math.MaxUint32 // in place of an entry's length
	beaconSize = Overhead + 16
	sizeMask   = 1<<24 - 1
)

type beacon struct {
	key    uint64 // of the entries that follow
	before uint64 // where the write before this one ended
}

func keyOf(secret uint64) uint64 {
	return xxh3.Hash(binary.LittleEndian.AppendUint64(nil, secret)) | 1
}

// sizeWord has a check in its highest byte, which spares a search nearly all of its hashing.
func sizeWord(size, offset, key uint64) uint32 {
	return uint32(size) | uint32((offset+size)*key>>56)<<24
}

func appendEntry(b, header, payload []byte, offset, key uint64) []byte {
	start := len(b)
	b = append(append(append(b, make([]byte, Overhead)...), header...), payload...)
	entry := b[start:]
	binary.LittleEndian.PutUint32(entry, sizeWord(uint64(len(entry)-Overhead), offset, key))
	binary.LittleEndian.PutUint64(entry[4:], xxh3.HashSeed(entry[Overhead:], offset^key))
	return b
}

// parse returns the content of the entry at the start of b, if a whole and sound one is there.
func parse(b []byte, offset, key uint64) (content []byte, ok bool) {
	if len(b) < Overhead {
		return nil, false
	}
	word := binary.LittleEndian.Uint32(b)
	size := uint64(word & sizeMask)
	if size > uint64(len(b)-Overhead) || word != sizeWord(size, offset, key) {
		return nil, false
	}
	content = b[Overhead : Overhead+size]
	return content, xxh3.HashSeed(content, offset^key) == binary.LittleEndian.Uint64(b[4:])
}

func (n beacon) append(b []byte, offset uint64) []byte {
	b = binary.LittleEndian.AppendUint32(b, beaconWord)
	sum := len(b)
	b = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(append(b, make([]byte, 8)...), n.key), n.before)
	binary.LittleEndian.PutUint64(b[sum:], xxh3.HashSeed(b[sum+8:], offset))
	return b
}

// parseBeacon takes any key at a segment's start, where no tenant's bytes ever lie, and elsewhere only this one.
func parseBeacon(b []byte, offset, key uint64) (n beacon, ok bool) {
	if len(b) < beaconSize || binary.LittleEndian.Uint32(b) != beaconWord {
		return n, false
	}
	content := b[Overhead:beaconSize]
	n = beacon{binary.LittleEndian.Uint64(content), binary.LittleEndian.Uint64(content[8:])}
	return n, (n.key == key || offset == firstEntry(offset)) && xxh3.HashSeed(content, offset) == binary.LittleEndian.Uint64(b[4:])
}

// skipToBeacon returns how far it is to the next place after b's first byte where a beacon with the key may be, or else len(b).
func skipToBeacon(b []byte, key uint64) uint64 {
	if i := bytes.Index(b[min(1+Overhead, len(b)):], binary.LittleEndian.AppendUint64(nil, key)); i >= 0 {
		return uint64(i + 1)
	}
	return uint64(len(b))
}
