package protocol

import (
	"testing"

	"paddock/internal/base/level/leveltest"
)

func TestTheOldestLevelKeepsItsForms(t *testing.T) {
	leveltest.Keeps(t, "141c4301e6157157", func(m *Message) []byte { return m.Append(nil) })
}
