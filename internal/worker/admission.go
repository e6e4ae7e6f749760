package worker

import (
	"paddock/internal/base/call"
	"paddock/internal/worker/admit"
)

// requestsPerCore is how many SQL requests a worker keeps under way for its clients. That is about
// 50 ms of work: enough for full batches, and too little to delay a heartbeat.
const requestsPerCore = 256

// pool returns a pool of bytes that shows in the metrics.
func (w *worker) pool(metric, name string, size int64) *admit.Pool {
	p := admit.NewPool(name, size)
	admit.Report(w.Node.Metrics, metric, p)
	return p
}

func (w *worker) newGate(metric string, limit int) *admit.Gate {
	g := admit.NewGate(limit * w.budget.cores)
	admit.Report(w.Node.Metrics, metric, g)
	return g
}

// guardFront admits the requests of this worker's clients.
func (w *worker) guardFront(next call.Starter) call.Starter {
	return &admit.Guard{
		Next: next, Gate: w.newGate("receiving", requestsPerCore),
		Patience: w.router.Hold, Held: w.router.Stranded, Overloaded: w.node.NoteOverload,
	}
}

// guardWriter admits the requests for this worker's tenants. Its gate is the wider one, since a
// refusal costs less before the request is forwarded. It closes when many workers send to one.
func (w *worker) guardWriter(next call.Starter) call.Starter {
	return &admit.Guard{
		Next: next, Gate: w.newGate("writing", 2*requestsPerCore), Held: w.host.Opening, Overloaded: w.node.NoteOverload,
		Bodies: w.pool("forwarded_bodies", "writer's memory for large requests", w.budget.forwarded),
	}
}
