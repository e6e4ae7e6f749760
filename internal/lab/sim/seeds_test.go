package sim

import "testing"

// Seed 8299 failed before workers were announced at the start. So did 331, and 12287 after: those two are open bugs, in package openbugs.
func TestSeedsThatOnceFailed(t *testing.T) {
	for _, c := range []struct {
		seed      uint64
		announced bool
	}{{8299, false}, {8299, true}, {331, true}, {12287, false}} {
		if _, err := run(c.seed, nil, c.announced); err != nil {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
