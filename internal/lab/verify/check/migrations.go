package check

import (
	"math"

	"paddock/internal/lab/verify/history"
)

// checkMigrations checks how many migrations each request found in place: no fewer than had been
// rolled out, or than its tenant had shown before.
func checkMigrations(r *Report, ops []history.Op) {
	var rollouts []span
	reads := map[string][]span{}
	for i := range ops {
		op := &ops[i]
		for _, s := range op.Sends {
			switch {
			case s.Step == history.Migrate && s.Migrated > 0:
				rollouts = append(rollouts, span{op, s.Start, s.End, math.MaxUint64, uint64(s.Migrated)}) // it finds nothing itself
			case s.Step == history.Schema && s.OK() && s.Migrated < 1:
				r.fail(Migrates, op, "its tenant hasn't taken each once, whole and in order")
			case s.Step == history.Schema && s.OK():
				seen := span{op, s.Start, s.End, uint64(s.Migrated), uint64(s.Migrated)}
				if op.Theme != "" { // a restore or a new tenant starts from an older schema
					seen.to = 0
				}
				reads[op.Tenant] = append(reads[op.Tenant], seen)
			}
		}
	}
	for _, spans := range reads {
		for late, early := range inversions(append(spans, rollouts...)) {
			r.fail(Migrates, late.op, "it found %d in place, after %s had shown %d", late.from, describe(early.op), early.to)
		}
	}
}
