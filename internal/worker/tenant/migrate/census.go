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

// A Sighting is an open tenant's committed progress, as the writer under one lease knows it.
type Sighting struct {
	Lease    lease.Number `json:"lease"`
	Progress Progress     `json:"progress"`
}

// A census adds up tenants' progress. It never takes an open tenant's from its head, since its log may be ahead.
type census struct {
	api.MigrationStatus
	plan      *Plan
	sightings map[string]Sighting
	unsure    []storage.Entry // tenants whose writers must be asked
	templates *templates
	failed    map[string]uint64 // as [Local.Failures]
}

// Status counts the tenants at each step. It wakes no cold one.
func (f *Fleet) Status(ctx context.Context, after string) (api.MigrationStatus, error) {
	plan, err := f.freshPlan(ctx)
	if err != nil {
		return api.MigrationStatus{}, err
	}
	s, err := f.takeCensus(ctx, plan, after)
	// Whoever goes by a status has read its first page, and doesn't go on while a silent worker may have tenants.
	if err != nil || !plan.exceedsPromise() || after != "" || s.OpenWaiting > 0 || len(s.Silent) > 0 && s.Unknown > 0 {
		return s, err
	}
	if err := f.promise(ctx, plan); err != nil {
		return api.MigrationStatus{}, api.Errorf(api.Unavailable, "noting that the open tenants have their migrations: %v", err)
	}
	return f.takeCensus(ctx, plan, after)
}

func (f *Fleet) takeCensus(ctx context.Context, plan *Plan, after string) (api.MigrationStatus, error) {
	workers, err := f.workers(ctx)
	if err != nil {
		return api.MigrationStatus{}, api.Errorf(api.Unavailable, "%v", err)
	}
	c := newCensus(plan, f.templates(plan))
	c.SweepWaits = sweepWaits(f.Records.Current(), plan)
	c.Rollout, c.sightings = f.poll(ctx, workers, poll{Revision: plan.Revision, Details: true})
	c.Next, err = f.each(ctx, after, within(surveyTime), func(e storage.Entry) { c.list(ctx, e, f.Local) })
	if err != nil {
		return api.MigrationStatus{}, err
	}
	waiting := 0
	for i, told := range f.askWriters(ctx, c.unsure, plan.Revision) {
		if told == nil {
			c.Unknown++
			continue
		}
		c.count(ctx, c.unsure[i], told.Progress)
		if told.Waiting {
			waiting++
		}
	}
	c.OpenWaiting = max(c.OpenWaiting, waiting)           // the poll has counted some of them, unless their workers were silent
	if err := f.noteFailures(ctx, c.failed); err != nil { // their writers may have died before they could
		f.Logger.Warn("can't note that a migration has failed", "err", err)
	}
	return c.MigrationStatus, nil
}

func newCensus(plan *Plan, templates *templates) *census {
	c := &census{plan: plan, templates: templates, failed: map[string]uint64{}}
	c.Failures, c.Held, c.SweepPerS = []api.MigrationResult{}, []api.MigrationResult{}, plan.SweepPerS
	c.Migrations = make([]api.MigrationProgress, len(plan.Steps))
	for i, step := range plan.Steps {
		c.Migrations[i].Migration, c.Migrations[i].Stay = step.Migration, step.Stay
	}
	return c
}

func (c *census) list(ctx context.Context, e storage.Entry, local Local) {
	c.Tenants++
	switch seen, ok := c.sightings[e.Name]; {
	case len(c.plan.Steps) == 0:
	case e.Head.Cold():
		c.count(ctx, e, local.Progress(e.Head))
	case ok && seen.Lease >= e.Head.Lease:
		c.count(ctx, e, seen.Progress)
	default:
		c.unsure = append(c.unsure, e)
	}
}

func (c *census) count(ctx context.Context, e storage.Entry, at Progress) {
	at, err := c.templates.complete(ctx, e, at)
	if err != nil {
		c.Unknown++
		return
	}
	for i := range c.plan.Steps {
		if at.Has(i) {
			c.Migrations[i].Applied++
		}
	}
	result := c.plan.Result(e.Name, at)
	if result.RefusesWrites && at.Level < len(c.Migrations) {
		c.Migrations[at.Level].RefusingWrites++
	}
	switch {
	case result.Error != "":
		c.failed[result.Migration] = c.plan.Steps[at.Level].Attempt
		c.Migrations[at.Level].Failed++
		c.Failures = appendFew(c.Failures, result)
	case result.Held != "":
		c.Migrations[at.Level].Held++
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
func (f *Fleet) askWriters(ctx context.Context, tenants []storage.Entry, revision uint64) []*Told {
	ctx, cancel := context.WithTimeout(ctx, askTime)
	defer cancel()
	told := make([]*Told, len(tenants))
	var asking errgroup.Group
	asking.SetLimit(writersAskedAtOnce)
	for i := 0; i < len(tenants) && ctx.Err() == nil; i++ {
		asking.Go(func() error {
			if at, err := send[Told](ctx, f.Router, tenants[i].Name, Order{Tell: true, Revision: revision}); err == nil {
				told[i] = &at
			}
			return nil
		})
	}
	_ = asking.Wait() // none fails
	return told
}
