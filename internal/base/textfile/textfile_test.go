package textfile_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/iotest"
	"unicode/utf16"

	"paddock/internal/base/textfile"
)

func wide(order binary.AppendByteOrder, units []uint16) []byte {
	file := order.AppendUint16(nil, 0xfeff)
	for _, u := range units {
		file = order.AppendUint16(file, u)
	}
	return file
}

func TestTextIsReadExactlyOrRefused(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for i := range 200 {
		var text strings.Builder
		for range random.IntN(6000) {
			text.WriteRune([]rune("a\né€𝄞")[random.IntN(5)])
		}
		want, order := text.String(), []binary.AppendByteOrder{binary.LittleEndian, binary.BigEndian}[i%2]
		units := utf16.Encode([]rune(want))
		for _, file := range [][]byte{[]byte(want), []byte("\ufeff" + want), wide(order, units)} {
			if got, err := io.ReadAll(textfile.NewReader(iotest.HalfReader(bytes.NewReader(file)))); string(got) != want || err != nil {
				t.Fatalf("text %d: got %d bytes of %d, and %v", i, len(got), len(want), err)
			}
		}
		for _, file := range [][]byte{append(wide(order, units), 'a'), wide(order, append(units, 0xd834)), wide(order, append(units, 0xdd1e, 'a'))} {
			if got, err := io.ReadAll(textfile.NewReader(bytes.NewReader(file))); string(got) != want || !errors.Is(err, textfile.ErrDamaged) {
				t.Fatalf("damaged text %d: got %d bytes of %d, and %v", i, len(got), len(want), err)
			}
		}
	}
}
