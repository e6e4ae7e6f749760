// Package trials breaks clusters of real processes, and checks what their clients saw.
//
// A cluster under traffic takes about a core, and the bounds on time don't hold on a starved machine. Go
// starts packages in order of name, so this one comes last, and has a small machine to itself.
package trials

import (
	"testing"

	"paddock/internal/deploy/devcluster/devtest"
)

func TestMain(m *testing.M) { devtest.Main(m) }
