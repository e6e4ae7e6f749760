package delta

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func noise(seed uint64, n int) []byte {
	b := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(b)
	return b
}

// roundTrip checks both encoders, and returns the lengths of their deltas.
func roundTrip(t interface{ Fatalf(string, ...any) }, old, page []byte) (quick, thorough int) {
	deltas := [][]byte{Append(nil, old, page), AppendThorough(nil, old, page)}
	for _, encoded := range deltas {
		got := slices.Clone(old)
		if err := Apply(got, encoded, make([]byte, len(got))); err != nil || !bytes.Equal(got, page) {
			t.Fatalf("the delta %x doesn't give the page back: %v", encoded, err)
		}
	}
	return len(deltas[0]), len(deltas[1])
}

func TestEditsRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		old := noise(rapid.Uint64().Draw(t, "seed"), rapid.SampledFrom([]int{37, 512, 4096, MaxSize}).Draw(t, "size"))
		page := slices.Clone(old)
		for range rapid.IntRange(0, 6).Draw(t, "edits") {
			at := rapid.IntRange(0, len(page)-1).Draw(t, "at")
			part := page[at : at+rapid.IntRange(0, len(page)-at).Draw(t, "length")]
			switch shift := rapid.IntRange(-900, 900).Draw(t, "shift"); {
			case shift == 0:
				copy(part, noise(uint64(at), len(part)))
			case shift > 0 && shift < len(part):
				copy(part[shift:], part)
			case shift < 0 && -shift < len(part):
				copy(part, part[-shift:])
			}
		}
		roundTrip(t, old, page)
	})
}

func TestAnInsertAmongCellPointersIsSmall(t *testing.T) {
	old := noise(1, 4096)
	page := slices.Clone(old)
	copy(page[42:700], old[40:])
	page[40], page[41] = 1, 2
	if n, _ := roundTrip(t, old, page); n > 16 {
		t.Errorf("the delta has %d bytes", n)
	}
}

func TestCellsThatChangePagesAreSmall(t *testing.T) {
	old := noise(1, 3*4096)
	cells := slices.Collect(slices.Chunk(old, 100))
	slices.Reverse(cells)
	if _, n := roundTrip(t, old, bytes.Join(cells, nil)); n > len(old)/8 {
		t.Errorf("the delta has %d bytes", n)
	}
}

func FuzzRoundTrip(f *testing.F) {
	f.Add(bytes.Repeat([]byte("abcdefghij"), 9), bytes.Repeat([]byte("ijabcdefgh"), 9))
	f.Fuzz(func(t *testing.T, old, page []byte) {
		n := min(len(old), len(page), MaxSize)
		roundTrip(t, old[:n], page[:n])
	})
}

func FuzzApply(f *testing.F) {
	f.Add(Append(nil, noise(1, 64), noise(2, 64)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		memory := make([]byte, 128)
		_ = Apply(memory[:64], encoded, make([]byte, 64))
		if !bytes.Equal(memory[64:], make([]byte, 64)) {
			t.Error("the delta wrote past the page")
		}
	})
}
