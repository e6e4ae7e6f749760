package delivery

import (
	"context"
	"time"

	"paddock/internal/base/pace"
	"paddock/internal/base/timing"
	"paddock/internal/clients/picker"
)

// leavingGap spaces the requests that leave a failed worker. The line doubles that pace for those that have waited for
// a second, as most have at a silent one. That is about as fast as three small workers take tenants over.
const leavingGap = 400 * time.Microsecond

// awaitLeaving holds a request whose worker has failed until its turn. A worker that was silent has thousands. If they all
// went on at once, they would fill the shared connections, and other tenants' requests would wait for new ones.
func (s *Sender) awaitLeaving(ctx context.Context, r *Request) {
	if !r.hasLeft {
		r.hasLeft = true
		s.leaving.Wait(ctx, s.leavesBy(r))
	}
}

func (s *Sender) leavesBy(r *Request) time.Time { return r.within(min(s.config.RetryFor, timing.Hold)) }

// leave is [Sender.awaitLeaving] for a request that has waited for a place at that worker, and so has no goroutine yet.
// It gives up its place, and so must choose a way and queue afresh: the worker may have recovered by then.
func (h *headStart) leave() {
	turn := h.turn
	h.to, h.place, h.request.hasLeft = nil, place{}, true
	h.sender.leaving.Do(h.sender.leavesBy(h.request), func() bool {
		go h.finish()
		return true
	})
	turn.End(pace.Unfelt)
}

// heir returns the standby that is next in line for a request's tenant, or nil if none is known to be well.
// It is either the new writer, or knows who is. Any other worker would first have to find out.
func (r *Request) heir() *picker.Worker {
	for _, standby := range r.Standbys {
		if standby.way != nil && standby.way.worker.Survives() {
			return standby.way.worker
		}
	}
	return nil
}

// firstWay returns the way of a request's first attempt.
func (s *Sender) firstWay(r *Request) *way {
	to := s.wayTo(s.workers.Pick(r.Writer), r)
	if !to.direct {
		if heir := r.heir(); heir != nil {
			return s.wayTo(heir, r)
		}
	}
	return to
}
