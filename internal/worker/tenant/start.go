package tenant

import (
	"context"
	"sync"
	"time"

	"paddock/internal/base/call"
	"paddock/internal/base/loop"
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
	if h.holdsOthersUp(req) {
		loop.GoFirst(a)
	} else {
		loop.Go(a)
	}
}

// holdsOthersUp says whether a request continues a transaction for whose write turn others are queuing.
// On a worker that is pressed any transaction counts, since each that is open holds a connection.
func (h *Host) holdsOthersUp(req *call.Request) bool {
	if req.SQL.InTransaction() && h.cfg.Pressed != nil && h.cfg.Pressed() {
		return true
	}
	if !req.SQL.HasTurn() {
		return false
	}
	t := h.lookup(req.Tenant)
	if t == nil {
		return false
	}
	d := t.data.Load()
	return d != nil && d.sql.Contended()
}

// Serve implements [call.Server].
func (h *Host) Serve(ctx context.Context, req *call.Request) (call.Answer, error) {
	return call.Wait(ctx, h, req)
}

// Opening says whether a request for the tenant would first wait for its lease or its data.
func (h *Host) Opening(name string) bool {
	t := h.lookup(name)
	return t == nil || t.migrated.Load() == nil
}
