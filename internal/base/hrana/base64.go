package hrana

import (
	"bytes"
	"slices"

	"github.com/segmentio/asm/base64"
)

// appendBase64 leaves out the padding, because the stock Go client turns a padded blob into NULL.
func appendBase64(b, blob []byte) []byte {
	size := base64.RawStdEncoding.EncodedLen(len(blob))
	b = slices.Grow(b, size+8) // and for what ends the value
	base64.RawStdEncoding.Encode(b[len(b):][:size], blob)
	return b[:len(b)+size]
}

// decodeBase64 appends the blob, which may be padded or not.
func decodeBase64(b, encoded []byte) ([]byte, error) {
	encoded = bytes.TrimRight(encoded, "=")
	size := base64.RawStdEncoding.DecodedLen(len(encoded))
	b = slices.Grow(b, size)
	n, err := base64.RawStdEncoding.Decode(b[len(b):][:size], encoded)
	return b[:len(b)+n], err
}
