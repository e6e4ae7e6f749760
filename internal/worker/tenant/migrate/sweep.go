package migrate

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/pulse"
)

const (
	minSweepPerS = 0.1
	maxSweepPerS = 10_000
)

// Run looks after the plans of all groups, each apart, so that a long sweep of one holds up no other.
func (f *Fleet) Run(ctx context.Context) {
	var tending sync.WaitGroup
	defer tending.Wait()
	tended := map[string]bool{}
	for ok := true; ok; ok = ctxtime.Sleep(ctx, time.Second) {
		for _, group := range groupsOf(f.Records.Current()) {
			if !tended[group] {
				tended[group] = true
				tending.Go(func() { f.in(group).tend(ctx) })
			}
		}
	}
}

// tend reports failures, and sweeps cold tenants whenever the plan asks for it and this worker is the sweeper. It keeps no
// position: whoever takes over starts again, and the heads show what is done.
func (f *Fleet) tend(ctx context.Context) {
	for range pulse.Every(ctx, time.Second) {
		if err := f.noteFailures(ctx, f.Local.Failures()); err != nil && ctx.Err() == nil {
			f.Logger.Warn("can't note that a migration has failed; will try again", "err", err)
		}
		if f.Local.DeletedStuck(f.group) {
			if err := f.recount(ctx); err != nil && ctx.Err() == nil {
				f.Logger.Warn("can't tell whether any tenant is still stuck; `paddock migrate status` looks again", "err", err)
			}
		}
		if !f.Sweeper() {
			continue
		}
		if err := f.sweep(ctx); err != nil && ctx.Err() == nil {
			f.Logger.Warn("the sweep of migrations will start again", "err", err)
		}
	}
}

// sweepWaits says why the plan's sweep makes no pass for now, or "".
func sweepWaits(plan *Plan) string {
	switch released := len(plan.Released()); {
	case plan.SweepPerS == 0:
	case plan.Unconfirmed:
		return "the migrations are unconfirmed"
	case released < len(plan.Steps):
		return plan.Steps[released].Name + " is paused"
	}
	return ""
}

// sweep makes one pass, and ends the plan's sweep once it has reached every tenant.
func (f *Fleet) sweep(ctx context.Context) error {
	record := f.Records.Current()
	plan, err := PlanOf(record, f.group)
	if err != nil || plan.SweepPerS == 0 || sweepWaits(plan) != "" {
		return err
	}
	running, stop := context.WithCancel(ctx)
	defer stop()
	p := &pass{Fleet: f, ctx: running, stop: stop, plan: plan, record: record, pace: rate.NewLimiter(rate.Limit(plan.SweepPerS), 1+int(plan.SweepPerS/100))}
	if err := p.run(); err != nil || !p.wanted() {
		return err
	}
	_, err = f.change(ctx, func(now *Plan) error {
		if !now.Supersedes(plan) {
			now.SweepPerS = 0
		}
		return nil
	})
	return err
}
