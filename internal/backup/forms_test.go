package backup

import (
	"testing"

	"paddock/internal/base/level/leveltest"
)

func TestTheOldestLevelKeepsItsForms(t *testing.T) {
	leveltest.Keeps(t, "4a8dccf8ecc92d35", func(p *piece) []byte { return p.append(nil) })
	leveltest.Keeps(t, "63a8b9e1d240e9e3", func(k *block) []byte { return k.append(nil) })
}
