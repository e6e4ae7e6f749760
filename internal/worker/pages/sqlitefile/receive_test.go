package sqlitefile

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"paddock/api"
)

// sample returns four pages of 512 bytes behind a header that says so.
func sample(edit func(*Header)) []byte {
	var h Header
	copy(h[:], magic+"\x02\x00\x01\x01")
	h.setField(pageCountAt, 4)
	h.setField(encodingAt, 1)
	h.setField(schemaCookieAt, 1)
	h.mark(Dialect{FloatDigits: api.LongFloats})
	edit(&h)
	return append(h[:], bytes.Repeat([]byte{7}, 4*512-len(h))...)
}

func receive(t *testing.T, file []byte, verdict error) ([]byte, error) {
	f, err := Receive(bytes.NewReader(file), 8192, 0, t.TempDir())
	if err != nil {
		return nil, err
	}
	defer f.Close()
	if err := f.Check(t.Context(), func(context.Context, io.ReaderAt, int64) error { return verdict }); err != nil {
		return nil, err
	}
	return io.ReadAll(io.NewSectionReader(f, 0, f.Size))
}

func TestFilesThatAreAccepted(t *testing.T) {
	plain := sample(func(*Header) {})
	for name, file := range map[string][]byte{
		"plain":          plain,
		"in WAL mode":    sample(func(h *Header) { h[writeVersionAt], h[readVersionAt] = 2, 2 }),
		"with extra end": slices.Concat(plain, make([]byte, 700)),
	} {
		if got, err := receive(t, file, nil); err != nil || !bytes.Equal(got, plain) {
			t.Errorf("%s: got %d bytes: %v", name, len(got), err)
		}
	}
}

func TestRefusalsNameTheCause(t *testing.T) {
	plain, unsized := sample(func(*Header) {}), sample(func(h *Header) { h.setField(validForAt, 9) })
	for _, c := range []struct {
		file    []byte
		verdict error
		want    error
		says    string
	}{
		{nil, nil, ErrInvalid, "empty"},
		{sample(func(h *Header) { h[writeVersionAt], h[readVersionAt], h[schemaCookieAt+3] = 2, 2, 0 }), nil, ErrInvalid, "in the -wal file"},
		{[]byte("\x1f\x8b\x08"), nil, ErrInvalid, "unpack"},
		{[]byte("\x37\x7f\x06\x82"), nil, ErrInvalid, "-wal"},
		{plain[1:], nil, ErrInvalid, "encrypted"},
		{plain[:50], nil, ErrInvalid, "inside its header"},
		{plain[:1024], nil, ErrInvalid, "header says 2048"},
		{unsized[:1000], nil, ErrInvalid, "whole number"},
		{sample(func(h *Header) { h[pageSizeAt] = 3 }), nil, ErrInvalid, "page size of 768"},
		{sample(func(h *Header) { h.setField(encodingAt, 2) }), nil, ErrInvalid, "UTF-16"},
		{sample(func(h *Header) { h.setField(encodingAt, 2); h.setField(cacheSizeAt, 0) }), nil, ErrInvalid, "--float-digits 15"},
		{sample(func(h *Header) { h[writeVersionAt], h[readVersionAt], h[schemaCookieAt+3] = 2, 2, 0 }), nil, ErrInvalid, "--float-digits 17"},
		{sample(func(h *Header) { h[reservedAt] = 8 }), nil, ErrInvalid, "checksum"},
		{plain, errors.New("row 3 missing from index"), ErrInvalid, "row 3"},
		{sample(func(h *Header) { h.setField(pageCountAt, 99) }), nil, ErrTooLarge, "8192"},
		{slices.Concat(unsized, make([]byte, 8192)), nil, ErrTooLarge, "8192"},
	} {
		if _, err := receive(t, c.file, c.verdict); !errors.Is(err, c.want) || !strings.Contains(err.Error(), c.says) {
			t.Errorf("got %v, want something about %q", err, c.says)
		}
	}
}

func TestAnEmptyDatabaseIsExportedAsAFileThatCanBeImported(t *testing.T) {
	file, _ := io.ReadAll(Export(strings.NewReader(""), 0))
	if got, err := receive(t, file, nil); err != nil || len(got) != 4096 {
		t.Errorf("got %d bytes: %v", len(got), err)
	}
}

func TestAFileKeepsItsWritersFloatDigits(t *testing.T) {
	for _, c := range []struct{ version, mark, told, want int }{
		{3_045_001, 0, 0, 15}, {0, 0, 0, 15}, {3_053_002, 0, 0, 17}, {3_045_001, 17, 0, 17}, {3_055_000, 15, 0, 15}, {3_055_000, 17, 15, 15},
	} {
		file := sample(func(h *Header) {
			h.setField(versionAt, uint32(c.version))
			if h.setField(cacheSizeAt, 2015); c.mark != 0 { // a true cache size is no mark
				h.mark(Dialect{FloatDigits: c.mark})
			}
		})
		if stored := (*Header)(file).Dialect().FloatDigits; stored != cmp.Or(c.mark, 17) {
			t.Errorf("%+v: content that is stored so has %d", c, stored)
		}
		f, err := Receive(bytes.NewReader(file), 8192, c.told, t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		var h Header
		if _, err := f.ReadAt(h[:], 0); errors.Join(err, f.Close()) != nil || h.marked().FloatDigits != c.want {
			t.Errorf("%+v: got %d, %v", c, h.marked().FloatDigits, err)
		}
	}
}

func FuzzReceive(f *testing.F) {
	f.Add(sample(func(*Header) {}))
	f.Fuzz(func(t *testing.T, file []byte) {
		got, err := receive(t, file, nil)
		if err != nil && !errors.Is(err, ErrInvalid) && !errors.Is(err, ErrTooLarge) {
			t.Fatal(err)
		}
		if err == nil && (len(got)%512 != 0 || !bytes.Equal(file[reservedAt:cacheSizeAt], got[reservedAt:cacheSizeAt]) ||
			!bytes.HasPrefix(file[cacheSizeAt+4:], got[cacheSizeAt+4:])) {
			t.Errorf("%d bytes were received as %d others", len(file), len(got))
		}
	})
}
