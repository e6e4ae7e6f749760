package migrate

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/api"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/pulse"
	"paddock/internal/storage"
)

const (
	minSweepPerS = 0.1
	maxSweepPerS = 10_000
	// sweepWidth bounds the tenants that a sweep has woken and not yet heard from.
	sweepWidth = 64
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

// sweep makes one pass, and ends the plan's sweep if it has reached every tenant.
func (f *Fleet) sweep(ctx context.Context) error {
	record := f.Records.Current()
	plan, err := PlanOf(record, f.group)
	if err != nil || plan.SweepPerS == 0 || sweepWaits(plan) != "" {
		return err
	}
	unbroken := true // or else this pass has left tenants out
	wanted := func() bool {
		if now := f.Records.Current(); now.Version != record.Version {
			unbroken, record = unbroken && samePlan(now, record, f.group), now
		}
		unbroken = unbroken && ctx.Err() == nil && f.Sweeper()
		return unbroken
	}
	pace := time.NewTicker(time.Duration(float64(time.Second) / plan.SweepPerS))
	defer pace.Stop()

	var waking errgroup.Group
	waking.SetLimit(sweepWidth)
	var missed error
	_, err = f.each(ctx, "", wanted, func(e storage.Entry) {
		if e.Unreadable {
			missed = fmt.Errorf("the head of %s can't be read", e.Name)
			return
		}
		at := f.Local.Progress(e.Head)
		if _, behind := plan.For(e.Name).Next(at); !behind && !plan.Astray(at) || !wanted() {
			return
		}
		select {
		case <-ctx.Done():
		case <-pace.C:
			waking.Go(func() error {
				if _, err := f.order(ctx, e.Name, Order{}); api.CodeOf(err) != api.TenantNotFound {
					return err
				}
				return nil // it was deleted since it was listed
			})
		}
	})
	if err = cmp.Or(waking.Wait(), err, missed); err != nil || !wanted() {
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
