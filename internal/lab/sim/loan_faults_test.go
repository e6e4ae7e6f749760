//go:build faults

package sim

import (
	"errors"
	"testing"

	"paddock/internal/base/fault"
)

func TestCatchesEachRuleOfLoansSwitchedOff(t *testing.T) {
	defer fault.Set(fault.Plan{})
	for rule, s := range map[fault.Rule]scenario{
		fault.N3Loan:   borrowersFail(borrowerFault{}, 0.02, false),
		fault.N4:       borrowersFail(borrowerFault{}, 0, false),
		fault.H3Return: borrowersFail(borrowerFault{}, 0.02, false),
		fault.H4:       borrowersFail(borrowerFault{cut: true}, 0, false),
		fault.H5:       borrowersFail(borrowerFault{takeover: true}, 0, false),
		fault.H2Own:    borrowersFail(borrowerFault{cut: true, callerFrozen: true}, 0, false),
		fault.H2Caller: borrowersFail(borrowerFault{cut: true, borrowerFrozen: true}, 0, false),
	} {
		fault.Set(fault.Plan{Off: []fault.Rule{rule}})
		if _, failures := s.search(400, 1, func(err error) bool { return errors.Is(err, ErrWrong) }); len(failures) == 0 {
			t.Errorf("no client was given a wrong answer with %s off", rule)
		} else {
			t.Logf("%s off: %v", rule, failures[0])
		}
	}
}
