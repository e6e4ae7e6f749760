package buffer

import (
	"testing"

	"pgregory.net/rapid"
)

func TestABufferFitsAndWastesUnderHalf(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n := max(1<<rapid.IntRange(0, 20).Draw(t, "power")+rapid.IntRange(-2*slack, 2*slack).Draw(t, "more"), 0)
		b := Get(n)
		if len(*b) != n || cap(*b) > 2*n+slack+1 {
			t.Fatalf("asked for %d bytes, and got %d of %d", n, len(*b), cap(*b))
		}
		Put(b)
	})
}
