package tenant

import (
	"testing"
	"time"
)

func TestOnlyACursorThatProofsHoldBackGetsLargeParts(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		proof, since time.Duration
		sent         int
		large        bool
	}{
		"a distant standby":              {time.Second, time.Second, 0, true},
		"a quick reader":                 {time.Millisecond, time.Second, 100 << 20, true},
		"a slow reader":                  {time.Millisecond, time.Minute, 100 << 20, false},
		"one that may have read nothing": {time.Millisecond, 30 * time.Millisecond, 6 << 20, false},
	} {
		if got := wantsLargeParts(c.proof, c.sent, c.since); got != c.large {
			t.Errorf("for %s, large parts are %t", name, got)
		}
	}
}
