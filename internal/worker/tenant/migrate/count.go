package migrate

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

// askTime is how long a status waits for the writers that no report has spoken for.
const askTime = 2 * time.Second

// An OpenProgress is an open tenant's committed progress, as the writer under one lease knows it.
type OpenProgress struct {
	Lease    lease.Number `json:"lease"`
	Progress Progress     `json:"progress"`
}

// A progressCount adds up tenants' progress. It never takes an open tenant's from its head, since its log may be ahead.
type progressCount struct {
	api.MigrationStatus
	plan      *Plan
	open      map[string]OpenProgress
	unsure    []storage.Entry     // tenants whose writers must be asked
	sought    func(Progress) bool // may be nil
	found     string              // the first tenant that is sought
	templates *templates
	seen      trial
}

// Status counts the tenants at each step. It wakes no cold one.
func (f *Fleet) Status(ctx context.Context, after string) (api.MigrationStatus, error) {
	s, err := f.status(ctx, after)
	if err != nil || s.Astray == 0 {
		return s, err
	}
	plan, err := f.freshPlan(ctx)
	if err == nil && len(plan.Steps) > len(s.Migrations) { // they have only taken a step that was added meanwhile
		return f.Status(ctx, after)
	}
	return s, err
}

func (f *Fleet) status(ctx context.Context, after string) (api.MigrationStatus, error) {
	f.tryCheck(ctx)
	plan, err := f.freshPlan(ctx)
	if err != nil {
		return api.MigrationStatus{}, err
	}
	c, err := f.takeProgressCount(ctx, plan, after)
	if err != nil {
		return api.MigrationStatus{}, err
	}
	if after == "" && f.forgetFailures(ctx, c) {
		return f.Status(ctx, after)
	}
	// Whoever goes by a status has read its first page, and doesn't go on while a silent worker may have tenants.
	if !plan.exceedsPromise() || after != "" || c.OpenWaiting > 0 || len(c.Silent) > 0 && c.Unknown > 0 {
		return c.MigrationStatus, nil
	}
	revision, failing, err := f.promise(ctx, plan, c.seen)
	if err == nil && revision != plan.Revision {
		return f.Status(ctx, after) // whose counts must be of the new revision
	}
	if err != nil {
		return api.MigrationStatus{}, api.Errorf(api.Unavailable, "noting that the open tenants have their migrations: %v", err)
	}
	if c, err = f.takeProgressCount(ctx, plan, after); err != nil {
		return api.MigrationStatus{}, err
	}
	c.FailedEverywhere = failing
	return c.MigrationStatus, nil
}

func (f *Fleet) takeProgressCount(ctx context.Context, plan *Plan, after string) (*progressCount, error) {
	c := newProgressCount(plan, f.templates(plan))
	return c, f.fill(ctx, c, after)
}

func (f *Fleet) fill(ctx context.Context, c *progressCount, after string) error {
	workers, err := f.workers(ctx)
	if err != nil {
		return api.Errorf(api.Unavailable, "%v", err)
	}
	plan := c.plan
	c.SweepWaits, c.Unconfirmed = sweepWaits(plan), plan.Unconfirmed
	c.Rollout, c.open = f.poll(ctx, workers, poll{Revision: plan.Revision, Details: true})
	c.Next, err = f.each(ctx, after, within(surveyTime), func(e storage.Entry) { c.list(ctx, e, f.Local) })
	if err != nil {
		return err
	}
	waiting := 0
	for i, told := range f.askWriters(ctx, c.unsure, plan) {
		if told == nil {
			c.Unknown++
			continue
		}
		c.count(ctx, c.unsure[i], told.Progress)
		if told.Waiting {
			waiting++
		}
	}
	c.OpenWaiting = max(c.OpenWaiting, waiting)                // the poll has counted some of them, unless their workers were silent
	if err := f.noteFailures(ctx, c.seen.failed); err != nil { // their writers may have died before they could
		f.Logger.Warn("can't note that a migration has failed", "err", err)
	}
	return nil
}

func newProgressCount(plan *Plan, templates *templates) *progressCount {
	c := &progressCount{plan: plan, templates: templates}
	c.Failures, c.Held, c.SweepPerS = []api.MigrationResult{}, []api.MigrationResult{}, plan.SweepPerS
	c.Migrations = make([]api.MigrationProgress, len(plan.Steps))
	for i, step := range plan.Steps {
		c.Migrations[i].Migration, c.Migrations[i].Stay = step.Migration, step.Stay
	}
	return c
}

func (c *progressCount) list(ctx context.Context, e storage.Entry, local Local) {
	seen, sighted := c.open[e.Name]
	if e.Unreadable && !sighted {
		c.Unreadable = append(c.Unreadable, e.Name)
		if len(c.Silent) > 0 { // or else it is cold, or its writer has answered the poll
			c.Tenants, c.Unknown = c.Tenants+1, c.Unknown+1
		}
		return
	}
	c.Tenants++
	switch {
	case len(c.plan.Steps) == 0:
	case e.Unreadable:
		c.count(ctx, e, seen.Progress)
	case e.Head.Cold() && c.plan.Astray(local.Progress(e.Head)): // which it may no longer be
		c.unsure = append(c.unsure, e)
	case e.Head.Cold():
		c.count(ctx, e, local.Progress(e.Head))
	case sighted && seen.Lease >= e.Head.Lease:
		c.count(ctx, e, seen.Progress)
	default:
		c.unsure = append(c.unsure, e)
	}
}

func (c *progressCount) count(ctx context.Context, e storage.Entry, at Progress) {
	at, err := c.templates.complete(ctx, e, at)
	if err != nil {
		c.Unknown++
		return
	}
	if c.plan.exceededBy(at.Standing) || c.plan.Astray(at) {
		last := &c.Migrations[len(c.Migrations)-1]
		c.Astray++
		c.Held = appendFew(c.Held, api.MigrationResult{
			Tenant: e.Name, Migration: last.Name, Held: api.HeldAstray, Why: whyAstray, RefusesWrites: !c.plan.exceededBy(at.Standing),
		})
		return
	}
	differs := c.plan.differs(at)
	for i := range c.plan.Steps {
		if at.Has(i) && !c.plan.Steps[i].rejects(at.versionTags) && !differs {
			c.Migrations[i].Applied++
		}
	}
	if c.found == "" && c.sought != nil && c.sought(at) {
		c.found = e.Name
	}
	c.seen.add(c.plan, at)
	result, next := c.plan.Result(e.Name, at), c.plan.Sound(at)
	if result.RefusesWrites && next < len(c.Migrations) {
		c.Migrations[next].RefusingWrites++
	}
	switch {
	case result.Error != "":
		c.Migrations[next].Failed++
		c.Failures = appendFew(c.Failures, result)
	case result.Held != "":
		c.Migrations[next].Held++
		c.Held = appendFew(c.Held, result)
	}
}

func appendFew(results []api.MigrationResult, r api.MigrationResult) []api.MigrationResult {
	if len(results) >= maxNamed {
		return results
	}
	return append(results, r)
}

// askWriters returns each tenant's progress, or nil if its writer hasn't told in time. A writer that lacks the
// revision doesn't tell, since it goes on serving an old schema. One that is gone is replaced by the asking.
// A cold tenant's stored tables speak for it.
func (f *Fleet) askWriters(ctx context.Context, tenants []storage.Entry, plan *Plan) []*Told {
	ctx, cancel := context.WithTimeout(ctx, askTime)
	defer cancel()
	told := make([]*Told, len(tenants))
	var asking errgroup.Group
	asking.SetLimit(writersAskedAtOnce)
	for i := 0; i < len(tenants) && ctx.Err() == nil; i++ {
		asking.Go(func() error {
			if e := tenants[i]; e.Head.Cold() {
				told[i] = &Told{Progress: f.Local.Progress(e.Head)}
				if at, err := f.Local.Inspect(ctx, e.Name, e.Head, plan); err == nil {
					told[i].Progress = at
				}
			} else if at, err := send[Told](ctx, f, e.Name, Order{Tell: true, Revision: plan.Revision}); err == nil {
				told[i] = &at
			}
			return nil
		})
	}
	_ = asking.Wait() // none fails
	return told
}
