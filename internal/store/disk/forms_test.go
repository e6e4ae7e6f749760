package disk

import (
	"testing"

	"paddock/internal/base/level/leveltest"
)

func TestTheOldestLevelKeepsItsForms(t *testing.T) {
	leveltest.Keeps(t, "86d87212709c9070", func(f *FileInfo) []byte { return f.encode() })
}
