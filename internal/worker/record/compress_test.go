package record

import (
	"bytes"
	"errors"
	"testing"

	"github.com/klauspost/compress/s2"

	"paddock/internal/base/wire"
)

func FuzzCompression(f *testing.F) {
	f.Add([]byte{1})
	f.Add([]byte{compressedForm, 0xff})
	f.Add(bytes.Repeat([]byte("\x01a row"), 99))
	f.Fuzz(func(t *testing.T, record []byte) {
		if plain, err := expand(record); err == nil && (len(plain) != Size(record) || !isCompressed(record) && !bytes.Equal(plain, record)) {
			t.Fatalf("%x, of length %d, became %x", record, Size(record), plain)
		}
		compressed, shorter := compress(nil, record)
		if back, err := expand(compressed); shorter && (err != nil || !bytes.Equal(back, record) || len(compressed) >= len(record)) {
			t.Fatalf("%x became %x, and came back as %x, %v", record, compressed, back, err)
		}
	})
}

func TestNothingOverTheLimitIsCompressedOrExpanded(t *testing.T) {
	compressed, shorter := compress(nil, make([]byte, maxCompressed))
	if back, _ := expand(compressed); !shorter || len(back) != maxCompressed {
		t.Errorf("the longest record came back with %d bytes", len(back))
	}
	if _, shorter := compress(nil, make([]byte, maxCompressed+1)); shorter {
		t.Error("a longer one was compressed")
	}
	for _, bad := range [][]byte{{compressedForm}, compressed[:len(compressed)-1], append([]byte{compressedForm}, s2.Encode(nil, make([]byte, maxCompressed+1))...)} {
		if _, err := expand(bad); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("%x: %v", bad, err)
		}
	}
}

func TestAStoredRecordStillExpands(t *testing.T) {
	if got, err := expand([]byte("\x83\x0b\x08\x01ab\x11\x02")); string(got) != "\x01ababababab" {
		t.Errorf("got %q, %v", got, err)
	}
}
