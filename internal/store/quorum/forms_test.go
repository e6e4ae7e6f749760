package quorum

import (
	"testing"

	"paddock/internal/base/level/leveltest"
)

func TestTheOldestLevelKeepsItsForms(t *testing.T) {
	leveltest.Keeps(t, "7ab2217993b7b457", func(m *message) []byte { return m.encode() })
	leveltest.Keeps(t, "7564069851f8c627", func(a *Answer) []byte { return a.Append(nil) })
}
