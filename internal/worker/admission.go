package worker

import (
	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/loop"
	"paddock/internal/base/pace"
	"paddock/internal/worker/admit"
)

// requestsPerCore is the most SQL requests that a worker keeps under way for its clients. That is about
// 50 ms of work: enough for full batches, and too little to delay a heartbeat.
const requestsPerCore = 256

// pool returns a pool of bytes that shows in the metrics.
func (w *worker) pool(metric, name string, size int64) *admit.Pool {
	p := admit.NewPool(name, size)
	admit.Report(w.Node.Metrics, metric, p)
	return p
}

func (w *worker) newThrottle() *admit.Throttle {
	t := admit.NewThrottle(requestsPerCore*w.budget.cores, w.node.Peers().Health(), admit.Cores{Behind: loop.Behind, Contended: w.engine.Contended})
	t.Report(w.Node.Metrics)
	return t
}

// guardFront admits the requests of this worker's clients.
func (w *worker) guardFront(next call.Starter) call.Starter {
	return &admit.Guard{
		Next: next, Throttle: w.throttle, Gate: w.throttle.Receiving, Held: w.held,
		HeldGate: w.throttle.Searching, Patience: w.router.Hold, Closed: w.binding.Wrong, RecentTenants: pace.NewRecentTenants(w.IdleAfter),
	}
}

// held says whether a request for the tenant would first have to find a writer, or wait for this one to open it.
func (w *worker) held(tenant string) bool {
	return !api.IsPast(tenant) && w.router.Stranded(tenant, w.host.Opening)
}

// guardWriter admits the requests for this worker's tenants. The host has gates of its own for those that aren't open.
func (w *worker) guardWriter(next call.Starter) call.Starter {
	return &admit.Guard{
		Next: next, Throttle: w.throttle, Gate: w.throttle.Writing, Held: w.host.Opening, Closed: w.node.Lapsed,
		Bodies:      w.pool("forwarded_bodies", "writer's memory for large requests", w.budget.forwarded),
		SmallBodies: w.pool("small_forwarded_bodies", "writer's memory for requests", w.budget.bodies),
	}
}
