//go:build faults

package protocol

import (
	"testing"

	"paddock/internal/base/fault"
)

func TestEachPartOfR1IsNeeded(t *testing.T) {
	defer fault.Set(fault.Plan{})
	for rule, play := range staleReads {
		fault.Set(fault.Plan{Off: []fault.Rule{rule}})
		s, a, other := withTwoTenants(t)
		read := play(s, a, other)
		s.run()
		expect(t, "a stale read without "+string(rule), read, nil)
	}
}
