package check

import (
	"math"
	"slices"

	"paddock/internal/lab/verify/history"
)

// checkMigrations checks how many migrations each request found in place: no fewer than had been
// rolled out, or than its tenant had shown before. A tenant that a restore may have left held is excused.
func checkMigrations(r *Report, ops []history.Op) {
	var rollouts []span
	reads, holds := map[string][]span{}, holdsOf(ops)
	for i := range ops {
		op := &ops[i]
		for _, s := range op.Sends {
			switch {
			case (s.Step == history.Migrate || s.Step == history.Spoil) && s.Migrated > 0:
				rollouts = append(rollouts, span{op, s.Start, s.End, math.MaxUint64, uint64(s.Migrated)}) // it finds nothing itself
			case s.Step == history.Schema && s.OK() && s.Migrated < 1:
				r.fail(Migrates, op, "its tenant hasn't taken each once, whole and in order")
			case s.Step == history.Schema && s.OK():
				seen := span{op, s.Start, s.End, uint64(s.Migrated), uint64(s.Migrated)}
				if op.Theme != "" { // a restore or a new tenant starts from an older schema
					seen.to = 0
				}
				if !holds[op.Tenant].mayCover(s) {
					reads[op.Tenant] = append(reads[op.Tenant], seen)
				}
			}
		}
	}
	checkProgress(r, ops, reads)
	checkBehind(r, ops, holds)
	for _, spans := range reads {
		for late, early := range inversions(append(spans, rollouts...)) {
			r.fail(Migrates, late.op, "it found %d in place, after %s had shown %d", late.from, describe(early.op), early.to)
		}
	}
}

// checkProgress checks that the status of migrations counts every lasting tenant that had shown one before.
func checkProgress(r *Report, ops []history.Op, reads map[string][]span) {
	for i := range ops {
		for _, s := range ops[i].Sends {
			if s.Step != history.Progress || !s.OK() {
				continue
			}
			shown := 0
			for _, spans := range reads {
				if slices.ContainsFunc(spans, func(read span) bool { return read.end < s.Start && read.to >= uint64(s.Migrated) }) {
					shown++
				}
			}
			if s.Found < shown {
				r.fail(Migrates, &ops[i], "it gives migration %d to %d tenants, after %d had shown it", s.Migrated, s.Found, shown)
			}
		}
	}
}

// holds has the calls that may hold one tenant before a migration, and those that have released it.
type holds struct{ restores, releases []history.Send }

func holdsOf(ops []history.Op) map[string]holds {
	all := map[string]holds{}
	for _, op := range ops {
		h := all[op.Tenant]
		for _, s := range op.Sends {
			switch {
			case s.Step == history.Restore:
				h.restores = append(h.restores, s)
			case s.Step == history.Migrate && s.OK():
				h.releases = append(h.releases, s)
			}
		}
		all[op.Tenant] = h
	}
	return all
}

// mayCover says whether a restore may have come before the read, with no release between them.
func (h holds) mayCover(read history.Send) bool {
	return slices.ContainsFunc(h.restores, func(restore history.Send) bool {
		released := slices.ContainsFunc(h.releases, func(release history.Send) bool {
			return !restore.Unknown() && restore.End < release.Start && release.End < read.Start
		})
		return restore.Start <= read.End && !released
	})
}
