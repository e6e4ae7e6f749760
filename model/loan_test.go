package main

import (
	"slices"
	"testing"
)

// Rules that allowed nothing would break no promise either.

func reachable[S comparable](m model[S], goal func(*S) bool) bool {
	return slices.ContainsFunc(m.initial(), func(from S) bool {
		return reaches(m, from, func(_, _ *S) bool { return true }, goal)
	})
}

var alwaysFull = variants{fullHeads: fullHeads{full: true}}

func TestALoanCanCommit(t *testing.T) {
	commits := func(s *loanState) bool { return has(s.kinds(s.shown, 0), borrowed) }
	for name, c := range map[string]struct {
		base workerModel
		goal func(*loanState) bool
	}{
		"under a full head": {workerModel{leases: 1, records: 1, variants: alwaysFull}, commits},
		"after a record that took no turn": {workerModel{leases: 1, records: 2}, func(s *loanState) bool {
			return commits(s) && s.loan[0].snapshot == 0 && s.record[1][0] == onlyReceipt
		}},
		"after a change of standbys": {workerModel{leases: 2, records: 1, steady: everyone}, func(s *loanState) bool {
			return commits(s) && s.record[2][0] == borrowed && s.loan[0].tenure == 1 && s.lease[2].members == 0b011
		}},
	} {
		if !reachable(&loanModel{base: c.base, loans: 1}, c.goal) {
			t.Errorf("no loan commits %s", name)
		}
	}
}

func TestAReadLeaseCanBeHeld(t *testing.T) {
	two := workerModel{leases: 2, steady: everyone}
	for name, c := range map[string]struct {
		base workerModel
		goal func(*readLeaseState) bool
	}{
		"is held under a full head": {workerModel{leases: 1, variants: alwaysFull}, func(s *readLeaseState) bool {
			return s.held.lease == 1 && s.lease[1].variant.bound
		}},
		"is held after a change of standbys": {two, func(s *readLeaseState) bool { return s.held.lease == 2 }},
		"delays a takeover":                  {two, func(s *readLeaseState) bool { return s.held.lease == 1 && s.wait[2] > 0 }},
	} {
		for _, holders := range []uint8{1, theStandbys} {
			if !reachable(&readLeaseModel{base: c.base, holders: holders, ticks: 1}, c.goal) {
				t.Errorf("no read lease of workers %03b %s", holders, name)
			}
		}
	}
}
