package hrana

import (
	"bytes"
	"encoding/base64"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"paddock/internal/base/buffer"
)

// The library's vector code must agree with the standard one, on damaged text too, and keep to its room.
func TestBase64IsTheStandardOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.IntRange(0, 300).Draw(t, "size")
		blob := rapid.SliceOfN(rapid.Byte(), size, size).Draw(t, "blob")
		room := make([]byte, 500)
		text := appendBase64(room[:0], blob)
		if want := base64.RawStdEncoding.EncodeToString(blob); string(text) != want || len(bytes.TrimRight(room, "\x00")) != len(want) {
			t.Fatalf("got %q, want %q", room, want)
		}
		at := rapid.IntRange(0, len(text)).Draw(t, "at")
		for c := range 256 {
			damaged := bytes.Clone(room)
			damaged[at] = byte(c)
			want, invalid := base64.RawStdEncoding.AppendDecode(nil, bytes.TrimRight(damaged[:len(text)], "="))
			out := make([]byte, 500)
			got, err := decodeBase64(out[:0], damaged[:len(text)])
			if (err == nil) != (invalid == nil) || err == nil && !bytes.Equal(got, want) || len(bytes.TrimRight(out, "\x00")) > size {
				t.Fatalf("%q gave %x (%v), want %x (%v)", damaged[:len(text)], got, err, want, invalid)
			}
		}
	})
}

func TestLargeBlobsSurviveTheirPieces(t *testing.T) {
	for _, size := range []int{buffer.Piece/4*3 + 1, buffer.Piece, buffer.Piece + 1, 3*buffer.Piece + 2} {
		blob := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(blob)
		text := appendBase64(nil, blob)
		inLines := bytes.Join(slices.Collect(slices.Chunk(text, 76)), []byte("\r\n"))
		for _, encoded := range [][]byte{text, inLines, base64.StdEncoding.AppendEncode(nil, blob)} {
			if got, err := decodeBase64(nil, encoded); err != nil || !bytes.Equal(got, blob) {
				t.Errorf("%d bytes, encoded as %d, came back as %d: %v", size, len(encoded), len(got), err)
			}
		}
	}
}
