package query

import (
	"testing"

	"paddock/internal/base/level/leveltest"
)

func TestTheOldestLevelKeepsItsForms(t *testing.T) {
	leveltest.Keeps(t, "dcdc7d6c97a14c4b", func(b *batch) []byte { return b.encode() })
}
