package migrate

import (
	"context"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/cluster"
)

// The plans live in storage, and go back with it. Nothing in an old plan shows that it lacks an amendment, a rollback or a pause.
// So once the record may have gone back, no tenant takes a step until the operator has confirmed that the plans are current.
// A plan may also have lost a whole step, on which the application counts, and which would later convert what that writes.
// So all writes wait too, if the record is [cluster.Record.Halted], and the operator adds such steps before confirming.
// One word covers all groups, since the record may also have lost a whole group.

// checkWait bounds [Fleet.tryCheck].
const checkWait = time.Second

// Supersedes says whether the plan is later than another of its group. It becomes unconfirmed within a revision, and confirmed by a new one.
func (p *Plan) Supersedes(old *Plan) bool {
	return p.Revision > old.Revision || p.Revision == old.Revision && (p.Unconfirmed && !old.Unconfirmed || p.Halted && !old.Halted)
}

// AwaitsConfirmation says whether nothing else keeps a tenant from its next step. That may have been promised in the lost history.
func (p *Plan) AwaitsConfirmation(tenant string, at Progress) bool {
	if !p.Unconfirmed {
		return false
	}
	_, due := p.For(tenant).nextIfConfirmed(at)
	return due
}

// releasesMoreThan says whether an edit lets a step reach further tenants. In an unconfirmed plan that would stop their writes, if they still take any.
func (p *Plan) releasesMoreThan(before []Step) bool {
	before = (&Plan{Steps: before}).Released()
	for i, s := range p.Released() {
		if i >= len(before) {
			return true
		}
		isNew := func(tenant string) bool { return !before[i].reaches(tenant) }
		if was := before[i].Only; was != nil && (s.Only == nil || s.Only.Percent > was.Percent || slices.ContainsFunc(s.Only.Tenants, isNew)) {
			return true
		}
	}
	return false
}

// tryCheck lets an operator learn that the plans are unconfirmed before any tenant does. Each writer checks for itself,
// so a failure holds up nothing, such as a pause.
func (f *Fleet) tryCheck(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, checkWait)
	defer cancel()
	_ = f.CheckRecord(ctx)
}

// Confirm takes the operator's word that the plans of all groups are current. It returns once the workers have heard.
func (f *Fleet) Confirm(ctx context.Context) (api.Rollout, error) {
	ctx, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	if err := f.CheckRecord(ctx); err != nil { // or else the next tenant would raise the same doubt
		return api.Rollout{}, api.Errorf(api.Unavailable, "nothing was confirmed: %v", err)
	}
	r, err := f.Records.Update(ctx, func(r *cluster.Record) error { confirm(r); return nil })
	if err != nil {
		return api.Rollout{}, err
	}
	workers, err := f.workers(ctx)
	if err != nil {
		return api.Rollout{}, api.Errorf(api.OutcomeUnknown, "the confirmation is stored, but no worker has been told, so send it again: %v", err)
	}
	var told api.Rollout
	if plans := Plans(r); len(plans) > 0 { // any plan's revision has a worker read the whole record
		i := max(0, slices.IndexFunc(plans, func(p *Plan) bool { return len(p.Steps) > 0 }))
		told, _ = f.in(plans[i].Group).poll(ctx, workers, poll{Revision: plans[i].Revision})
	}
	return api.Rollout{Silent: told.Silent}, nil
}

// confirm keeps the tenants that awaited it from writing until they have caught up. A step that has only failed reaches none of them.
func confirm(r *cluster.Record) {
	for _, plan := range Plans(r) {
		if !plan.Unconfirmed {
			continue
		}
		awaited := &Plan{Steps: plan.Steps}
		if i := plan.failing(trial{}); i >= 0 {
			awaited.Steps = plan.Steps[:i]
		}
		plan.expect(plan.promised())
		plan.expect(awaited)
		plan.Revision++
		plan.storeIn(r)
	}
	r.Confirm()
}
