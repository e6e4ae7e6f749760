package delivery

import (
	"context"
	"time"

	"paddock/api"
	"paddock/internal/base/backoff"
	"paddock/internal/base/pace"
	"paddock/internal/base/search"
	"paddock/internal/clients/picker"
)

// searchPauses are between the turns of a tenant's requests that have failed for want of a worker.
var searchPauses = backoff.Policy{First: 10 * time.Millisecond, Last: 500 * time.Millisecond}

// A whereabouts is what a request that has reached its tenant tells those that are parked.
type whereabouts struct {
	writer   string
	standbys Standbys
}

// joinsSearch says whether a request that has yet to be sent should wait for another of its tenant's, which is looking for the writer.
func (s *Sender) joinsSearch(r *Request, to *way) bool {
	return !to.direct && r.searches() && !r.SQL.InTransaction() && s.searches.Joins(r.owner())
}

func (r *Request) searches() bool { return r.Kind.sql() && r.Upload == nil }

// park waits until it is r's turn to look for its tenant's writer, or another request has found that. A worker that
// was silent leaves thousands at once. It returns false if there was no turn in time, or ctx has ended.
func (s *Sender) park(ctx context.Context, r *Request, longest time.Duration) (ok bool) {
	r.turn.Miss()
	r.turn, ok = s.searches.Wait(ctx, r.owner(), search.Request{Missed: r.missed, First: r.SQL.InTransaction()}, longest)
	r.missed = max(r.missed, r.turn.Missed) + 1
	return ok
}

// wayOn returns the way of a request that has been parked, given a worker to ask if nobody has found the writer.
func (s *Sender) wayOn(r *Request, otherwise func() *picker.Worker) *way {
	if at := r.turn.Where; at.writer != "" {
		r.Writer, r.Standbys = at.writer, at.standbys
		return s.firstWay(r)
	}
	return s.wayTo(otherwise(), r)
}

// endSearch lets those that are parked behind r go on, if its tenant has answered it in any way.
func (s *Sender) endSearch(r *Request, reply *Reply, failed *failure) {
	if r.turn.Taken() && reply.Status != 0 && (failed == nil || !failed.transient || api.CodeOf(failed.err) == api.Overloaded) {
		s.searches.Found(r.owner(), whereabouts{reply.WriterURL, r.Standbys})
		r.turn.Drop()
	}
}

// leave is for a request that has waited for a place at a worker that has failed meanwhile. It gives up its
// place, and so must choose a way and queue afresh: the worker may have recovered by then.
func (h *headStart) leave() {
	turn := h.turn
	h.to, h.place, h.request.parks = nil, place{}, true
	go h.finish()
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
	if near := s.borrowersWay(r, to); near != nil {
		return near
	}
	if !to.direct {
		if heir := r.heir(); heir != nil {
			return s.wayTo(heir, r)
		}
		if r.Writer == "" && r.Kind.sql() {
			return s.wayTo(s.nearby(to.worker, r), r)
		}
	}
	return to
}
