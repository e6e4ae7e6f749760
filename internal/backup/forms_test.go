package backup

import (
	"testing"

	"paddock/internal/base/level/leveltest"
)

func TestTheOldestLevelKeepsItsForms(t *testing.T) {
	leveltest.Keeps(t, "7de6efccf1898d83", func(p *piece) []byte { return p.append(nil) })
	leveltest.Keeps(t, "63a8b9e1d240e9e3", func(k *block) []byte { return k.append(nil) })
}
