package receipt

import (
	"errors"
	"strings"
	"testing"

	"paddock/internal/base/wire"
)

func TestABodyWithTheSameHashDoesNotGetTheFirstAnswer(t *testing.T) {
	body := func(a, b string) Print {
		return Hash([]byte(strings.Repeat(".", 64) + "\x7c\x01\x81\x2c" + a + strings.Repeat(".", 56) + "\xde\xd4\x6d\xe9" + b + strings.Repeat(".", 1000)))
	}
	first, second := body("0100", "0900"), body("0900", "0100")
	if first.hash != second.hash {
		t.Fatal("the bodies don't collide")
	}
	stored := func() Receipt {
		return Read(wire.NewReader(New(ClientKey(Plain, "k", epoch), first, []byte("answer"), nil).Showing(7).Append(nil)))
	}
	earlier := Receipt{Key: ClientKey(Plain, "k", epoch), Hash: first.hash, packed: pack(nil, []byte("answer"))}.Showing(7) // of 0.4.0, with no digest
	earlier = Read(wire.NewReader(earlier.Append(nil)))
	for _, r := range []Receipt{earlier, stored()} {
		if answer, err := r.Answer(first); string(answer) != "answer" || r.Shown(9) != 7 {
			t.Errorf("a repeat got %q, %v", answer, err)
		}
	}
	if answer, err := stored().Answer(second); !errors.Is(err, ErrReused) {
		t.Errorf("another body got %q, %v", answer, err)
	}
}
