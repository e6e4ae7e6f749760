package tenant

import (
	"context"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/internal/base/ctxtime"
	"paddock/internal/worker/replication"
)

const (
	// evictWidth is how many moves a slow worker runs at once. Each spends most of its time waiting.
	evictWidth = 512
	// Moves start evictGap apart, since this machine or their heirs would otherwise hold all their
	// writes at once. They start closer together if that would take longer than evictWithin, or crawlWithin on a
	// worker that crawls. Thousands of moves in so short a time harm all the heirs' tenants more than mere slowness does its own.
	evictGap    = 10 * time.Millisecond
	evictWithin = time.Minute
	crawlWithin = 2 * time.Second
	// suspectRate is the fewest commits a second for which a tenant is suspected of slowing its worker.
	suspectRate = 50
)

// Evict tries once to hand each tenant to a worker that isn't slow, the busiest first. It leaves those
// that came as suspects. Unlike a drain, it keeps a tenant that nobody takes.
func (h *Host) Evict(ctx context.Context) (moved int) {
	var count atomic.Int64
	var moves errgroup.Group
	moves.SetLimit(evictWidth)
	tenants, commitsPerS := rankBy(h.all(), (*tenant).commitsPerS), 0.0
	for _, r := range tenants {
		commitsPerS += r.score
	}
	for r := range spaced(ctx, slices.DeleteFunc(tenants, func(r ranked) bool { return r.t.pinned.get() > h.now()+pinByHand }), h.evictTime) {
		// A tenant that makes most of the commits may be the cause, in some way that the vitals miss.
		// If the next worker turns slow too, the tenant stays there, and its neighbours leave.
		var pin time.Duration
		if r.score > max(commitsPerS/2, suspectRate) {
			pin = pinAsSuspect
		}
		moves.Go(func() error {
			heirs := r.t.heirs(nil)
			i := slices.IndexFunc(heirs, func(name string) bool { return !h.isSlow(name) })
			if i < 0 {
				return nil
			}
			_, err := r.t.move(ctx, heirs[i], pin, 0)
			if err == nil {
				count.Add(1)
			}
			return err
		})
	}
	if err := moves.Wait(); err != nil {
		h.cfg.Logger.Info("a move away from this slow worker failed", "err", err)
	}
	return int(count.Load())
}

// spaced yields each tenant when its move is due, until ctx ends. Each time counts from the one before, since a slow
// machine wakes late from every sleep.
func spaced(ctx context.Context, tenants []ranked, within func() time.Duration) iter.Seq[ranked] {
	return func(yield func(ranked) bool) {
		due := time.Now()
		for _, r := range tenants {
			due = due.Add(min(evictGap, within()/time.Duration(len(tenants))))
			if ctxtime.Sleep(ctx, time.Until(due)); ctx.Err() != nil || !yield(r) {
				return
			}
		}
	}
}

func (h *Host) isSlow(worker string) bool {
	return slices.ContainsFunc(*h.fleet.Load(), func(w replication.Worker) bool { return w.Slow && w.Name == worker })
}

// evictTime is the longest time over which an eviction spreads its moves.
func (h *Host) evictTime() time.Duration {
	if slices.ContainsFunc(*h.fleet.Load(), func(w replication.Worker) bool { return w.Crawls && w.Name == h.cfg.Node }) {
		return crawlWithin
	}
	return evictWithin
}
