package tenant

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/placement"
	"paddock/internal/worker/replication"
	"paddock/internal/worker/tenant/lifecycle"
)

const (
	// drainWidth is how many moves a drain runs at once.
	drainWidth = 32
	// drainWithin is the longest time over which it spreads them, of the 25 s that a stop has. At full
	// speed they would take the cores that this worker's and the heirs' clients need.
	drainWithin = 15 * time.Second
	// heirsPoll is how often it asks the heirs for their loads, which other workers' drains add to as well.
	heirsPoll = time.Second
)

// Drain returns once this worker writes no tenant. It hands each to another worker, or puts it to
// sleep if none will take it. The fleet must already show this worker as draining.
func (h *Host) Drain(ctx context.Context) error {
	if len(h.all()) == 0 {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	loads := h.watchHeirs(ctx)
	for {
		tenants := rankBy(h.all(), (*tenant).commitsPerS)
		if len(tenants) == 0 {
			return nil
		}
		var leaving errgroup.Group
		leaving.SetLimit(drainWidth)
		for r := range spaced(ctx, tenants, h.drainTime) {
			leaving.Go(func() error { return r.t.leave(ctx, *loads.Load()) })
		}
		err := leaving.Wait()
		if !ctxtime.Sleep(ctx, 10*time.Millisecond) {
			return fmt.Errorf("%d tenants are still here: %w", len(h.all()), cmp.Or(err, ctx.Err()))
		}
	}
}

// drainTime is 0 once no worker takes tenants, since there is then nobody's service to spare.
func (h *Host) drainTime() time.Duration {
	if !slices.ContainsFunc(*h.fleet.Load(), func(w replication.Worker) bool { return w.Up && !w.Draining }) {
		return 0
	}
	return min(drainWithin, h.evictTime())
}

// watchHeirs returns the loads of the tenants' standbys, and keeps them fresh until ctx ends.
func (h *Host) watchHeirs(ctx context.Context) *atomic.Pointer[map[string]placement.Load] {
	var latest atomic.Pointer[map[string]placement.Load]
	ask := func() {
		var loads map[string]placement.Load
		if h.cfg.Loads != nil {
			loads = h.cfg.Loads(ctx, h.fitStandbys())
		}
		latest.Store(&loads)
	}
	ask()
	go func() {
		for ctxtime.Sleep(ctx, heirsPoll) {
			ask()
		}
	}()
	return &latest
}

// fitStandbys leaves out the slow ones, which have given their own tenants away and so would seem to have room.
func (h *Host) fitStandbys() []string {
	var all []string
	for _, t := range h.all() {
		all = append(all, t.tenure.Route().Standbys...)
	}
	slices.Sort(all)
	return slices.DeleteFunc(slices.Compact(all), func(name string) bool { return h.checkTarget(name) != nil || h.isSlow(name) })
}

// leave tries two heirs, and then sleep.
func (t *tenant) leave(ctx context.Context, loads map[string]placement.Load) error {
	heirs := t.heirs(loads)
	for _, heir := range heirs[:min(len(heirs), 2)] {
		if _, err := t.move(ctx, heir, max(0, t.pinned.get()-t.host.now()), 0); err == nil || ended(t.tenure) {
			return nil //nolint:nilerr // if the tenure has ended, the tenant has left
		}
	}
	_, err := t.sleep(ctx, lifecycle.Sleep)
	return err
}

func (t *tenant) heirs(loads map[string]placement.Load) []string {
	return placement.Heirs(t.name, t.host.cfg.Node, t.tenure.Route().Standbys, *t.host.fleet.Load(), loads)
}
