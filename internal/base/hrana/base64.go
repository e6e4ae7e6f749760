package hrana

import (
	"bytes"

	"github.com/segmentio/asm/base64"

	"paddock/internal/base/buffer"
)

// appendBase64 leaves out the padding, because the stock Go client turns a padded blob into NULL.
func appendBase64(b, blob []byte) []byte {
	b = buffer.Grow(b, base64.RawStdEncoding.EncodedLen(len(blob))+8) // and for what ends the value
	for piece := range buffer.Pieces(blob) {
		size := base64.RawStdEncoding.EncodedLen(len(piece))
		base64.RawStdEncoding.Encode(b[len(b):][:size], piece)
		b = b[:len(b)+size]
	}
	return b
}

// decodeBase64 appends the blob, which may be padded or not.
func decodeBase64(b, encoded []byte) ([]byte, error) {
	encoded = bytes.TrimRight(encoded, "=")
	b = buffer.Grow(b, base64.RawStdEncoding.DecodedLen(len(encoded)))
	if len(encoded) > buffer.Piece {
		encoded = withoutLineBreaks(encoded)
	}
	for piece := range buffer.Pieces(encoded) {
		n, err := base64.RawStdEncoding.Decode(b[len(b):][:base64.RawStdEncoding.DecodedLen(len(piece))], piece)
		if err != nil {
			return b, err
		}
		b = b[:len(b)+n]
	}
	return b, nil
}

// withoutLineBreaks is for base64 in lines, as mail programs write it. The decoder skips the breaks, but
// they would put the ends of pieces inside groups.
func withoutLineBreaks(encoded []byte) []byte {
	if bytes.IndexByte(encoded, '\n') < 0 && bytes.IndexByte(encoded, '\r') < 0 {
		return encoded
	}
	joined := make([]byte, 0, len(encoded))
	for line := range bytes.FieldsFuncSeq(encoded, func(r rune) bool { return r == '\n' || r == '\r' }) {
		joined = buffer.Append(joined, line)
	}
	return joined
}
