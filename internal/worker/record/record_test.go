package record

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"testing"

	"paddock/internal/base/level/leveltest"
	"paddock/internal/base/receipt"
	"paddock/internal/worker/tenant/settings"
)

func TestTheOldestLevelKeepsItsForms(t *testing.T) {
	leveltest.Keeps(t, "64f08d7f1d530243", func(s *settings.Settings) []byte { return Encode(Record{Settings: s}, nil) })
}

var answered = receipt.New(receipt.ClientKey(receipt.Plain, "k", 1), receipt.Print{}, []byte("answer"), nil)

func TestEachFormHasTheBytesThatReleasesStored(t *testing.T) {
	for want, r := range map[string]Record{
		"0100":                   {},
		"01006162":               {Change: []byte("ab")},
		"8100":                   {Settings: &settings.Settings{}},
		"8200006162":             {Settings: &settings.Settings{}, Change: []byte("ab")},
		"8366080100611101150053": {Change: bytes.Repeat([]byte("a"), 100)},
	} {
		if got := hex.EncodeToString(Encode(r, nil)); got != want {
			t.Errorf("%+v became %s, and not %s", r, got, want)
		}
	}
}

func FuzzRecord(f *testing.F) {
	s := &settings.Settings{Epoch: 3}
	for _, r := range []Record{{Receipt: answered, Change: make([]byte, 200)}, {Settings: s}, {answered, s, []byte("a change")}} {
		if got, err := Decode(Encode(r, nil), nil); err != nil || !same(got, r) {
			f.Errorf("%+v came back as %+v, %v", r, got, err)
		}
		f.Add(Encode(r, nil))
	}
	var reused Encoder
	f.Fuzz(func(t *testing.T, b []byte) {
		r, err := Decode(b, nil)
		if err != nil {
			return
		}
		if again, err := Decode(reused.Encode(r, nil), nil); err != nil || !same(again, r) {
			t.Errorf("%+v came back as %+v, %v", r, again, err)
		}
		r.Receipt.Hash = 0 // or the answer would be refused unread
		_, _ = r.Receipt.Answer(receipt.Print{})
	})
}

func same(a, b Record) bool {
	return bytes.Equal(a.Receipt.Append(nil), b.Receipt.Append(nil)) && reflect.DeepEqual(a.Settings, b.Settings) && bytes.Equal(a.Change, b.Change)
}
