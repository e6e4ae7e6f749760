package migrate

import (
	"context"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/cluster"
)

// Once an operator is told that no open tenant waits, no request may see an older schema. Until then, a tenant that
// changes writers may go on serving the one that it has. A poll can miss a tenant that is between writers, so the
// promise is first stored, and only made if a later poll finds nobody waiting. A new writer reads it in storage when
// polls already count its tenant. So either it knows of the promise, or the promise isn't made until it is done.

// terms are what decides whether a step is due on a tenant.
type terms struct {
	Paused  bool          `json:"paused,omitempty"`
	Only    *api.Audience `json:"only,omitempty"`
	Attempt uint64        `json:"attempt,omitempty"`
}

// revise edits a step, and keeps the terms on which it was last promised.
func (s *Step) revise(edit func(*Step)) {
	before := terms{s.Paused, s.Only, s.Attempt}
	if edit(s); s.Promised == nil && !s.Paused {
		s.Promised = &before
	}
}

// promised returns the plan that an operator may have been told is in force everywhere.
func (p *Plan) promised() *Plan {
	told := &Plan{Group: p.Group, Steps: slices.Clone(p.Steps)}
	for i := range told.Steps {
		if s := &told.Steps[i]; s.Promised != nil {
			s.Paused, s.Only, s.Attempt = s.Promised.Paused, s.Promised.Only, s.Promised.Attempt
		}
	}
	return told
}

func (p *Plan) exceedsPromise() bool {
	return slices.ContainsFunc(p.Steps, func(s Step) bool { return s.Promised != nil })
}

// Promised returns what reads, from storage, the plan that an operator may have been told is in force everywhere.
func Promised(records *cluster.Records) func(ctx context.Context, group string) (*Plan, error) {
	return func(ctx context.Context, group string) (*Plan, error) {
		r, err := freshRecord(ctx, records)
		if err != nil {
			return nil, err
		}
		plan, err := PlanOf(r, group)
		return plan.promised(), err
	}
}

// promise stores that the plan's steps are promised as they now stand, up to one that is [Plan.failing]. It returns the revision that
// workers must have before anybody is told, and that step's name. A promise alone is no revision, since no tenant has more to do.
func (f *Fleet) promise(ctx context.Context, plan *Plan, seen trial) (revision uint64, failing string, _ error) {
	told := &Plan{Group: plan.Group, Steps: slices.Clone(plan.Steps)}
	news := told.note(seen.failed)
	if i := told.failing(seen); i >= 0 {
		told.Steps, failing = told.Steps[:i], told.Steps[i].Name
	}
	if !news && !told.exceedsPromise() {
		return plan.Revision, failing, nil
	}
	ctx, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	_, err := f.Records.Update(ctx, func(r *cluster.Record) error {
		now, err := PlanOf(r, f.group)
		revised := now.note(seen.failed) || now.Revision != plan.Revision // a pause may have come between
		for i := range min(len(told.Steps), len(now.Steps)) {
			revised = revised || now.Steps[i].failedUnpromised() // its stuck tenants must now refuse writes
			now.Steps[i].Promised = nil
		}
		if revised {
			now.expect(told)
			now.Revision++
		}
		revision = now.Revision
		now.storeIn(r)
		return err
	})
	return revision, failing, err
}

// rollOut has the workers learn of a plan, and waits a little for their open tenants.
func (f *Fleet) rollOut(ctx context.Context, workers []string, plan *Plan) (rollout api.Rollout) {
	var open map[string]OpenProgress
	done := func(p poll) bool {
		rollout, open = f.poll(ctx, workers, p)
		return rollout.OpenWaiting == 0 && len(rollout.Silent) == 0
	}
	// While one worker waited, its tenant may have gone to another that had answered. An early promise would stall that.
	// Or a worker has noted a failure, which is a revision too, so that each open tenant is looked at again.
	again := poll{Revision: plan.Revision, Details: slices.ContainsFunc(plan.Steps, Step.unpromised)}
	for until := time.Now().Add(rolloutWait); ; {
		if !done(poll{Revision: plan.Revision, Wait: time.Until(until)}) || !plan.exceedsPromise() {
			return rollout
		}
		if done(again) {
			break
		}
		if len(rollout.Silent) > 0 || time.Now().After(until) {
			return rollout
		}
	}
	var seen trial
	for _, openProgress := range open {
		seen.add(plan, openProgress.Progress)
	}
	revision, failing, err := f.promise(ctx, plan, seen)
	if err == nil {
		workers, err = f.workers(ctx) // one may have started meanwhile
	}
	if err != nil {
		f.Logger.Warn("can't note that the open tenants have their migrations", "err", err)
		return api.Rollout{OpenWaiting: 1} // for all that is known
	}
	done(poll{Revision: revision, Wait: rolloutWait})
	rollout.FailedEverywhere, rollout.HeldBy = failing, failing
	return rollout
}
