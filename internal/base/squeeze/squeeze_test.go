package squeeze

import (
	"bytes"
	"errors"
	"testing"

	"github.com/klauspost/compress/s2"

	"paddock/internal/base/wire"
)

func FuzzRecord(f *testing.F) {
	f.Add([]byte{1})
	f.Add([]byte{mark, 0xff})
	f.Add(bytes.Repeat([]byte("\x01a row"), 99))
	f.Fuzz(func(t *testing.T, record []byte) {
		if plain, err := Expand(record); err == nil && (len(plain) != Len(record) || !Is(record) && !bytes.Equal(plain, record)) {
			t.Fatalf("%x, of length %d, became %x", record, Len(record), plain)
		}
		squeezed, shorter := Append(nil, record)
		if back, err := Expand(squeezed); shorter && (err != nil || !bytes.Equal(back, record) || len(squeezed) >= len(record)) {
			t.Fatalf("%x became %x, and came back as %x, %v", record, squeezed, back, err)
		}
	})
}

func TestNothingOverTheLimitIsCompressedOrExpanded(t *testing.T) {
	squeezed, shorter := Append(nil, make([]byte, Max))
	if back, _ := Expand(squeezed); !shorter || len(back) != Max {
		t.Errorf("the longest record came back with %d bytes", len(back))
	}
	if _, shorter := Append(nil, make([]byte, Max+1)); shorter {
		t.Error("a longer one was compressed")
	}
	for _, bad := range [][]byte{{mark}, squeezed[:len(squeezed)-1], append([]byte{mark}, s2.Encode(nil, make([]byte, Max+1))...)} {
		if _, err := Expand(bad); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("%x: %v", bad, err)
		}
	}
}

func TestAStoredRecordStillExpands(t *testing.T) {
	if got, err := Expand([]byte("\x83\x0b\x08\x01ab\x11\x02")); string(got) != "\x01ababababab" {
		t.Errorf("got %q, %v", got, err)
	}
}
