package tenant

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
	"paddock/internal/worker/replication"
	"paddock/internal/worker/tenant/settings"
)

const (
	// shortTail is how much log the target may be left to fetch and replay while writes are held.
	shortTail = 128 << 10
	// A slow worker leaves more, since checkpoints of all its tenants at once would slow it further.
	slowWorkersTail = 2 << 20
	// warmRounds bounds the rounds of copying, for a tenant that writes faster than they end.
	warmRounds = 3
	// warmRate is the fewest bytes a second that an operator's move allows for, in warming its target.
	warmRate = 1 << 20
	// A tenant with busyMove commits a second would soon miss a page that isn't among its hot ones. On slow
	// storage its target copies whole files instead, as a demanding tenant's does.
	busyMove = 100
	// transactionGrace is how long an open transaction may go on before it is rolled back.
	transactionGrace = time.Second
	// holdLimit is how long writes are held for a target that hasn't taken over.
	holdLimit = 750 * time.Millisecond

	// How long the balancer leaves a tenant that an operator has moved here, and one that it has.
	pinByHand     = 10 * time.Minute
	pinByBalancer = time.Minute
	// pinAsSuspect is for a tenant that may have slowed its last worker. A slow worker keeps it while more than pinByHand is left.
	pinAsSuspect = 2 * pinByHand
)

var errSuperseded = errors.New("this worker has a later lease of the tenant")

// An offer is the body of a call.Take request. A move makes one or more to warm the target, and a
// last one to have it take over. Standbys are kept warm with them too.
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

func moveByHand(ctx context.Context, a *attempt, m api.Move) (call.Answer, error) {
	h := a.t.host
	if m.To == h.cfg.Node {
		a.t.pinned.set(h.now() + pinByHand)
		return a.show(ctx)
	}
	if err := h.checkTarget(m.To); err != nil {
		return call.Answer{}, err
	}
	ctx, cancel := a.allow(ctx, warmRounds*a.d.db.Size())
	defer cancel()
	return a.t.move(ctx, m.To, pinByHand, a.patience())
}

// move makes another worker the writer, and returns its description of the tenant. The move is an
// ordinary takeover, made short: so whoever fails at whatever step, the protocol recovers as usual.
// The target has patience for each of its steps, or the usual time if that is 0.
func (t *tenant) move(ctx context.Context, to string, pin, patience time.Duration) (answer call.Answer, err error) {
	ctx, cancel := context.WithTimeout(ctx, workTimeout)
	defer cancel()
	if patience, err = awaitTurn(ctx, t.moves, patience); err != nil {
		return answer, err
	}
	defer t.moves.release()
	if ended(t.tenure) {
		return answer, replication.ErrStopped
	}
	start := time.Now()
	t.moving.Store(true)
	defer t.moving.Store(false)
	defer func() { t.host.metrics.moves.observe(start, err) }()

	d, err := t.open(ctx)
	if err != nil {
		return answer, err
	}
	if err := t.warm(ctx, d, to, patience); err != nil {
		return answer, err
	}
	if patience, err = awaitTurn(ctx, t.leaving, patience); err != nil {
		return answer, err
	}
	defer t.leaving.release()
	if ended(t.tenure) {
		return answer, replication.ErrStopped
	}
	return t.handOver(ctx, d, to, pin, patience)
}

// awaitTurn acquires s, and returns what is left of the patience, if there is any.
func awaitTurn(ctx context.Context, s semaphore, patience time.Duration) (time.Duration, error) {
	if patience == 0 {
		return 0, s.acquire(ctx)
	}
	deadline := time.Now().Add(patience)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	err := s.acquire(ctx)
	return max(time.Until(deadline), leastPatience), err
}

// warm readies a move's target. It only fills a cache, so it holds up nothing else, and ends with the tenure.
// If somebody waits for the move, a target that is too slow is refused: taking over cold, it would stall the SQL.
func (t *tenant) warm(ctx context.Context, d *data, to string, patience time.Duration) error {
	offering, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var limit <-chan time.Time
	if patience != 0 { // a third of it is left for the handover
		limit = time.After(patience*2/3 + time.Duration(d.db.Size()/warmRate)*time.Second)
	}
	go func() {
		select {
		case <-limit:
			stop(call.Refuse(api.Conflict, "%s couldn't be given the tenant's pages in time, so the tenant stays; try again, or another worker", to))
		case <-t.tenure.Done():
			stop(replication.ErrStopped)
		case <-offering.Done():
		}
	}()
	target := &leader{node: to}
	err := t.warmInRounds(ctx, offering, d, target, patience)
	if target.warmed && api.CodeOf(context.Cause(offering)) == api.Conflict {
		return nil // it was only catching up, with a tenant that writes too fast for that to end
	}
	return err
}

// warmInRounds has the target fetch the pages in use, until only a short tail of the log is left to it.
// Its checkpoints go on under ctx after offering has ended.
func (t *tenant) warmInRounds(ctx, offering context.Context, d *data, target *leader, patience time.Duration) error {
	demanding := t.isDemanding(d) || t.commitsPerS() >= busyMove && d.db.MissesHurt()
	if demanding { // first, since the copy of its files takes longer than a checkpoint lasts
		if err := t.leadClosely(offering, d, target, patience); err != nil {
			return err
		}
	}
	hot, tail := d.db.HotPages(nil), int64(shortTail)
	if t.host.isSlow(t.host.cfg.Node) {
		tail = slowWorkersTail
	}
	for round := 1; ; round++ {
		var err error
		if t.unsaved.Load() > tail {
			_, err = t.checkpoint(ctx)
		}
		switch {
		case err != nil:
		case demanding:
			err = t.leadClosely(offering, d, target, patience)
		default:
			hot = d.db.HotPages(hot)
			_, err = t.offer(offering, target.node, patience, offer{head: t.tenure.Head(), hints: hot})
			target.warmed = target.warmed || err == nil
		}
		if err != nil || t.unsaved.Load() <= tail || round == warmRounds {
			return err
		}
	}
}

// handOver is the only step that holds writes. They wait in the engine. When the target's fence
// arrives, the engine closes, and Serve sends them to the successor.
func (t *tenant) handOver(ctx context.Context, d *data, to string, pin, patience time.Duration) (call.Answer, error) {
	t.quiesce(ctx, d)
	start, head := time.Now(), t.tenure.Head()
	// The protocol would hold a request that comes just after the fence until it has read the new head.
	successor := &lease.Route{Lease: head.Lease + 1, Writer: to}
	t.host.successors.Store(t.name, successor)
	// Resuming is safe even if the target goes on to take over: it is then an ordinary failover.
	resume := sync.OnceFunc(func() {
		t.host.successors.CompareAndDelete(t.name, successor)
		d.sql.Resume()
	})
	time.AfterFunc(holdLimit, resume)
	answer, err := t.offer(ctx, to, patience, offer{takeOver: true, pin: pin, head: lease.Head{Version: head.Version}, usage: t.usage(d)})
	if err != nil {
		resume()
		t.tenure.Doubt() // the target may have claimed the lease
		return answer, err
	}
	t.host.metrics.movePauses.Observe(time.Since(start).Seconds())
	return answer, nil
}

// quiesce holds new writes, lets an open transaction finish if it is quick, and gives the answers
// that are waiting a moment to leave. Those that don't are repeated from their receipts.
func (t *tenant) quiesce(ctx context.Context, d *data) {
	grace, cancel := context.WithTimeout(ctx, transactionGrace)
	defer cancel()
	d.sql.Drain(grace)
	_ = t.tenure.Await(grace, t.tenure.Last(), false)
	for t.inside.Load() > 0 && grace.Err() == nil {
		time.Sleep(time.Millisecond)
	}
}

func (t *tenant) offer(ctx context.Context, to string, patience time.Duration, o offer) (call.Answer, error) {
	answer, err := t.host.cfg.Ask(ctx, to, &call.Request{
		Tenant: t.name, Op: call.Take, Grant: call.Grant{Admin: true}, Patience: patience, Body: o.encode(),
	})
	if api.CodeOf(err) == api.Conflict { // from checkTarget
		return answer, err
	}
	if err != nil && ctx.Err() != nil {
		return answer, context.Cause(ctx)
	}
	if err != nil {
		// Not wrapped: what the target says of its own attempt isn't true of the move.
		return answer, fmt.Errorf("%s didn't take the tenant: %s", to, call.AsRefusal(err).Message)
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
	a.t.changed(0)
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
	case fleet[i].Marooned:
		return call.Refuse(api.Conflict, "%s can't reach storage", node)
	}
	return nil
}
