package record

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"paddock/internal/base/crypt"
	"paddock/internal/base/receipt"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/tenant/settings"
)

func TestAnEncryptedRecordShowsOnlyItsOutline(t *testing.T) {
	row, answer := make([]byte, 64), bytes.Repeat([]byte("DE89370400440532"), 20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(row)
	w := pagestest.New(t).Writer()
	if err := w.WriteAt(t.Context(), row, 100); err != nil {
		t.Fatal(err)
	}
	w.Commit()
	change, err := w.Seal(t.Context(), nil)
	if err != nil {
		t.Fatal(err)
	}
	key, kept := crypt.NewKey(), receipt.New(receipt.ClientKey(receipt.Plain, "invoice-7", 0), receipt.Print{}, answer, nil)
	for _, r := range []Record{{}, {Receipt: kept}, {Receipt: kept, Change: change}, {Settings: &settings.Settings{Epoch: 7}, Receipt: kept, Change: change}} {
		b := Encode(r, key)
		if bytes.Contains(b, row[:16]) || bytes.Contains(b, answer[:16]) || bytes.Equal(b, Encode(r, key)) || Size(b) != Size(Encode(r, nil)) {
			t.Errorf("%q is in the clear, repeats its nonce, or has the wrong size", b)
		}
		if got, err := Decode(b, key); err != nil || !same(got, r) {
			t.Errorf("it decodes to %+v, %v", got, err)
		}
		if got, err := Outline(b); err != nil || !same(got, Record{Settings: r.Settings, Change: pages.AppendOutline(nil, r.Change)}) {
			t.Errorf("its outline is %+v, %v", got, err)
		}
		if _, err := Decode(b, nil); !errors.Is(err, crypt.ErrNoKey) {
			t.Errorf("no key gave %v", err)
		}
		if _, err := Decode(b, crypt.NewKey()); !errors.Is(err, pages.ErrCorrupt) {
			t.Errorf("another key gave %v", err)
		}
		for i := 1; i < len(b); i++ {
			b[i] ^= 1
			_, _ = Outline(b) // which mustn't panic
			if _, err := Decode(b, key); err == nil {
				t.Errorf("byte %d can be changed", i)
			}
			b[i] ^= 1
		}
	}
}

func BenchmarkEncode(b *testing.B) {
	r := Record{Receipt: receipt.New(receipt.ClientKey(receipt.Plain, "invoice-7", 0), receipt.Print{}, make([]byte, 100), nil), Change: make([]byte, 400)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(r.Change[16:])
	r.Change[0] = 1
	for name, key := range map[string]*crypt.Key{"plain": nil, "encrypted": crypt.NewKey()} {
		b.Run(name, func(b *testing.B) {
			for e := new(Encoder); b.Loop(); {
				e.Encode(r, key)
			}
		})
	}
}
