package mux

import (
	"testing"

	"paddock/internal/base/level/leveltest"
)

func TestTheOldestLevelKeepsItsForms(t *testing.T) {
	leveltest.Keeps(t, "146d9176ab1fcf42", func(a *Answer) []byte { return a.appendHead(nil, true) })
	leveltest.Keeps(t, "f8f39fe1fecd9a81", func(s *Standing) []byte { return s.append(nil) })
}
