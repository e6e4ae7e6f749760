package router

import (
	"cmp"
	"context"
	"time"

	"paddock/internal/base/call"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/worker/front/router/routing"
)

func (r *Router) travel(ctx context.Context, req *call.Request) (call.Answer, error) {
	trip := r.newTrip(ctx, req, r.recall(req.Tenant))
	return r.follow(ctx, &trip, req)
}

func (r *Router) newTrip(ctx context.Context, req *call.Request, route lease.Route) routing.Trip {
	req.Patience = cmp.Or(req.Patience, r.Hold)
	if limit, ok := ctx.Deadline(); ok {
		req.Patience = min(req.Patience, time.Until(limit))
	}
	return r.table.NewTrip(req, route, r.Peers.Now())
}

// startHere is travel for a route that names this worker. It never blocks.
func (r *Router) startHere(ctx context.Context, req *call.Request, route lease.Route, done func(call.Answer, error)) {
	trip := r.newTrip(ctx, req, route)
	trip.Next(r.Peers.Now()) // which is an attempt at the route's writer
	r.Local.Start(ctx, req, func(answer call.Answer, err error) {
		if err != nil {
			trip.Refused(call.AsRefusal(err))
			go func() { done(r.follow(ctx, &trip, req)) }()
			return
		}
		trip.Answered(answer.Route)
		done(answer, nil)
	})
}

// follow takes a trip's steps until it ends.
func (r *Router) follow(ctx context.Context, trip *routing.Trip, req *call.Request) (call.Answer, error) {
	for {
		step := trip.Next(r.Peers.Now())
		switch {
		case step.Node != "":
			if trip.InDoubt() {
				r.resends.Inc()
			}
			answer, err := r.attempt(ctx, step.Attempt, req)
			if err == nil {
				trip.Answered(answer.Route)
				return answer, nil
			}
			trip.Refused(call.AsRefusal(err))
		case step.Pause == 0 || !r.pause(ctx, step.Pause):
			return call.Answer{}, trip.Verdict()
		}
		if ctx.Err() != nil {
			return call.Answer{}, trip.Verdict()
		}
	}
}

// pause waits between two rounds, unless too many requests do so already.
func (r *Router) pause(ctx context.Context, d time.Duration) bool {
	defer r.held.Add(-1)
	return r.held.Add(1) <= maxHeld && ctxtime.Sleep(ctx, d)
}
