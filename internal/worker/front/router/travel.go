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
	began := r.Peers.Now()
	trip := r.newTrip(ctx, req, r.recall(req.Tenant), began)
	return r.follow(ctx, &trip, req, trace{began: began})
}

func (r *Router) newTrip(ctx context.Context, req *call.Request, route lease.Route, now time.Duration) routing.Trip {
	req.Patience = cmp.Or(req.Patience, r.Hold)
	if limit, ok := ctx.Deadline(); ok {
		req.Patience = min(req.Patience, time.Until(limit))
	}
	return r.table.NewTrip(req, route, now)
}

// startHere is travel for a route that names this worker. It never blocks.
func (r *Router) startHere(ctx context.Context, req *call.Request, route lease.Route, done func(call.Answer, error)) {
	began := r.Peers.Now()
	trip := r.newTrip(ctx, req, route, began)
	trip.Next(began) // which is an attempt at the route's writer
	r.Local.Start(ctx, req, func(answer call.Answer, err error) {
		if err != nil {
			refusal, t := call.AsRefusal(err), trace{began: began}
			t.noteRefusal(r.table.Self, began, r.Peers.Now(), refusal)
			trip.Refused(refusal)
			go func() { done(r.follow(ctx, &trip, req, t)) }()
			return
		}
		trip.Answered(answer.Route)
		r.logIfSlow(&trace{began: began}, req, r.table.Self, began, nil)
		done(answer, nil)
	})
}

// follow takes a trip's steps until it ends.
func (r *Router) follow(ctx context.Context, trip *routing.Trip, req *call.Request, t trace) (call.Answer, error) {
	for goOn := true; goOn; goOn = goOn && ctx.Err() == nil {
		now := r.Peers.Now()
		step := trip.Next(now)
		if step.Node == "" {
			goOn = step.Pause > 0 && r.pause(ctx, step.Pause)
			t.paused += r.Peers.Now() - now
			continue
		}
		// The next worker couldn't tell that the request is stale, as all are that a paused worker finds when it wakes.
		if step.Node != r.table.Self && call.Gone(ctx, req.Client) {
			break
		}
		if trip.InDoubt() {
			r.resends.Inc()
		}
		answer, err := r.attempt(ctx, step.Attempt, req)
		if err == nil {
			trip.Answered(answer.Route)
			r.logIfSlow(&t, req, step.Node, now, nil)
			return answer, nil
		}
		refusal := call.AsRefusal(err)
		t.noteRefusal(step.Node, now, r.Peers.Now(), refusal)
		trip.Refused(refusal)
	}
	verdict := trip.Verdict()
	r.logIfSlow(&t, req, "", 0, verdict)
	return call.Answer{}, verdict
}

// pause waits between two rounds, unless too many requests do so already.
func (r *Router) pause(ctx context.Context, d time.Duration) bool {
	defer r.held.Add(-1)
	return r.held.Add(1) <= maxHeld && ctxtime.Sleep(ctx, d)
}
