package store

import (
	"slices"
	"testing"

	"paddock/internal/base/level/leveltest"
)

func TestTheOldestLevelKeepsItsForms(t *testing.T) {
	leveltest.Keeps(t, "18040fb63dca8d71", func(q *request) []byte { return slices.Concat(q.parts(q.rank)...) })
	leveltest.Keeps(t, "bf25896d2881d40a", func(p *page) []byte { return slices.Concat(encodeReply(p.encode(), nil)...) })
	leveltest.Keeps(t, "b04636509247caea", func(v *readBatch) []byte { return v.encode() })
}
