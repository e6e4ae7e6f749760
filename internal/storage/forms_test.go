package storage

import (
	"testing"

	"paddock/internal/base/level/leveltest"
)

func TestTheOldestLevelKeepsItsForms(t *testing.T) {
	leveltest.Keeps(t, "21f03597f213c4e3", func(s *State) []byte { return s.Append(nil) })
	leveltest.Keeps(t, "3df0c24bfd561232", func(i *Identity) []byte { return i.encode() })
}
