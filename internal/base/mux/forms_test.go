package mux

import (
	"testing"

	"paddock/internal/base/level/leveltest"
)

func TestTheOldestLevelKeepsItsForms(t *testing.T) {
	leveltest.Keeps(t, "0ff3f002d23b9bf9", func(a *Answer) []byte { return a.appendHead(nil, false, true) })
	leveltest.Keeps(t, "f8f39fe1fecd9a81", func(s *LeaseInfo) []byte { return s.append(nil) })
}
