package tenant

import (
	"testing"

	"paddock/internal/base/level/leveltest"
)

func TestTheOldestLevelKeepsItsForms(t *testing.T) {
	leveltest.Keeps(t, "7ee296cc5697f61e", func(o *offer) []byte { return o.encode() })
}
