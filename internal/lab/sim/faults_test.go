//go:build faults

package sim

import (
	"errors"
	"strings"
	"testing"

	"paddock/internal/base/fault"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestCatchesEachRuleSwitchedOff(t *testing.T) {
	devtest.Long(t)
	defer fault.Set(fault.Plan{})
	for _, rule := range []fault.Rule{fault.StandbyFence, fault.StoreFence, fault.C4, fault.C5, fault.C8, fault.R1Round, fault.R1Roll, fault.R2Delegated, fault.R2Recovered, fault.R3, fault.R4, fault.T2Intact, fault.T2Lost, fault.P2Offset, fault.P4, fault.MissingHead, fault.T7, fault.S2, fault.Receipts, fault.E4} {
		fault.Set(fault.Plan{Off: []fault.Rule{rule}})
		if _, failures := (scenario{}).search(5000, 1, func(err error) bool { return errors.Is(err, ErrWrong) }); len(failures) == 0 {
			t.Errorf("no client was given a wrong answer with %s off", rule)
		} else {
			t.Logf("%s off: %v", rule, failures[0])
		}
	}
}

func TestCatchesEachRuleOfAScriptSwitchedOff(t *testing.T) {
	defer fault.Set(fault.Plan{})
	for rule, s := range map[fault.Rule]scenario{
		fault.T2Note: copies, fault.T2Idle: quietCopies(true), fault.T8: quietCopies(false), fault.Term: abandoned, fault.P2Start: restartedTwice, fault.P3: aloneAndWhole,
		fault.P5: backOnFirstHost, fault.P7: copiedAtAStop, fault.Marks: oldBucket, fault.V6: emptied, fault.V1: halved,
		fault.W1: blackedOut(false), fault.W2: blackedOut(true), fault.W2Delegated: blackedOut(true), fault.W3: blackedOut(false), fault.W4: twinned(),
	} {
		fault.Set(fault.Plan{Off: []fault.Rule{rule}})
		var err error
		for seed := uint64(0); seed < 100 && !errors.Is(err, ErrWrong); seed++ {
			_, err = s.run(seed, nil)
		}
		if !errors.Is(err, ErrWrong) {
			t.Errorf("no client was given a wrong answer with %s off", rule)
		}
	}
}

func TestCatchesAWriterThatAnswersAProxyWhileItCloses(t *testing.T) {
	defer fault.Set(fault.Plan{})
	fault.Set(fault.Plan{Off: []fault.Rule{fault.R4Closing}})
	for want, change := range map[string]lateChange{"a stale answer": (*world).sleepLate, "a deleted tenant answered": (*world).deleteLate} {
		for _, bucket := range []bool{false, true} {
			found := func(err error) bool { return errors.Is(err, ErrWrong) && strings.Contains(err.Error(), want) }
			if _, failures := lateReplies(bucket, change).search(30, 1, found); len(failures) == 0 {
				t.Errorf("with a bucket = %v, no run ended with %q", bucket, want)
			}
		}
	}
}

func TestCatchesEachRuleOfATenantsLifeSwitchedOff(t *testing.T) {
	devtest.Long(t)
	defer fault.Set(fault.Plan{})
	for rule, want := range map[fault.Rule]string{
		fault.J1Hold: "past its last checkpoint", fault.J1Append: "past its last checkpoint", fault.J2: "store checkpoints at once",
		fault.J3Count: "under an operation", fault.J3Admission: "under an operation",
		fault.J4Answers: "transaction is lost", fault.J4Delegation: "transaction is lost", fault.J5: "still held", fault.J6: "freed under",
	} {
		fault.Set(fault.Plan{Off: []fault.Rule{rule}})
		found := func(err error) bool { return errors.Is(err, errRule) && strings.Contains(err.Error(), want) }
		if _, failures := (scenario{orderly: true}).search(2000, 1, found); len(failures) == 0 {
			t.Errorf("with %s off, no run ended with %q", rule, want)
		} else {
			t.Logf("%s off: %v", rule, failures[0])
		}
	}
}
