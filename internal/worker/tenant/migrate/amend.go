package migrate

import (
	"context"

	"paddock/api"
	"paddock/internal/base/level"
)

// Amend replaces a migration's SQL for the tenants that haven't taken it, and retries those on which it failed. With empty
// SQL, they take it without any change. Unless the operator keeps the earlier version, it counts as rolled back.
func (f *Fleet) Amend(ctx context.Context, name string, m api.Amendment) (api.Rollout, error) {
	switch {
	case m.SQL == nil:
		return api.Rollout{}, api.Errorf(api.BadRequest, `an amendment needs "sql", which is empty to withdraw the migration`)
	case m.Name != "" && m.Name != name:
		return api.Rollout{}, api.Errorf(api.BadRequest, "an amendment can't rename a migration")
	}
	ctx, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	sql, err := upHalf(*m.SQL)
	if err == nil {
		err = checkWhole(name, sql)
	}
	var rollback versionTag
	if err == nil && !m.Keep {
		rollback, err = newRollback(), f.checkUntaken(ctx, name, sql)
	}
	if err != nil {
		return api.Rollout{}, err
	}
	return f.change(ctx, func(p *Plan) error {
		i, err := p.index(name)
		if err == nil {
			p.amend(i, sql, rollback)
		}
		return err
	})
}

// checkUntaken refuses an amendment that would hold tenants which no rollback has concerned. It only guards their
// availability: one that it misses, as in a fleet too large for one progress count, is held.
func (f *Fleet) checkUntaken(ctx context.Context, name, sql string) error {
	plan, err := f.freshPlan(ctx)
	if err != nil {
		return err
	}
	i, err := plan.index(name)
	if err != nil || sameText(plan.Steps[i].SQL, sql) {
		return err
	}
	// Content may have the new version already, if storage has lost this very amendment.
	wouldBeHeld := func(at Progress) bool { return plan.stands(at, i) && !at.versionTags.has(versionOf(name, sql)) }
	c := newProgressCount(plan, f.templates(plan))
	c.sought = wouldBeHeld
	if err := f.fill(ctx, c, ""); err != nil {
		return err
	}
	templates, err := c.templates.having(ctx, wouldBeHeld)
	const choice = "If what it did is right, amend it with --keep. If not, first run `paddock migrate roll-back %[2]s`"
	switch {
	case c.found != "":
		return api.Errorf(api.Conflict, "nothing was amended, since tenants such as %s have taken %s. "+choice, c.found, name)
	case len(templates) > 0:
		return api.Errorf(api.Conflict, "nothing was amended, since new tenants of the template %s start out with %s. "+choice, templates[0], name)
	case c.Unknown > 0:
		return api.Errorf(api.Unavailable, "nothing was amended, since the writers of %d tenants didn't say in time whether those have taken %s: try again", c.Unknown, name)
	}
	return err
}

// amend replaces a step's SQL. Given a rollback's version tag, it also rejects every earlier version.
func (p *Plan) amend(step int, sql string, rollback versionTag) {
	s := &p.Steps[step]
	if !sameText(s.SQL, sql) {
		s.Amendments, s.Version, s.Strict = s.Amendments+1, versionOf(s.Name, sql), true
		s.Mindful = level.Has(level.Fifth)
		if rollback != 0 {
			s.Rollback = rollback
		}
		// A plan of an earlier release may have counted on its first step to fail on the tenants that have it.
		p.Scope.Wary = p.Scope.Wary || step == 0 && p.Baseline.Has != api.HasNone
	}
	s.revise(func(s *Step) { s.Was, s.SQL, s.Attempt = s.file().Traits(), sql, s.Attempt+1 })
}
