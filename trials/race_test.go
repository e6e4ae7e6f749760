//go:build race

package trials

import (
	"testing"
	"time"

	"paddock/internal/lab/verify"
	"paddock/internal/lab/verify/nemesis"
)

// The race detector's reports in the nodes' logs break a promise of safety. It slows the nodes down
// tenfold, so the bounds on time are left to the other tests.
func TestNodesHaveNoDataRace(t *testing.T) {
	tr := startTrial(t, verify.Config{Tenants: 9, Episodes: 2, Disposable: true, Cluster: restless(4)})
	tr.Start(lightTraffic)
	tr.check(tr.n.Run(t.Context(), nemesis.Schedule{Seed: 1, For: 90 * time.Second, Longest: 3 * time.Second}))
	if report := tr.report(); !report.Safe() {
		t.Fatal("\n", report)
	}
}

func TestWarmStandbysHaveNoDataRace(t *testing.T) {
	if report := harmALargeTenant(t).report(); !report.Safe() {
		t.Fatal("\n", report)
	}
}
