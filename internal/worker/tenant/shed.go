package tenant

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/api"
	"paddock/internal/base/pace"
	"paddock/internal/base/placement"
	"paddock/internal/worker/tenant/lifecycle"
)

// The balancer's moves are in no hurry, and shouldn't be felt.
var shedLimits = pace.Limits{Floor: 0.5, Usual: 2, Ceiling: 2}

// Shed moves tenants to another worker: the busiest that together make at most commitsPerS, and then
// the quietest, until it has moved the given number.
func (h *Host) Shed(ctx context.Context, to string, commitsPerS float64, tenants int) (moved int) {
	return h.give(ctx, to, choose(h.movable(), commitsPerS, tenants), shedLimits)
}

// culpritWatch is how long a strained worker watches for a tenant that does most of its work.
const culpritWatch = 200 * time.Millisecond

// Relieve is Shed for a worker that is short of CPU. One that is full moves as fast as a drain, since its clients wait until it has done.
func (h *Host) Relieve(ctx context.Context, o placement.Order, full bool) (moved int) {
	return h.relieve(ctx, o, full, culprit(h.Top(ctx, culpritWatch)))
}

func (h *Host) relieve(ctx context.Context, o placement.Order, full bool, culprit string) (moved int) {
	limits := shedLimits
	if full {
		limits = pace.Fixed(drainWidth)
		h.relief.hurried.Add(1)
		defer h.relief.hurried.Add(-1)
	}
	return h.give(ctx, o.To, h.claim(o, culprit), limits)
}

// relief is what the orders that a strained worker carries out side by side share.
type relief struct {
	choosing sync.Mutex
	hurried  atomic.Int32 // orders under way for a full worker
}

// claim chooses an order's tenants, and keeps other orders from them.
func (h *Host) claim(o placement.Order, culprit string) []*tenant {
	h.relief.choosing.Lock()
	defer h.relief.choosing.Unlock()
	// Orders go by commits, and so would pass round a tenant that fills a worker with reads.
	candidates := slices.DeleteFunc(h.movable(), func(r ranked) bool {
		return r.t.name == culprit && r.score < max(h.Load().CommitsPerS/2, suspectRate)
	})
	chosen := choose(candidates, o.CommitsPerS, o.Tenants)
	for _, t := range chosen {
		t.pinned.set(max(t.pinned.get(), h.now()+pinAsChosen))
	}
	return chosen
}

// culprit returns the tenant that has used twice as much CPU as the other busy ones together, if there is one.
func culprit(top []api.TopTenant) string {
	var all int64
	for _, t := range top {
		all += t.CPUMicros
	}
	for _, t := range top {
		if 3*t.CPUMicros > 2*all {
			return t.Name
		}
	}
	return ""
}

// movable ranks the tenants that the balancer may move by their commits. It leaves those that came here lately, and those
// with work under way, such as a migration or a report, that would have to begin again.
func (h *Host) movable() []ranked {
	now := h.now()
	return slices.DeleteFunc(rankBy(h.all(), (*tenant).commitsPerS), func(r ranked) bool {
		return r.t.pinned.get() > now || r.t.life.State().Moving() || r.t.hasWork()
	})
}

// give moves tenants for the balancer.
func (h *Host) give(ctx context.Context, to string, tenants []*tenant, limits pace.Limits) (moved int) {
	var count atomic.Int64
	var moves errgroup.Group
	gate := pace.NewGate(pace.Config{Limits: limits})
	for _, t := range tenants {
		if ctx.Err() != nil || h.checkTarget(to) != nil {
			break
		}
		turn, err := gate.Enter(ctx)
		if err != nil {
			break
		}
		moves.Go(func() error {
			defer turn.Leave()
			if t.hasWork() { // by now
				return nil
			}
			_, err := t.move(h.ctx, to, pinByBalancer, 0)
			if err == nil {
				count.Add(1)
			}
			return err
		})
	}
	if err := moves.Wait(); err != nil {
		h.cfg.Logger.Info("a move for balance failed", "to", to, "err", err)
	}
	return int(count.Load())
}

func (t *tenant) hasWork() bool {
	d := t.data.Load()
	return t.life.State().Count(lifecycle.Operation) > 0 || d != nil && d.sql.Lasting()
}

// maxShed bounds the tenants that one call moves for their commits, unless a tenth of all is more.
const maxShed = 100

// choose picks from candidates, which are ranked by their commits.
func choose(candidates []ranked, commitsPerS float64, tenants int) (chosen []*tenant) {
	var rest []*tenant
	for _, c := range candidates {
		if c.score > 0 && c.score <= commitsPerS && len(chosen) < max(maxShed, len(candidates)/10) {
			chosen, commitsPerS = append(chosen, c.t), commitsPerS-c.score
		} else {
			rest = append(rest, c.t)
		}
	}
	return append(chosen, rest[len(rest)-min(len(rest), max(0, tenants-len(chosen))):]...)
}
