package pagefile

import (
	"testing"

	"paddock/internal/base/level/leveltest"
)

func TestTheOldestLevelKeepsItsForms(t *testing.T) {
	leveltest.Keeps(t, "0eecd3f28566700f", func(m *Manifest) []byte { return m.Bytes() })
	leveltest.Keeps(t, "4e2efb9516f50355", func(u *usage) []byte { return u.append(nil) })
}
