package pagefile

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"paddock/internal/base/crypt"
	"paddock/internal/storage"
)

// A codec appends data to dst, compressed. The stored bytes show which one made them, since no S2
// block starts like a Zstandard frame.
type codec func(dst, data []byte) []byte

var zstdMagic = []byte{0x28, 0xb5, 0x2f, 0xfd}

// Only options that are out of range make the constructors fail.
var zstdDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(storage.MaxFile))

// The first encoder that is free is used, since its tables are the likeliest to be in the CPU's cache.
// The library would take them in turn.
var zstdEncoders [4]struct {
	sync.Mutex
	*zstd.Encoder
}

func init() {
	for i := range zstdEncoders {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true),
			zstd.WithEncoderCRC(false), zstd.WithWindowSize(256<<10), zstd.WithEncoderConcurrency(1))
		e.EncodeAll([]byte{0}, nil) // makes its channel, which must not belong to one test's synctest bubble
		zstdEncoders[i].Encoder = e
	}
}

// quick is for what somebody waits for. dst has room for [maxEncoded] more bytes.
func quick(dst, data []byte) []byte {
	return dst[:len(dst)+len(s2.Encode(dst[len(dst):cap(dst)], data))]
}

// tight takes several times as long as quick, both ways, and saves about two fifths of its bytes.
func tight(dst, data []byte) []byte {
	i := 0
	for i < len(zstdEncoders) && !zstdEncoders[i].TryLock() {
		i++
	}
	if i == len(zstdEncoders) {
		i = rand.N(i)
		zstdEncoders[i].Lock()
	}
	e := &zstdEncoders[i]
	defer e.Unlock()
	return e.EncodeAll(data, dst)
}

// maxEncoded is room enough for either codec.
func maxEncoded(n int) int { return s2.MaxEncodedLen(n) + n>>10 + 32 }

var errChecksum = errors.New("checksum mismatch")

// decompress uses room if that is large enough.
func decompress(room, stored []byte) ([]byte, error) {
	if bytes.HasPrefix(stored, zstdMagic) {
		return zstdDecoder.DecodeAll(stored, room[:0])
	}
	if n, err := s2.DecodedLen(stored); err != nil || n > storage.MaxFile {
		return nil, errChecksum
	}
	return s2.Decode(room, stored)
}

// decodeBlock gives only the outline of an encrypted block if there is no key.
func decodeBlock(k Block, stored []byte, key *crypt.Key) (data []byte, err error) {
	switch {
	case xxh3.Hash(stored) != k.hash:
		return nil, errChecksum
	case !k.file.Encrypted():
	case key == nil:
		stored, err = crypt.Outline(stored)
	default:
		stored, err = key.Disclose(stored)
	}
	if err != nil || len(stored) == 0 {
		return nil, err
	}
	if data, err = decompress(nil, stored); err != nil {
		return nil, fmt.Errorf("decompress: %w", err)
	}
	return data, nil
}
