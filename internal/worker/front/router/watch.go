package router

import (
	"context"
	"sync/atomic"
	"time"

	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
	"paddock/internal/worker/front/router/routing"
)

// attempt sends the request to one worker, under a [routing.Watch] unless that is this one. It never blocks.
func (r *Router) attempt(ctx context.Context, a routing.Attempt, req *call.Request, done func(call.Answer, error)) {
	if a.Node == r.table.Self {
		r.Local.Start(ctx, req, done)
		return
	}
	r.forwards.Inc()
	w := r.newWatch()
	w.caller, w.node, w.tenant = ctx, a.Node, req.Tenant
	w.key, w.memoryHolder, w.report, w.done = req.Key.ID, req.MemoryHolder, req.Report, done
	w.answering.Store(false)
	w.proving.Store(false)
	w.decider = r.table.NewWatch(a, req, r.Peers.Now())
	w.timer.Reset(w.decider.FirstLook())
	if r.packs(req) {
		a.Mode |= packed
	}
	w.forwarder.start(a, req)
}

// end takes in what the forwarder has brought.
func (w *watch) end(answer call.Answer, err error) {
	done := w.done
	if w.timer.Stop() && answer.Rest == nil {
		w.watches.Put(w)
		done(answer, err)
		return
	}
	go func() { done(w.endLate(answer, err)) }()
}

// endLate is end for a watch that has begun to look, or must outlast the attempt.
func (w *watch) endLate(answer call.Answer, err error) (call.Answer, error) {
	w.forwarder.req.Ran = time.Duration(w.ran.Load())
	if w.over.CompareAndSwap(false, true) {
		unlink := context.AfterFunc(w.caller, w.cancel)
		return then(answer, func() { unlink(); w.cancel() }), err
	}
	w.cancel()
	answer.Abandon() // if one came, it came too late, and its rest is being cut off
	return call.Answer{}, w.decider.Refusal(err)
}

// A watch carries out the decisions about one slow attempt. Nearly all end before it has run, and it is
// then used again with its context and timer. So the caller's context counts only once the attempt is slow.
type watch struct {
	*Router
	ctx       context.Context
	cancel    context.CancelFunc
	timer     *time.Timer
	forwarder *forwarder

	done         func(call.Answer, error)
	caller       context.Context
	node         string
	tenant       string
	key          receipt.ID
	decider      routing.Watch
	memoryHolder call.MemoryHolder   // may be nil
	report       func(time.Duration) // likewise
	ran          atomic.Int64        // as last reported
	answering    atomic.Bool
	proving      atomic.Bool
	over         atomic.Bool // set by whoever comes first: the attempt with its result, or the watch as it gives up
}

func (r *Router) newWatch() *watch {
	if w, ok := r.watches.Get().(*watch); ok {
		return w
	}
	w := &watch{Router: r}
	w.ctx, w.cancel = context.WithCancel(context.Background())
	w.forwarder = newForwarder(w)
	w.timer = time.AfterFunc(time.Hour, w.run)
	return w
}

// Reserve implements [peer.Budget], and so learns that the answer has begun to arrive.
func (w *watch) Reserve(ctx context.Context, bytes int) error {
	w.answering.Store(true)
	if w.memoryHolder == nil || bytes == 0 {
		return nil
	}
	return w.memoryHolder.Reserve(ctx, bytes)
}

func (w *watch) run() {
	defer context.AfterFunc(w.caller, w.cancel)()
	context.AfterFunc(w.ctx, w.forwarder.wake)
	id := attemptID{w.node, w.tenant, w.key}
	w.slowAttempts.Store(id, w)
	defer w.slowAttempts.CompareAndDelete(id, w)
	for !w.over.Load() {
		if w.answering.Load() {
			w.decider.Answering()
		}
		if w.proving.Load() {
			w.decider.Proving()
		}
		w.decider.Ran(time.Duration(w.ran.Load()))
		action := w.decider.Look(w.Peers.Now())
		if action.Kind == routing.Park {
			action = w.awaitTurn(action.Parking)
		}
		if action.Kind == routing.Locate {
			action = w.decider.Located(w.locate(action.Node, action.Time))
		}
		switch action.Kind {
		case routing.Trust:
			<-w.ctx.Done()
			return
		case routing.GiveUp:
			if w.over.CompareAndSwap(false, true) {
				w.cancel()
			}
		default:
			time.Sleep(action.Time)
		}
	}
}

func (w *watch) awaitTurn(p routing.Parking) routing.Action {
	turn, ok := w.table.Searches.Wait(w.ctx, p.Sought, p.Request, p.Longest)
	if !ok {
		return routing.Action{Kind: routing.Wait, Time: time.Millisecond}
	}
	return w.decider.Resume(turn, w.Peers.Now())
}

func (w *watch) locate(node string, wait time.Duration) (lease.Route, error) {
	ctx, cancel := context.WithTimeout(w.ctx, wait)
	defer cancel()
	if node == w.table.Self {
		return w.Locate(ctx, w.tenant)
	}
	answer, err := w.exchange(ctx, routing.Attempt{Node: node, Mode: locate}, &call.Request{Tenant: w.tenant}, nil)
	return answer.Route, err
}
