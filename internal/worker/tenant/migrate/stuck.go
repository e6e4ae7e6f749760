package migrate

import (
	"context"
	"path"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
)

// A tenant's head says whether it is stuck, but only a scan of all heads would find one that has gone cold.
// So the first failure of each attempt at a step is noted in the plan too, where the status sees it.

// Stuck returns the names of the migrations that have failed on some tenant since they were last retried.
// It counts the workers' failures too, as [Local.Failures] gives them, since they take a second to reach the plan.
func (p *Plan) Stuck(workers ...map[string]uint64) (names []string) {
	for _, s := range p.Steps {
		if s.Failures > s.Attempt || slices.ContainsFunc(workers, func(failures map[string]uint64) bool { return p.hasNews(s, failures) }) {
			names = append(names, s.Name)
		}
	}
	return names
}

// Key tells one of the plan's steps from those of all groups.
func (p *Plan) Key(s Step) string { return path.Join(p.Group, s.Name) }

// hasNews says whether failures has one of the step that is neither noted nor retried.
func (p *Plan) hasNews(s Step, failures map[string]uint64) bool {
	attempt, failed := failures[p.Key(s)]
	return failed && attempt >= max(s.Attempt, s.Failures)
}

// noteFailures puts failures, as [Local.Failures] gives them, into the plan, unless they are there or have been retried.
func (f *Fleet) noteFailures(ctx context.Context, failures map[string]uint64) error {
	if len(failures) == 0 {
		return nil
	}
	plan, err := PlanOf(f.Records.Current(), f.group)
	isNews := func(s Step) bool { return plan.hasNews(s, failures) }
	if err != nil || !slices.ContainsFunc(plan.Steps, isNews) {
		return err
	}
	_, err = f.store(ctx, func(p *Plan) error {
		p.note(failures)
		return nil
	})
	return err
}

func (p *Plan) note(failures map[string]uint64) (news bool) {
	for i, s := range p.Steps {
		if p.hasNews(s, failures) {
			p.Steps[i].Failures, news = failures[p.Key(s)]+1, true
		}
	}
	return news
}

// recount looks whether the noted failures still have a stuck tenant.
func (f *Fleet) recount(ctx context.Context) error {
	plan, err := f.freshPlan(ctx)
	if err != nil || len(plan.Stuck()) == 0 {
		return err
	}
	c, err := f.takeProgressCount(ctx, plan, "")
	if err == nil {
		f.forgetFailures(ctx, c)
	}
	return err
}

// forgetFailures retries the steps whose stuck tenants are all gone, as by a deletion, and says whether it did.
// The progress count must have begun at the first tenant.
func (f *Fleet) forgetFailures(ctx context.Context, c *progressCount) bool {
	var gone []int
	for i, s := range c.plan.Steps {
		if s.Failures > s.Attempt && c.Migrations[i].Failed == 0 {
			gone = append(gone, i)
		}
	}
	if len(gone) == 0 || c.Next != "" || c.Unknown > 0 || len(c.Unreadable) > 0 {
		return false
	}
	_, err := f.store(ctx, func(p *Plan) error {
		for _, i := range gone {
			p.Steps[i].Attempt = max(p.Steps[i].Attempt, c.plan.Steps[i].Attempt+1)
		}
		return nil
	})
	if err != nil {
		f.Logger.Warn("can't note that a migration has no stuck tenant left", "err", err)
	}
	return err == nil
}

// Collectors returns the gauges of migrations that wait for an operator.
func (f *Fleet) Collectors() []prometheus.Collector {
	unconfirmed := prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "paddock_migrations_unconfirmed", Help: "1 while no tenant takes a migration, since storage may have gone back. See `paddock migrate confirm`.",
	}, func() float64 {
		if r := f.Records.Current(); r.Unconfirmed() && slices.ContainsFunc(Plans(r), func(p *Plan) bool { return p.Unconfirmed }) {
			return 1
		}
		return 0
	})
	return []prometheus.Collector{unconfirmed, prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "paddock_migrations_stuck", Help: "Migrations that have failed on some tenant of the cluster since they were last retried.",
	}, func() float64 {
		stuck := 0
		for _, plan := range Plans(f.Records.Current()) {
			stuck += len(plan.Stuck())
		}
		return float64(stuck)
	})}
}
