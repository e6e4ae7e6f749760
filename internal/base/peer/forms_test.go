package peer

import (
	"testing"

	"paddock/internal/base/level/leveltest"
)

func TestTheOldestLevelKeepsItsForms(t *testing.T) {
	leveltest.Keeps(t, "404c36501f17a9dc", func(h *hello) []byte { return h.encode() })
}
