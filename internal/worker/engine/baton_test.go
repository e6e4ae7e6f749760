package engine

import (
	"encoding/base64"
	"reflect"
	"slices"
	"testing"

	"paddock/internal/worker/engine/sqlite"
)

// FuzzBaton signs whatever it is given, to reach the decoder behind the signature.
func FuzzBaton(f *testing.F) {
	s := newSigner([]byte("test"))
	seed := baton{inTransaction: true, stream: 7, seq: 2, session: sqlite.Session{LastRowID: -1}, stored: storedSQL{{-3, []byte("SELECT 1")}}}
	raw, _ := base64.RawURLEncoding.AppendDecode(nil, s.encode(new(batonRoom), "acme", &seed)[1:]) // without its mark
	f.Add(raw[:len(raw)-signatureBytes])
	f.Fuzz(func(t *testing.T, content []byte) {
		if _, err := s.decode(new(batonRoom), "acme", content); err == nil {
			t.Fatal("an unsigned baton passed")
		}
		b, err := s.decode(new(batonRoom), "acme", base64.RawURLEncoding.AppendEncode(nil, s.sign("acme", slices.Clip(content))))
		if err != nil {
			return
		}
		if again, err := s.decode(new(batonRoom), "acme", s.encode(new(batonRoom), "acme", &b)); err != nil || !reflect.DeepEqual(again, b) {
			t.Fatalf("%+v came back as %+v, %v", b, again, err)
		}
	})
}
