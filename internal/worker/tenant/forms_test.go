package tenant

import (
	"testing"

	"paddock/internal/base/level/leveltest"
	"paddock/internal/base/receipt"
)

func TestTheOldestLevelKeepsItsForms(t *testing.T) {
	leveltest.Keeps(t, "7ee296cc5697f61e", func(o *offer) []byte { return o.encode() })
	leveltest.Keeps(t, "71901d0ee518bdef", func(s *Settings) []byte { return recordOf(*s, receipt.Receipt{}) })
}
