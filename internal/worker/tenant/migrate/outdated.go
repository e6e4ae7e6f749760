package migrate

import (
	"fmt"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/base/lease"
)

// A backup has one plan, and some of its copies may be older than that. Such a copy may lack the rollback that came
// before an amendment, and would then pass for having taken the corrected SQL.

// AmendedAfter says whether any step was.
func (p *Plan) AmendedAfter(t time.Time) bool {
	return slices.ContainsFunc(p.Steps, func(s Step) bool { return s.AmendedAt.After(t) })
}

// Outdated returns the progress of a copy that may lack all that happened after until. It is held before the first
// step that it ran, and that has been amended since.
func (p *Plan) Outdated(at Progress, until time.Time) Progress {
	if p.Astray(at) || p.exceededBy(at.Standing) {
		return at
	}
	for i, step := range p.Steps[:at.Level] {
		took, before := p.TookAt(at, i), at.Standing
		if took == 0 || !step.AmendedAt.After(until) {
			continue
		}
		for later := i + 1; later < at.Level; later++ {
			at.ahead = at.ahead.with(later)
		}
		at.Level, at.unsure, at.cleared, at.Failure, at.Attempt = i, true, 0, "", 0
		if at.trail = p.traced(before, at.Standing); i == 0 {
			at.trail = 0
		}
		at.doubt = fmt.Sprintf("it ran %s, which was amended after the backup had copied it: to take the amended one, restore it with --at-txid %d and release it; "+
			"to keep what it has, release it with --has %[1]s", step.Name, took-1)
		return at.held(api.HeldUnclear, i+1)
	}
	return at
}

// CheckCurrent refuses a copy that [Plan.Outdated] would hold, or that ran a step which has other SQL in the plan now, if there is one.
// The copy is of txid, and is refused too if its run of an amended step was undone later.
func (p *Plan) CheckCurrent(at Progress, txid lease.TXID, until time.Time, now *Plan) error {
	has, then := p.Steps[:min(at.Level, len(p.Steps))], at
	then.past = timelineOf(upTo(at.past.entries(), txid))
	for i, step := range has {
		replaced := now != nil && slices.ContainsFunc(now.Steps, func(s Step) bool { return s.Name == step.Name && !sameText(s.SQL, step.SQL) })
		took := p.TookAt(then, i)
		if undone := took != p.TookAt(at, i); took != 0 && (replaced || step.AmendedAt.After(until) || undone && !step.AmendedAt.IsZero()) {
			return fmt.Errorf("that copy ran %s, which has been amended: to take the amended one, add --at-txid %d; "+
				"to keep what it has, add --has %s", step.Name, took-1, has[len(has)-1].Name)
		}
	}
	return nil
}
