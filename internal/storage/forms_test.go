package storage

import (
	"testing"

	"paddock/internal/base/level/leveltest"
)

func TestTheOldestLevelKeepsItsForms(t *testing.T) {
	leveltest.Keeps(t, "e228c710e9d29698", func(s *State) []byte { return s.Append(nil) })
	leveltest.Keeps(t, "3df0c24bfd561232", func(i *Identity) []byte { return i.encode() })
}
