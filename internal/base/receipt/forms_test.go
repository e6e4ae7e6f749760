package receipt

import (
	"testing"

	"paddock/internal/base/level/leveltest"
)

func TestTheOldestLevelKeepsItsForms(t *testing.T) {
	leveltest.Keeps(t, "2a3e60d8ed50f61d", func(r *Receipt) []byte { return r.Append(nil) })
	leveltest.Keeps(t, "2d77dc321aa437d4", func(g *segment) []byte { return g.append(nil) })
}
