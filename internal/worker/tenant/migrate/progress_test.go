package migrate

import (
	"testing"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
)

// afterSteps returns the progress of a tenant that took each step i at txid 100+i.
func afterSteps(steps int) (at Progress) {
	for i := range steps {
		at = at.Took(at.Reach(i+1), lease.TXID(100+i))
	}
	return at
}

func TestProgressKnowsTheTxidsOfItsLastSteps(t *testing.T) {
	const steps = 11
	at := afterSteps(steps)
	for step := range steps {
		want := lease.TXID(100 + step)
		if step < steps-len(at.Commits) {
			want = 0
		}
		if got := at.TookAt(step); got != want {
			t.Errorf("step %d was taken at txid %d, want %d", step, got, want)
		}
	}
}

// A rollback restores to before the txid, so one that belongs to another step or tenant would lose the wrong data.
func TestProgressNeverNamesAWrongTxid(t *testing.T) {
	at, plan := afterSteps(3), planOf("a", "", "b", "", "c", "", "d", "", "e", "")
	for name, changed := range map[string]Progress{
		"a copy":                         at.OfCopy(),
		"steps that were only listed":    at.Reach(5),
		"content from the tenant's past": plan.Rewound(at, api.HeldImport).Reach(2),
	} {
		for step := range changed.Level {
			if txid := changed.TookAt(step); txid != 0 {
				t.Errorf("%s: step %d is said to be at txid %d", name, step, txid)
			}
		}
	}
	if kept := at.Fail(plan.Steps[3], "no").Reach(3); kept.Commits != at.Commits {
		t.Errorf("a failure changed the txids to %v", kept.Commits)
	}
}

func TestProgressSurvivesEncoding(t *testing.T) {
	for steps := range 11 {
		at := afterSteps(steps).Fail(Step{Attempt: 3}, "no").held(api.HeldSkip, 20)
		r := wire.NewReader(wire.Bytes(at.Append(nil), "what follows"))
		if got, rest := ReadProgress(r), r.Text(); got != at || rest != "what follows" || r.Close() != nil {
			t.Errorf("%+v came back as %+v, before %q", at, got, rest)
		}
	}
}
