// Package faults breaks clusters of real processes, and checks what their clients saw.
package faults

import (
	"testing"

	"paddock/internal/deploy/devcluster/devtest"
)

func TestMain(m *testing.M) { devtest.Main(m) }
