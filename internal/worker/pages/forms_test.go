package pages

import (
	"testing"

	"paddock/internal/base/level/leveltest"
)

func TestTheOldestLevelKeepsItsForms(t *testing.T) {
	leveltest.Keeps(t, "6e832dcd972e9eda", func(h *changeHeader) []byte { return h.append(nil) })
}
