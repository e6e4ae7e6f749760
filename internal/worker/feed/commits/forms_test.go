package commits

import (
	"testing"

	"paddock/internal/base/level/leveltest"
)

func TestTheOldestLevelKeepsItsForms(t *testing.T) {
	leveltest.Keeps(t, "8f3f9b7ca17aa5c3", func(tail *Tail) []byte { return tail.Append(nil) })
}
