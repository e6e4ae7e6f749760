package router

import (
	"time"

	"paddock/internal/base/peer"
	"paddock/internal/base/receipt"
	"paddock/internal/base/wire"
)

// While long SQL runs, its writer tells the worker that forwarded it for how long. A report that is lost costs only time.

// An attemptID finds the watch that a report is for.
type attemptID struct {
	node, tenant string
	key          receipt.ID
}

// report never blocks.
func (g *forwardedCall) report(ran time.Duration) {
	g.Peers.Send(g.in.From, peer.Progress, g.req.Key.ID[:], wire.Int(wire.Bytes(nil, g.req.Tenant), ran))
}

// hearReports never blocks.
func (r *Router) hearReports(from string, batch [][]byte) {
	for _, message := range batch {
		id, in := attemptID{node: from}, wire.NewReader(message)
		copy(id.key[:], in.Take(len(id.key)))
		id.tenant = in.Text()
		ran := time.Duration(in.Int())
		if w, ok := r.slowAttempts.Load(id); ok && in.Close() == nil {
			w.(*watch).hear(ran)
		}
	}
}

func (w *watch) hear(ran time.Duration) {
	if w.ran.Store(int64(ran)); w.report != nil && !w.over.Load() {
		w.report(ran) // to whoever sent the request here
	}
}
