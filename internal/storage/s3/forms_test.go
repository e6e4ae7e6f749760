package s3

import (
	"testing"

	"paddock/internal/base/level/leveltest"
)

func TestTheOldestLevelKeepsItsForms(t *testing.T) {
	leveltest.Keeps(t, "bc7d3ae567ab1cc2", func(o *object) []byte { return o.encode("acme") })
}
