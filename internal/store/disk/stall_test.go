package disk

import (
	"testing"
	"time"
)

func TestADiskIsLateOnlyWithoutProgress(t *testing.T) {
	var s stall
	now := time.Now()
	after := func(halves time.Duration, want bool, when string) {
		t.Helper()
		if now = now.Add(halves * StallAfter / 2); s.late(now) != want {
			t.Errorf("%s: late is %v", when, !want)
		}
	}
	after(9, false, "idle")
	s.begin(now)
	for range 5 {
		s.begin(now)
		after(1, false, "busy")
		s.end(now)
	}
	after(3, true, "hung")
	s.end(now)
	after(1, true, "just after a late fsync")
	after(4, false, "recovered")
}
