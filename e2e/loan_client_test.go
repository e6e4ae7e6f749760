//go:build faults

package e2e

import (
	"testing"

	"paddock/internal/base/fault"
	"paddock/internal/deploy/devcluster"
)

// It isn't parallel, since the plan is that of the whole process.
func TestTheGoClientBorrowsWithNoProxy(t *testing.T) {
	s := startSite(t, devcluster.Config{Coordinators: 1, SimulatedMachines: true})
	fault.Set(fault.Plan{Near: 1})
	defer fault.Set(fault.Plan{})
	s.create("acme", "")
	s.lendsHoweverTheyBegin(s.clientOf(s.URLs()...).Tenant("acme"))
}
