// Package faults breaks clusters of real processes, and checks what their clients saw.
package faults

import (
	"testing"

	"paddock/internal/deploy/devcluster/devtest"
)

// A cluster under traffic takes about a core, so -parallel keeps its default. Beside package e2e's
// clusters it would be starved, and the bounds on time don't hold on such a machine.
func TestMain(m *testing.M) {
	devtest.TakeTurn()
	devtest.Main(m)
}
