package main

import (
	"strings"
	"testing"

	"paddock/internal/deploy/devcluster/devtest"
)

// The cases with larger tables take minutes on two cores: go run ./model checks them.
const quickBits = 23

// The cases with larger tables take seconds each.
const instantBits = 20

func TestQuickCases(t *testing.T) {
	for _, c := range allCases() {
		if c.bits > quickBits {
			continue
		}
		t.Run(c.name, func(t *testing.T) {
			if c.bits > instantBits {
				devtest.Long(t)
			}
			if r := c.run(); !c.passes(r) {
				t.Errorf("after %d states: %s\n%s", r.states, r.verdict(), strings.Join(r.trace, "\n"))
			}
		})
	}
}
