package router

import (
	"cmp"
	"context"
	"time"

	"paddock/internal/base/call"
	"paddock/internal/base/receipt"
	"paddock/internal/worker/front/router/routing"
)

// A journey is one request on its way to its writer. Later ones use it again.
type journey struct {
	router *Router
	ctx    context.Context
	req    *call.Request
	done   func(call.Answer, error)
	minted bool // its key is this worker's
	trip   routing.Trip
	trace  trace
	step   routing.Step
	stepAt time.Duration

	attempted func(call.Answer, error) // journey.consider, made once
}

// Start implements [call.Starter]. It sends the request to the tenant's writer, again and again with the same key,
// until it has an answer or the time is up (E3). It fills in the request's key and its patience, if it has none.
//
// The error is a *call.Refusal that speaks for all the attempts (E4).
func (r *Router) Start(ctx context.Context, req *call.Request, done func(call.Answer, error)) {
	j, ok := r.journeys.Get().(*journey)
	if !ok {
		j = &journey{router: r}
		j.attempted = j.consider
	}
	j.ctx, j.req, j.done, j.minted = ctx, req, done, req.Key.Class == receipt.None
	if j.minted {
		req.Key = r.minter.Begin(req.Tenant, r.Clock.Now().UnixMilli())
	} else if req.Key.Class == receipt.Plain && req.Key.Stamp == 0 { // its client didn't date it (E5)
		req.Key.Stamp = r.Clock.Now().UnixMilli()
	}
	req.Patience = cmp.Or(req.Patience, r.Hold)
	if limit, ok := ctx.Deadline(); ok {
		req.Patience = min(req.Patience, time.Until(limit))
	}
	now := r.Peers.Now()
	j.trip, j.trace = r.table.NewTrip(req, r.recall(req.Tenant), now), trace{began: now}
	j.advance(now)
}

// advance takes the trip's next step. It never blocks.
func (j *journey) advance(now time.Duration) {
	r := j.router
	j.step, j.stepAt = j.trip.Next(now), now
	switch node := j.step.Node; {
	case node == "" && j.step.Parking.Longest > 0:
		go j.park()
	// The next worker couldn't tell that the request is stale, as all are that a paused worker finds when it wakes.
	case node == "", node != r.table.Self && call.Gone(j.ctx, j.req.Client):
		j.giveUp()
	default:
		if j.trip.InDoubt() {
			r.resends.Inc()
		}
		r.attempt(j.ctx, j.step.Attempt, j.req, j.attempted)
	}
}

// consider takes in how an attempt has ended.
func (j *journey) consider(answer call.Answer, err error) {
	r := j.router
	if err == nil {
		j.trip.Answered(answer.Route)
		r.logIfSlow(&j.trace, j.req, j.step.Node, j.stepAt, nil)
		j.end(answer, nil)
		return
	}
	refusal, now := call.AsRefusal(err), r.Peers.Now()
	j.trace.noteRefusal(j.step.Node, j.stepAt, now, refusal)
	if j.trip.Refused(refusal); j.ctx.Err() != nil {
		j.giveUp()
	} else {
		j.advance(now)
	}
}

// park waits for the request's turn to search, unless too many do so already.
func (j *journey) park() {
	r, p := j.router, j.step.Parking
	goOn := r.held.Add(1) <= maxHeld
	if goOn {
		var turn routing.Turn
		turn, goOn = r.table.Searches.Wait(j.ctx, p.Sought, p.Request, p.Longest)
		j.trip.Resume(turn)
	}
	r.held.Add(-1)
	now := r.Peers.Now()
	if j.trace.paused += now - j.stepAt; goOn && j.ctx.Err() == nil {
		j.advance(now)
	} else {
		j.giveUp()
	}
}

func (j *journey) giveUp() {
	verdict := j.trip.GiveUp()
	j.router.logIfSlow(&j.trace, j.req, "", 0, verdict)
	j.end(call.Answer{}, verdict)
}

func (j *journey) end(answer call.Answer, err error) {
	r, done := j.router, j.done
	if tenant, key := j.req.Tenant, j.req.Key; j.minted && answer.Rest != nil {
		answer = then(answer, func() { r.minter.End(tenant, key) })
	} else if j.minted {
		r.minter.End(tenant, key) // without a closure, since nearly every request comes this way
	}
	*j = journey{router: r, attempted: j.attempted}
	r.journeys.Put(j)
	done(answer, err)
}
