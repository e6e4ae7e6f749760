package core

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

type roomyHost struct{ Host }

func (roomyHost) Grow(int64) bool { return true }

func TestBlocksThatAreUsedAgainAreLargeEnoughAndNeverOverlap(t *testing.T) {
	m := machine{host: roomyHost{}}
	if err := m.start(); err != nil {
		t.Fatal(err)
	}
	defer m.stop(false)
	var held [64]struct{ at, size int32 }
	random := rand.New(rand.NewPCG(1, 1))
	for range 100_000 {
		i := random.IntN(len(held))
		b, mark := &held[i], []byte{byte(i)}
		if bytes.Count(m.bytes(b.at, b.size), mark) != int(b.size) {
			t.Fatalf("a block of %d bytes was overwritten", b.size)
		}
		m.free(b.at)
		b.size = 1 + random.Int32N(maxQuick+2*blockUnit)
		if b.at = m.malloc(b.size); m._sqlite3MemSize(b.at) < b.size {
			t.Fatalf("a block for %d bytes has %d", b.size, m._sqlite3MemSize(b.at))
		}
		copy(m.bytes(b.at, b.size), bytes.Repeat(mark, int(b.size)))
	}
}
