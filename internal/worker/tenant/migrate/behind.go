package migrate

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"paddock/api"
)

// Once an operator has been told that a step is in force, an application may be deployed that counts on it. What that
// writes to a tenant without the step is in the step's units, and the step would later convert it a second time.
// So a tenant that is behind takes none of its application's writes, unless an operator has said that it stays behind.

// Behind says whether the tenant lacks a step that its application may count on.
func (p *Plan) Behind(tenant string, at Progress) bool {
	if p.Halted || at.Frozen() || at.hold == api.HeldAstray || p.outdated(at) >= 0 || p.AwaitsConfirmation(tenant, at) {
		return true
	}
	next := at.Level
	if at.hold == api.HeldStay {
		next = at.until
	}
	switch {
	case next >= len(p.Steps):
		return false
	case p.Steps[next].expects(tenant):
		return true
	case at.hold == "" && at.Failure == "": // it waits for its turn, or for the step to reach it
		return false
	case p.excused(at):
		return false
	case at.hold == api.HeldStay || at.hold == api.HeldUnclear && !strings.Contains(at.doubt, toolApplied): // which may be about a step that no tenant has yet
		return next < len(p.For(tenant).Released())
	}
	return !slices.ContainsFunc(p.Steps[:next+1], func(s Step) bool { return s.Stay })
}

// Remedy says why a tenant that is behind, and has no step to take now, refuses writes, and what ends that.
func (p *Plan) Remedy(tenant string, at Progress) string {
	release := "`paddock migrate release " + tenant
	if old := p.outdated(at); old >= 0 {
		return "the tenant takes no write, since " + p.whyOutdated(tenant, at, old)
	}
	if at.Frozen() {
		return "the tenant was imported from a file that doesn't say for certain which migrations it has; " +
			"it takes no write until " + release + " --has NAME` names the last that it has, or " + api.HasNone
	}
	if at.hold == api.HeldAstray {
		return "the tenant takes no write, since " + whyAstray
	}
	if p.AwaitsConfirmation(tenant, at) {
		return "the tenant lacks the migration " + p.Steps[at.Level].Name + ", and takes neither that nor any SQL of its application's, since " + api.WhyUnconfirmed
	}
	if p.Halted {
		return "the tenant takes no write that a lost migration could later change, since " + api.WhyUnconfirmed
	}
	name := p.Steps[at.Level].Name
	if at.unsure {
		release += " --has NAME"
	}
	why, cure := "which is paused or isn't rolled out to it", "`"+p.Command()+" resume "+name+"` or `roll-out`"
	if at.Held() != "" {
		why, cure = "before which it is held as "+string(at.Held()), release+"`"
	} else if p.Failed(at) {
		why, cure = "which has failed on it", "a repair with the admin token and `"+p.Command()+" retry "+name+"`"
	}
	return fmt.Sprintf("the tenant lacks the migration %s, %s, so it takes no write that the migration could later change. "+
		"It catches up after %s. If its application does without that migration, %s --stay` lets it write", name, why, cure, release)
}

// Stay returns the progress of a tenant whose application does without the steps that it lacks now. That says
// nothing of any step that reaches it later.
func (p *Plan) Stay(tenant string, at Progress) Progress {
	until := max(len(p.For(tenant).Released()), min(at.Level+1, len(p.Steps)))
	for until < len(p.Steps) && p.Steps[until].expects(tenant) {
		until++
	}
	at.Failure, at.Attempt = "", 0
	return at.held(api.HeldStay, until)
}

// Stay pauses a migration, and takes the operator's word that no application counts on it or on any later one.
func (f *Fleet) Stay(ctx context.Context, name string) (api.Rollout, error) {
	return f.change(ctx, func(p *Plan) error { return p.stay(name) })
}

func (p *Plan) stay(name string) error {
	i, err := p.index(name)
	if err != nil {
		return err
	}
	p.Steps[i].Paused, p.Steps[i].Stay, p.Steps[i].Promised = true, true, nil
	for ; i < len(p.Steps); i++ {
		p.Steps[i].Expected = nil
	}
	return nil
}

func (s Step) expects(tenant string) bool { return s.Expected != nil && includes(s.Expected, tenant) }

// expect notes whom the steps reach in a plan that has been promised, so that no pause or smaller audience forgets it.
func (p *Plan) expect(promised *Plan) {
	reached := &api.Audience{Percent: 100}
	for i, s := range promised.Released() {
		if i >= len(p.Steps) || p.Steps[i].Stay {
			return
		}
		reached = intersection(reached, s.Only)
		p.Steps[i].Expected = union(reached, p.Steps[i].Expected)
	}
}

// intersection returns the tenants of both audiences. A nil b is everybody.
func intersection(a, b *api.Audience) *api.Audience {
	if b == nil {
		return a
	}
	return merge(a, b, min(a.Percent, b.Percent), func(tenant string) bool { return includes(a, tenant) && includes(b, tenant) })
}

// union returns the tenants of either audience. A nil b is nobody.
func union(a, b *api.Audience) *api.Audience {
	if b == nil {
		return a
	}
	return merge(a, b, max(a.Percent, b.Percent), func(string) bool { return true })
}

func merge(a, b *api.Audience, percent float64, keep func(tenant string) bool) *api.Audience {
	listed := slices.Compact(slices.Sorted(slices.Values(slices.Concat(a.Tenants, b.Tenants))))
	listed = slices.DeleteFunc(listed, func(tenant string) bool { return inShare(percent, tenant) || !keep(tenant) })
	return &api.Audience{Percent: percent, Tenants: listed}
}
