package protocol

import (
	"testing"

	"paddock/internal/base/timing"
)

func TestAStandbyWithAFullLogStillReplacesASilentWriter(t *testing.T) {
	s := newScript(t, "a", "b", "c")
	s.beats = true
	a, b := s.open("a"), s.workers["b"]
	for range 100 {
		a.append("x")
	}
	s.run()
	a.held, b.log.limit = true, 64
	s.tick(int(3 * timing.Silence / TickInterval))
	if got := b.counts[Failover] + s.workers["c"].counts[Failover]; got == 0 {
		t.Error("nobody took over, so the log stays full for good")
	}
}
