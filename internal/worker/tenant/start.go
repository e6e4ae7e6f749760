package tenant

import (
	"context"
	"sync"
	"time"

	"paddock/internal/base/call"
)

// attemptPool has the pipelines that were answered. Nothing refers to one after that.
var attemptPool sync.Pool

// Start implements [call.Starter].
func (h *Host) Start(ctx context.Context, req *call.Request, done func(call.Answer, error)) {
	now := time.Now()
	if req.Op == call.Sleep {
		ctx = context.WithoutCancel(ctx) // it may wake the tenant, and must then put it back
	}
	a, ok := attemptPool.Get().(*attempt)
	if !ok {
		a = new(attempt)
		a.release = a.settle
	}
	a.Request, a.host, a.caller, a.done = req, h, ctx, done
	a.arrived, a.allowance = now, allowance{deadline: now.Add(req.Patience)}
	h.crew.Go(a)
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

// Opening says whether a request for the tenant would first wait for its lease or its data.
func (h *Host) Opening(name string) bool {
	t := h.lookup(name)
	return t == nil || t.migrated.Load() == nil
}
