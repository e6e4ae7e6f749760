//go:build faults

package sim

import (
	"errors"
	"testing"

	"paddock/internal/base/fault"
)

func TestCatchesEachRuleOfReadLeasesSwitchedOff(t *testing.T) {
	defer fault.Set(fault.Plan{})
	for rule, o := range map[fault.Rule]overtaking{
		fault.H1: {}, fault.H1Inherited: {holderFrozen: true, callerFrozen: true}, fault.H2Own: {callerFrozen: true}, fault.H2Caller: {holderFrozen: true},
		fault.H3: {change: (*world).sleepLate}, fault.H5: {},
	} {
		fault.Set(fault.Plan{Off: []fault.Rule{rule}})
		if _, failures := overtaken(o, false).search(200, 1, func(err error) bool { return errors.Is(err, ErrWrong) }); len(failures) == 0 {
			t.Errorf("no client was given a wrong answer with %s off", rule)
		} else {
			t.Logf("%s off: %v", rule, failures[0])
		}
	}
}
