package health

import (
	"testing"

	"paddock/internal/base/level/leveltest"
)

func TestTheOldestLevelKeepsItsForms(t *testing.T) {
	leveltest.Keeps(t, "7378d3306e4a088c", func(h *Heartbeat) []byte { return h.Append(nil) })
	leveltest.Keeps(t, "07b2c654bc16740b", func(v *Vitals) []byte { return v.Append(nil) })
}
