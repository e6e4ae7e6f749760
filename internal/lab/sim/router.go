package sim

import (
	"errors"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/hint"
	"paddock/internal/base/lease"
	"paddock/internal/base/search"
	"paddock/internal/base/timing"
	"paddock/internal/worker/front/router/routing"
	"paddock/internal/worker/replication/protocol"
)

// A router carries out the decisions of package routing for one start of a worker. Its times are the
// world's, since a clock that leaps only makes requests give up early.
type router struct {
	calls
	table *routing.Table
}

// An outcome is an answer or a refusal.
type outcome struct {
	postings  []uint64
	route     lease.Route
	condition lease.Condition
	err       error
}

func newRouter(k *worker) router {
	c := newCalls(k)
	return router{c, &routing.Table{
		Self: k.name, Peers: c, Routes: hint.New[string, lease.Route](4096), Hold: timing.Hold,
		Searches: search.New[routing.Sought, lease.Route](search.Config{
			Pauses: routing.Pauses, Random: k.world.rand.Int64N, Now: func() time.Duration { return k.world.now }, After: k.after,
		}),
		Local: func(node string) bool { return k.world.relays && node == k.name }, // so that homes race for cold tenants
		Relay: func(node string) string {
			if w := k.world; w.relays && w.chance(0.5) {
				if via := oneOf(w.rand, w.workers...).name; via != k.name && via != node && c.Reachable(via) {
					return via
				}
			}
			return ""
		},
	}}
}

// startStockClient sends each operation once, to any worker, and believes what that says.
func (w *world) startStockClient(client int) {
	if w.calm {
		return
	}
	k, h := oneOf(w.rand, w.workers...), oneOf(w.rand, w.tenants...)
	w.sendOnce(k, w.newOperation(client, h, w.chance(0.6), func() { w.after(w.upTo(w.Think), func() { w.startStockClient(client) }) }))
}

// sendOnce leaves the operation to a worker's router.
func (w *world) sendOnce(k *worker, op *operation) {
	h := op.history
	hangUp := func(why string) {
		if op.done != nil && w.SingleFault && !slices.Contains(w.victims, k.name) {
			w.fail("one fault, of another node, made %s fail a request to %s: %s", k.name, h.name, why)
		}
		w.finish(op, k)
	}
	w.after(promisedWait, func() { hangUp("no answer") })
	k.run(func() {
		k.router.travel(op, func(o outcome) {
			if o.err == nil {
				w.answered(op, k, o.postings)
				return
			}
			w.logf("%s refuses posting %d of %s: %v", k.name, op.posting, h.name, o.err)
			if op.posting != 0 && call.AsRefusal(o.err).NeverRan() {
				h.refused = append(h.refused, op.posting)
				if slices.Contains(h.shown, op.posting) && !h.lost {
					w.fail("%w: %s says that posting %d of %s wasn't applied, and it has been shown", ErrWrong, k.name, op.posting, h.name)
				}
			}
			// An attempt that meets its tenant's deletion has no receipt left to ask.
			if code := api.CodeOf(o.err); code == api.Overloaded || w.Orderly && h.doomed && (code == api.TenantNotFound || code == api.OutcomeUnknown) {
				w.finish(op, k)
			}
			hangUp(o.err.Error())
		})
	})
}

func (r router) travel(op *operation, done func(outcome)) {
	k, w, name := r.worker, r.worker.world, op.history.name
	route, known := r.table.Routes.Get(name)
	if !known {
		route = k.node.Route(name)
	}
	req := &call.Request{Tenant: name, Op: call.PipelineV2, Key: op.key, Patience: timing.Hold}
	if !w.SingleFault && !op.patient && w.chance(0.5) { // as with a caller's deadline
		req.Patience = w.upTo(2 * time.Second)
	}
	trip := r.table.NewTrip(req, route, w.now)
	var next func()
	next = func() {
		switch step := trip.Next(w.now); {
		case step.Node != "":
			w.logf("%s sends posting %d of %s: %+v", k.name, op.posting, name, step.Attempt)
			r.attempt(op, step.Attempt, *req, func(o outcome) {
				if o.err == nil {
					trip.Answered(o.route)
					done(o)
					return
				}
				trip.Refused(call.AsRefusal(o.err))
				next()
			})
		case step.Parking.Longest > 0:
			r.park(step.Parking, func(turn routing.Turn) { trip.Resume(turn); next() }, func() { done(outcome{err: trip.GiveUp()}) })
		default:
			done(outcome{err: trip.GiveUp()})
		}
	}
	next()
}

// park calls resume at the request's turn, or late if that doesn't come in time.
func (r router) park(p routing.Parking, resume func(routing.Turn), late func()) {
	k := r.worker
	waiter := r.table.Searches.Park(p.Sought, p.Request, func(turn routing.Turn) { k.after(0, func() { resume(turn) }) })
	k.after(p.Longest, func() {
		if waiter.Leave() {
			late()
		}
	})
}

func (w *world) searchesEnded() bool {
	return !slices.ContainsFunc(w.workers, func(k *worker) bool { return k.up && k.router.table.Searches.Open() > 0 })
}

func (r router) attempt(op *operation, a routing.Attempt, req call.Request, done func(outcome)) {
	k, w := r.worker, r.worker.world
	if w.result.Attempts++; a.Node == k.name {
		r.serve(op, "", req.Patience, done)
		return
	}
	over := false
	finish := func(o outcome) {
		if !over {
			over = true
			done(o)
		}
	}
	r.call(a.Node, func(peer *worker, reply func(outcome)) { peer.router.accept(op, k.name, a, req, reply) }, func(o outcome) {
		if o.condition.Lease == 0 {
			finish(o)
			return
		}
		w.result.Delegations++
		k.node.Finish(req.Tenant, a.Node, o.condition, func(err error) {
			k.after(0, func() { finish(outcome{postings: o.postings, route: o.route, err: err}) })
		})
	})

	watch := r.table.NewWatch(a, &req, w.now)
	var act func(routing.Action)
	act = func(action routing.Action) {
		look := func() {
			if !over {
				act(watch.Look(w.now))
			}
		}
		switch action.Kind {
		case routing.Wait:
			k.after(action.Time, look)
		case routing.Park:
			r.park(action.Parking, func(turn routing.Turn) {
				if over {
					turn.Drop()
				} else {
					act(watch.Resume(turn, w.now))
				}
			}, look)
		case routing.Locate:
			r.locate(action, req.Tenant, func(o outcome) { act(watch.Located(o.route, o.err)) })
		case routing.GiveUp:
			finish(outcome{err: watch.Refusal(nil)})
		case routing.Trust:
		}
	}
	act(routing.Action{Kind: routing.Wait, Time: watch.FirstLook()})
}

func (r router) locate(action routing.Action, tenant string, done func(outcome)) {
	r.worker.world.result.Attempts++
	finish := r.within(action.Time, func() error { return errTimeout }, done)
	ask := func(k *worker, reply func(outcome)) {
		k.node.Locate(tenant, func(route lease.Route, err error) { reply(outcome{route: route, err: err}) })
	}
	if action.Node == r.worker.name {
		ask(r.worker, finish)
	} else {
		r.call(action.Node, ask, finish)
	}
}

// within returns a function that passes its first outcome to done, outside the node. If none comes in
// time, done gets the error that late returns.
func (r router) within(d time.Duration, late func() error, done func(outcome)) func(outcome) {
	over := false
	finish := func(o outcome) {
		if !over {
			over = true
			r.worker.after(0, func() { done(o) })
		}
	}
	r.worker.after(d, func() { finish(outcome{err: late()}) })
	return finish
}

func (r router) accept(op *operation, sender string, a routing.Attempt, req call.Request, reply func(outcome)) {
	w, mode := r.worker.world, a.Mode
	deadline := w.now + req.Patience
	if a.Target != "" {
		r.attempt(op, routing.Attempt{Node: a.Target, Mode: mode, Route: a.Route, Deadline: deadline}, req, reply)
		return
	}
	if refusal := r.table.Redirect(req.Tenant, mode); refusal != nil {
		reply(outcome{err: refusal})
		return
	}
	r.serve(op, sender, req.Patience, func(o outcome) {
		route, relay := r.table.Tried(req.Tenant, mode, o.route, o.err)
		if !relay {
			reply(o)
			return
		}
		w.result.Relays++
		req.Patience = deadline - w.now
		r.attempt(op, routing.Attempt{Node: route.Writer, Mode: routing.Direct, Route: route, Deadline: deadline}, req, reply)
	})
}

// serve stands in for package tenant: it opens the tenant, runs the operation, and says truly whether it may commit.
func (r router) serve(op *operation, sender string, patience time.Duration, done func(outcome)) {
	expired, recorded := false, false
	refuse := func(err error) error {
		elsewhere, moved := errors.AsType[*protocol.Elsewhere](err)
		switch {
		case recorded:
			return call.Refuse(api.OutcomeUnknown, "%v", err)
		case moved:
			return call.Elsewhere(elsewhere.Route)
		case errors.Is(err, protocol.ErrNoTenant):
			return call.Refuse(api.TenantNotFound, "%v", err)
		case errors.Is(err, protocol.ErrBacklog):
			return call.Refuse(api.Overloaded, "%v", err)
		}
		return call.Refuse(api.Unavailable, "%v", err)
	}
	finish := r.within(max(patience, 0), func() error {
		expired = true
		return refuse(errTimeout)
	}, done)
	r.worker.reach(op, func(l *ledger, err error) {
		if err != nil || expired {
			finish(outcome{err: refuse(err)})
			return
		}
		l.serve(op, sender, lease.Offer{}, func(postings []uint64, condition lease.Condition, err error) {
			if err != nil {
				recorded = slices.Contains(l.postings, op.posting)
				err = refuse(err)
			}
			finish(outcome{postings, l.tenure.Head().Route(), condition, err})
		})
		recorded = slices.Contains(l.postings, op.posting)
	})
}
