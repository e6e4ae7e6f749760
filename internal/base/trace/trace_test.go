package trace

import (
	"regexp"
	"strings"
	"testing"

	"paddock/internal/base/wire"
)

const sample = "00-0123456789abcdef0123456789abcdef-fedcba9876543210-00"

func TestOnlyAWellFormedParentCounts(t *testing.T) {
	t.Parallel()
	for text, valid := range map[string]bool{
		sample: true, "01" + sample[2:] + "-more": true,
		"": false, sample[1:]: false, sample + "-more": false, "ff" + sample[2:]: false, sample[:54] + "\n": false,
		sample[:3] + strings.Repeat("0", 32) + sample[35:]: false, sample[:36] + strings.Repeat("0", 16) + "-01": false,
	} {
		for _, got := range []Parent{ParseParent([]byte(text)), ParentIn([]byte("SELECT 1 /*route='a',traceparent='" + text + "'*/"))} {
			if valid && got.String() != sample || !valid && got != (Parent{}) {
				t.Errorf("%q gave %v", text, got)
			}
		}
	}
}

func FuzzATagIsDigitsAndTravelsWhole(f *testing.F) {
	f.Add("0123456789abcdef", sample)
	f.Add("0123\r\nSet-Cookie", "")
	digits := regexp.MustCompile(`^[0-9a-f]{16}$`)
	f.Fuzz(func(t *testing.T, id, parent string) {
		tag := Parse([]byte(id), []byte(parent)).Named()
		r := wire.NewReader(tag.Append(nil))
		if !digits.MatchString(tag.ID.String()) || Read(r) != tag || r.Close() != nil || Parse(tag.ID.Append(nil), []byte(tag.Parent.String())) != tag {
			t.Errorf("%q and %q gave %v", id, parent, tag)
		}
	})
}

// BenchmarkTag does all that a request's tag takes, from a proxy to a writer and back.
func BenchmarkTag(b *testing.B) {
	for name, parent := range map[string][]byte{"plain": nil, "traced": []byte(sample)} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for room := make([]byte, 0, 64); b.Loop(); {
				tag := Parse(nil, parent).Named()
				Read(wire.NewReader(tag.Append(room))).Named().ID.Append(room)
			}
		})
	}
}
