package sim

import (
	"slices"
	"testing"

	"paddock/internal/worker/tenant/lifecycle"
)

func TestTenantsOpenAndLeaveUnderFaults(t *testing.T) {
	total, failures := scenario{orderly: true}.search(*seeds/2, 10, func(err error) bool { return err != nil })
	t.Logf("%d operations, %d faults, %d takeovers, %d transactions; %d idle sleeps, %d others, %d deletions, %d moves", total.Operations, total.Faults,
		total.Takeovers, total.Transactions, total.Left[lifecycle.Idleness], total.Left[lifecycle.Sleeping], total.Left[lifecycle.Deletion], total.Left[lifecycle.Handover])
	if len(failures) == 0 && *seeds >= 600 && (total.Transactions == 0 || slices.Contains(total.Left[lifecycle.Idleness:], 0)) {
		t.Error("the seeds no longer reach a transaction, or a drain for each reason")
	}
	for _, err := range failures {
		t.Errorf("%v (replay it with -args -orderly -trace)", err)
	}
}

func TestOrderlySeedsReplay(t *testing.T) {
	for seed := range uint64(10) {
		a, _ := scenario{orderly: true}.run(seed, nil)
		if b, _ := (scenario{orderly: true}).run(seed, nil); a != b {
			t.Errorf("seed %d gave %+v, and then %+v", seed, a, b)
		}
	}
}
