package s3

import (
	"testing"

	"paddock/internal/base/level/leveltest"
)

func TestTheOldestLevelKeepsItsForms(t *testing.T) {
	leveltest.Keeps(t, "699ce3fa706a4645", func(o *object) []byte { return o.encode() })
}
