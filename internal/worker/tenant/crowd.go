package tenant

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/threads"
	"paddock/internal/worker/tenant/migrate"
)

// Open tenants take memory. Once that is full their number stays as it is: the longest unused go to sleep early,
// and cold ones wait for their places. Failovers and moves never wait.

// leastIdle is how long a tenant must have been unused to give up its place.
const leastIdle = time.Second

// sleepBacklog is about as many tenants as a core puts to sleep in two seconds.
const sleepBacklog = 64

type crowding struct {
	places        atomic.Int64 // for open tenants; 0 while there is no limit
	surplusBefore moment       // a tenant that was last used before this counts as idle
}

// thinOut keeps a sixteenth of the places free while the memory is full.
func (h *Host) thinOut(tenants []*tenant, now time.Duration) {
	places := int(h.places.Load())
	switch {
	case h.cfg.Crowded == nil || !h.cfg.Crowded(max(len(tenants), places)):
		places = 0
	case places == 0:
		places = len(tenants)
	}
	h.places.Store(int64(places))
	surplus := len(tenants) - places*15/16
	if places == 0 || surplus <= 0 {
		h.surplusBefore.set(0)
		return
	}
	unused := rankBy(tenants, func(t *tenant) float64 { return float64(now - t.used.get()) })[:surplus]
	h.surplusBefore.set(now - max(time.Duration(unused[surplus-1].score)-1, leastIdle))
	for _, r := range unused {
		if now >= r.t.saver.retry.get() && r.t.isIdle(now) {
			h.chores.push(r.t, urgent)
		}
	}
}

func (h *Host) hasPlace() bool {
	places := h.places.Load()
	if places == 0 {
		return true
	}
	h.mu.RLock()
	defer h.mu.RUnlock()
	return int64(len(h.tenants)) < places
}

// hasPlace also has a sweep wait for the tenants that are due to sleep, so that it opens no more than are closed.
func (a *arrival) hasPlace() bool {
	return a.host.hasPlace() && (a.host.sleeps.Waiting() < sleepBacklog*threads.Cores() || !migrate.IsSweep(a.Request))
}

// awaitPlace comes before a request opens a tenant.
func (a *arrival) awaitPlace(ctx context.Context) error {
	h := a.host
	if a.hasPlace() || h.replicator.Holds(a.Tenant) {
		return nil
	}
	cold, stop := a.whileCold(ctx)
	defer stop()
	for !a.hasPlace() && h.lookup(a.Tenant) == nil {
		switch {
		case ctxtime.Sleep(cold, surveyEvery/5):
		case ctx.Err() != nil:
			return call.Refuse(api.Overloaded, "the worker has as many tenants open and in use as its --memory holds")
		case errors.Is(context.Cause(cold), errNotCold):
			return nil
		default:
			return context.Cause(cold)
		}
	}
	return nil
}
