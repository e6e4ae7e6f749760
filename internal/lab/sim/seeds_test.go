package sim

import "testing"

func TestSeedsThatOnceFailed(t *testing.T) {
	for _, seed := range []uint64{331, 8299, 12287, 15273, 42724, 44642} {
		for _, announced := range []bool{false, true} {
			if _, err := run(seed, nil, announced); err != nil {
				t.Errorf("seed %d, announced %v: %v", seed, announced, err)
			}
		}
	}
}

// Unannounced, this seed is another run, which meets the lead about long moves in journal/leads/workers-disks.md.
func TestAColdOpensQueuedCopyIsNoRepair(t *testing.T) {
	if _, err := Run(73009, nil); err != nil {
		t.Error(err)
	}
}
