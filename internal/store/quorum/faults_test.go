//go:build faults

package quorum_test

import (
	"testing"

	"paddock/internal/base/fault"
)

func TestASlowReadIsWrongWithV3SwitchedOff(t *testing.T) {
	defer fault.Set(fault.Plan{})
	if fault.Set(fault.Plan{Off: []fault.Rule{fault.V3}}); !slowReadMissesTheHead(t) {
		t.Error("the read was right")
	}
}
