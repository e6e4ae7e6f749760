package tenant

import (
	"testing"

	"paddock/internal/base/level/leveltest"
	"paddock/internal/base/receipt"
)

func TestTheOldestLevelKeepsItsForms(t *testing.T) {
	leveltest.Keeps(t, "66bf5312b2a44fb2", func(o *offer) []byte { return o.encode() })
	leveltest.Keeps(t, "4b720a0ff95fe8a5", func(s *Settings) []byte { return recordOf(*s, receipt.Receipt{}) })
}
