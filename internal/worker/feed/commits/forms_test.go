package commits

import (
	"testing"

	"paddock/internal/base/level/leveltest"
)

func TestTheOldestLevelKeepsItsForms(t *testing.T) {
	leveltest.Keeps(t, "53ee12b5e33a46a5", func(tail *Tail) []byte { return tail.Append(nil) })
}
