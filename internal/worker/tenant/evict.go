package tenant

import (
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"paddock/internal/worker/replication"
)

// evictWidth is how many moves a slow worker runs at once. Each spends most of its time waiting.
const evictWidth = 128

// Evict tries once to hand each tenant to a worker that isn't slow, the busiest first. It leaves those
// that an operator has put here. Unlike a drain, it keeps a tenant that nobody takes.
func (h *Host) Evict(ctx context.Context) (moved int) {
	fleet := *h.fleet.Load()
	slow := func(name string) bool {
		return slices.ContainsFunc(fleet, func(w replication.Worker) bool { return w.Slow && w.Name == name })
	}
	var count atomic.Int64
	var moves errgroup.Group
	moves.SetLimit(evictWidth)
	for _, r := range rankBy(h.all(), (*tenant).commitsPerS) {
		if ctx.Err() != nil || r.t.pinned.get() > h.now()+pinByBalancer {
			continue
		}
		moves.Go(func() error {
			heirs := r.t.heirs()
			i := slices.IndexFunc(heirs, func(name string) bool { return !slow(name) })
			if i < 0 {
				return nil
			}
			_, err := r.t.move(h.ctx, heirs[i], 0, 0)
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
