package query

import (
	"testing"

	"paddock/internal/base/level/leveltest"
)

func TestTheOldestLevelKeepsItsForms(t *testing.T) {
	leveltest.Keeps(t, "d42140359b20c28f", func(b *batch) []byte { return b.encode() })
}
