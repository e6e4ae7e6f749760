package receipt

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"paddock/internal/base/lease"
)

func (w *world) heir(upTo lease.TXID) *world {
	w.checkpoint(lease.TXID(len(w.log)), true)
	var legacy bytes.Buffer
	err := w.book.Bequeath(context.Background(), &legacy, upTo, w.now())
	legacy.WriteString("the database")
	heir := newWorld(w.TB)
	_, unread := Inherit(&legacy, func(name string, section []byte) { heir.sections[name] = section })
	if err = errors.Join(err, unread); err != nil || legacy.String() != "the database" {
		w.Fatalf("%q is left: %v", &legacy, err)
	}
	heir.elapsed = w.elapsed
	heir.reopen()
	return heir
}

func TestAnHeirRunsNoRequestAgainThatItsContentHas(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w, keys := newWorld(t), []Key(nil)
		for i := range rapid.IntRange(0, 40).Draw(t, "requests") {
			w.elapsed += rapid.SampledFrom([]int64{1, 1, 1, hour, 30 * hour}).Draw(t, "pause")
			keys = append(keys, ClientKey(rapid.SampledFrom([]Class{Stamped, Plain}).Draw(t, "class"), fmt.Sprint(i), w.now().Wall))
			if _, ran, err := w.send(keys[i]); !ran {
				t.Fatal(err)
			}
			if rapid.Bool().Draw(t, "checkpoint") {
				w.checkpoint(lease.TXID(i+1), true)
			}
		}
		upTo := rapid.IntRange(0, len(keys)).Draw(t, "txid")
		heir := w.heir(lease.TXID(upTo)).heir(0)
		heir.checkpoint(0, true)
		for i, key := range keys {
			answer, ran, err := heir.send(key)
			switch young := w.now().Wall-key.Stamp < KeepStamped.Milliseconds(); {
			case i < upTo && (ran || young && answer != fmt.Sprint("answer ", i)), i >= upTo && young && !ran:
				t.Fatalf("request %d ran is %v: %v", i, ran, err)
			}
		}
		if _, ran, err := heir.send(ClientKey(Plain, "new", heir.now().Wall+1)); !ran {
			t.Fatalf("a new key got %v", err)
		}
	})
}

func FuzzALegacyIsRefusedOrGivesABook(f *testing.F) {
	entry := New(ClientKey(Plain, "k", epoch), Print{}, []byte("answer"), nil).Showing(7).Append(nil)
	f.Add(slices.Concat([]byte{legacyFormat}, make([]byte, 16), []byte{byte(len(entry)), 0, 0, 0}, entry, make([]byte, 4)))
	f.Fuzz(func(t *testing.T, legacy []byte) {
		w := newWorld(t)
		if _, err := Inherit(bytes.NewReader(legacy), func(name string, section []byte) { w.sections[name] = section }); err == nil {
			w.reopen()
			w.checkpoint(0, true)
		}
	})
}
