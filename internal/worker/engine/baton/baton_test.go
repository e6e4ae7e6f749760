package baton

import (
	"encoding/base64"
	"reflect"
	"slices"
	"testing"

	"paddock/internal/worker/engine/sqlite"
)

// FuzzBaton signs whatever it is given, to reach the decoder behind the signature.
func FuzzBaton(f *testing.F) {
	s := NewSigner([]byte("test"))
	seed := Baton{InTransaction: true, Stream: 7, Seq: 2, Session: sqlite.Session{LastRowID: -1}, Stored: StoredSQL{{id: -3, text: []byte("SELECT 1")}}}
	raw, _ := base64.RawURLEncoding.AppendDecode(nil, s.Encode(new(Room), "acme", &seed)[1:]) // without its mark
	f.Add(raw[:len(raw)-signatureBytes])
	f.Fuzz(func(t *testing.T, content []byte) {
		if _, err := s.Decode(new(Room), "acme", content); err == nil {
			t.Fatal("an unsigned baton passed")
		}
		b, err := s.Decode(new(Room), "acme", base64.RawURLEncoding.AppendEncode(nil, s.sign("acme", slices.Clip(content))))
		if err != nil {
			return
		}
		if again, err := s.Decode(new(Room), "acme", s.Encode(new(Room), "acme", &b)); err != nil || !reflect.DeepEqual(again, b) {
			t.Fatalf("%+v came back as %+v, %v", b, again, err)
		}
	})
}
