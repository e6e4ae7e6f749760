package protocol

import (
	"testing"

	"paddock/internal/base/level/leveltest"
)

func TestTheOldestLevelKeepsItsForms(t *testing.T) {
	leveltest.Keeps(t, "0be0f3443a6a3bd1", func(m *Message) []byte { return m.Append(nil) })
}
