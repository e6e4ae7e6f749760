package tenant

import (
	"context"
	"sync"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
)

// Past both of these the worker is out of CPU, and a request is better refused than added to the queue.
// Either alone may be only a burst, or a pause.
const (
	maxBacklog     = 1024
	maxBacklogWait = 250 * time.Millisecond
)

// spareAttempts are pipelines that were answered. Nothing refers to one after that.
var spareAttempts sync.Pool

// Start implements [call.Starter].
func (h *Host) Start(ctx context.Context, req *call.Request, done func(call.Answer, error)) {
	now := time.Now()
	if req.Op.SQL() && h.swamped(now) {
		done(call.Answer{}, call.Refuse(api.Overloaded, "%s is out of CPU: over %d requests are waiting for it, the first for over %v",
			h.cfg.Node, maxBacklog, maxBacklogWait))
		return
	}
	if req.Op == call.Sleep {
		ctx = context.WithoutCancel(ctx) // it may wake the tenant, and must then put it back
	}
	a, ok := spareAttempts.Get().(*attempt)
	if !ok {
		a = new(attempt)
		a.release = a.settle
	}
	a.Request, a.host, a.caller, a.done = req, h, ctx, done
	a.arrived, a.allowance = now, allowance{deadline: now.Add(req.Patience)}
	h.crew.Go(job{a, now})
}

// A job is an attempt that waits for a core.
type job struct {
	*attempt
	since time.Time
}

func (h *Host) swamped(now time.Time) bool {
	waiting, first := h.crew.Backlog()
	return waiting > maxBacklog && now.Sub(first.since) > maxBacklogWait
}

// A result carries what Start gives to a caller that waits.
type result struct {
	answer  call.Answer
	err     chan error
	deliver func(call.Answer, error)
}

var results = sync.Pool{New: func() any {
	r := &result{err: make(chan error, 1)}
	r.deliver = func(answer call.Answer, err error) { r.answer = answer; r.err <- err }
	return r
}}

// Serve implements [call.Server].
func (h *Host) Serve(ctx context.Context, req *call.Request) (answer call.Answer, err error) {
	r := results.Get().(*result)
	defer results.Put(r)
	h.Start(ctx, req, r.deliver)
	err = <-r.err
	answer, r.answer = r.answer, call.Answer{}
	return answer, err
}
