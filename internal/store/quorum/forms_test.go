package quorum

import (
	"testing"

	"paddock/internal/base/level/leveltest"
)

func TestTheOldestLevelKeepsItsForms(t *testing.T) {
	leveltest.Keeps(t, "f134e29c9dc826d8", func(m *message) []byte { return m.encode() })
	leveltest.Keeps(t, "20da18708009bf64", func(a *Answer) []byte { return a.Append(nil) })
}
