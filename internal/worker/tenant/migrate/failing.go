package migrate

import "slices"

// A mistake in a step's SQL leaves every tenant stuck, and that must not stop the writes of a whole fleet. So a step that has
// failed, and that no tenant has taken, isn't promised: the operator is told of the failure instead. No application can then count
// on the step, and the tenants that are stuck on it go on taking writes, like those that wait for their turn.
//
// Workers don't hear of an ordinary promise, so a step that looks unpromised to one may not be. They go by a noted failure instead:
// the revision that notes it has every earlier promise, and any later promise is a revision too.

// unpromised says whether nobody has been told that the step is in force, on any tenant.
func (s Step) unpromised() bool { return s.Promised != nil && s.Promised.Paused && s.Expected == nil }

func (s Step) failedUnpromised() bool { return s.unpromised() && s.Failures > s.Attempt }

// Unsettled says whether a tenant is stuck, and only the revision that notes its failure will tell whether it is [Plan.Behind].
func (p *Plan) Unsettled(at Progress) bool {
	return p.Failed(at) && p.Steps[at.Level].unpromised() && !p.Steps[at.Level].failedUnpromised()
}

// excused says whether a tenant's next step has failed on it, and yet no application can count on that step.
func (p *Plan) excused(at Progress) bool {
	return at.hold == "" && p.Steps[at.Level].unpromised() && !p.Unsettled(at)
}

// A trial is how the steps have fared on some tenants.
type trial struct {
	taken  int               // the most that one of them has
	failed map[string]uint64 // as [Local.Failures]
}

func (t *trial) add(p *Plan, at Progress) {
	t.taken = max(t.taken, at.Level)
	if !p.Failed(at) {
		return
	}
	if t.failed == nil {
		t.failed = map[string]uint64{}
	}
	t.failed[p.Key(p.Steps[at.Level])] = p.Steps[at.Level].Attempt
}

// failing returns the index of the first unpromised step that has failed and that none of those tenants has taken, or -1.
func (p *Plan) failing(seen trial) int {
	taken := min(seen.taken, len(p.Steps))
	if i := slices.IndexFunc(p.Steps[taken:], Step.failedUnpromised); i >= 0 {
		return taken + i
	}
	return -1
}
