package tenant

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
	"paddock/internal/worker/replication"
	"paddock/internal/worker/tenant/settings"
)

// This file has what a writer sends to a worker that may take its tenant over, and what that worker does with it.

var errSuperseded = errors.New("this worker has a later lease of the tenant")

// An offer is the body of a call.Take request. A move makes one or more to warm the target, and a
// last one to have it take over. Standbys are told which files to copy with them too.
type offer struct {
	takeOver bool
	follow   bool
	pin      time.Duration
	head     lease.Head
	usage    api.Usage // with takeOver, since no checkpoint has the latest
	hints    []byte    // a lead if follow is set, and otherwise the hot pages
}

const offerFormat = 1

func (o offer) encode() []byte {
	b := wire.Int(wire.Bool(wire.Bool([]byte{offerFormat}, o.takeOver), o.follow), o.pin)
	return append(settings.AppendUsage(o.head.Append(b), o.usage), o.hints...)
}

func readOffer(b []byte) (offer, error) {
	r := wire.NewReader(b)
	r.Version("the offer of a tenant", offerFormat)
	return offer{r.Bool(), r.Bool(), time.Duration(r.Int()), lease.ReadHead(r), settings.ReadUsage(r), r.Rest()}, r.Close()
}

func (l *leader) send(ctx context.Context, o offer) (call.Answer, error) {
	answer, err := l.t.host.cfg.Ask(ctx, l.node, &call.Request{
		Tenant: l.t.name, Op: call.Take, Grant: call.Grant{Admin: true}, Patience: l.patience, Body: o.encode(),
	})
	if api.CodeOf(err) == api.Conflict { // from checkTarget
		return answer, err
	}
	if err != nil && ctx.Err() != nil {
		return answer, context.Cause(ctx)
	}
	if err != nil {
		// Not wrapped: what the target says of its own attempt isn't true of the move.
		return answer, fmt.Errorf("%s didn't take the tenant: %s", l.node, call.AsRefusal(err).Message)
	}
	return answer, nil
}

// receive is the target's side of a move.
func (h *Host) receive(ctx context.Context, a *attempt) (call.Answer, error) {
	o, err := readOffer(a.Body)
	if err = cmp.Or(err, h.checkTarget(h.cfg.Node)); err != nil {
		return call.Answer{}, err
	}
	ctx, cancel := context.WithDeadline(ctx, a.deadline)
	defer cancel()
	if o.follow {
		progress, err := h.follow(ctx, a.Tenant, o)
		return call.Answer{Body: progress}, err
	}
	if !o.takeOver {
		return call.Answer{}, h.cfg.Pages.Warm(ctx, a.Tenant, o.head, o.hints)
	}
	h.successors.Delete(a.Tenant) // it may be coming straight back
	if _, err := h.replicator.Take(ctx, a.Tenant, o.head.Lease); err != nil {
		return call.Answer{}, err
	}
	a.t = h.lookup(a.Tenant)
	if a.t == nil {
		return call.Answer{}, replication.ErrStopped
	}
	a.t.pinned.set(h.now() + o.pin)
	a.t.inherit(o.usage)
	a.t.saver.changed(0)
	if a.d, err = a.t.open(ctx); err != nil {
		return call.Answer{}, err
	}
	return a.show(ctx)
}

// checkTarget says why a worker can't take tenants.
func (h *Host) checkTarget(node string) error {
	fleet := *h.fleet.Load()
	switch i := slices.IndexFunc(fleet, func(w replication.Worker) bool { return w.Name == node }); {
	case i < 0:
		return call.Refuse(api.Unavailable, "the tenant's writer hasn't heard of %q yet", node)
	case !fleet[i].Up:
		return call.Refuse(api.Conflict, "%s is down", node)
	case fleet[i].Draining:
		return call.Refuse(api.Conflict, "%s is draining; undrain it first", node)
	case fleet[i].Isolated:
		return call.Refuse(api.Conflict, "%s can't reach storage", node)
	}
	return nil
}
