package replication

import (
	"context"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/base/health"
	"paddock/internal/base/lease"
	"paddock/internal/base/level"
	"paddock/internal/base/pace"
	"paddock/internal/base/peer"
	"paddock/internal/base/timing"
	"paddock/internal/storage"
	"paddock/internal/worker/replication/protocol"
	"paddock/internal/worker/replication/wal"
)

// The four parts of [protocol.Env]. Their methods run with the replicator's mutex held.

type network struct {
	peers *peer.Transport
	buf   []byte
}

func (n *network) Send(to string, m protocol.Message) bool {
	n.buf = m.Append(level.Pose(n.buf[:0]))
	if m.Unhurried {
		return n.peers.SendUnhurried(to, peer.Replication, n.buf)
	}
	return n.peers.Send(to, peer.Replication, n.buf)
}

func (n *network) Beat(to string, h health.Heartbeat) {
	n.buf = h.Append(n.buf[:0])
	if h.Able && len(h.Accuses) == 0 {
		n.peers.Beat(to, n.buf)
	} else {
		n.peers.BeatInDoubt(to, n.buf)
	}
	if !h.Able {
		n.peers.Dial(to) // it may be for want of a connection, which nothing else may ask for
	}
}

type disk struct{ *Replicator }

func ref(offset uint64, contentSize int) protocol.Ref {
	return protocol.Ref{Offset: protocol.Offset(offset), Size: uint32(wal.Overhead + contentSize)}
}

func (d disk) Write(header, payload []byte) protocol.Ref {
	return ref(d.log.Append(header, payload), len(header)+len(payload))
}

// Sync hurries, since a commit would otherwise wait for a round before its record leaves for the disk or a standby.
func (d disk) Sync() { d.sync.Hurry() }

func (d disk) Read(refs []protocol.Ref, done func([][]byte)) {
	d.crew.Go(func() {
		entries := d.readSome(refs)
		d.post(func() { done(entries) })
	})
}

func (d disk) Release(before protocol.Offset) { d.log.Release(uint64(before)) }

type heads struct{ *Replicator }

// callStorage makes a call with the rank of whoever waits for the tenant, if anyone does.
func callStorage[T any](r *Replicator, tenant string, rank pace.Rank, call func(context.Context) (T, error), done func(T, error)) {
	r.crew.Go(func() {
		if o, asked := r.openings.Load(tenant); asked {
			rank = o.(*opening).rank
		}
		ctx, cancel := context.WithTimeout(pace.WithRank(r.ctx, rank), timing.StorageCall)
		defer cancel()
		result, err := call(ctx)
		r.post(func() { done(result, err) })
	})
}

func (h heads) Read(tenant string, done func(storage.State, error)) {
	callStorage(h.Replicator, tenant, pace.Wake, func(ctx context.Context) (storage.State, error) {
		return h.cfg.Storage.Read(ctx, tenant, storage.Deferrable)
	}, done)
}

func (h heads) Glance(tenant string, done func(storage.State, error)) {
	callStorage(h.Replicator, tenant, pace.Wake, func(ctx context.Context) (storage.State, error) {
		return h.cfg.Storage.Read(ctx, tenant, storage.Deferrable, storage.MayBeStale)
	}, done)
}

func (h heads) Claim(tenant string, n lease.Number, done func(lease.Head, error)) {
	callStorage(h.Replicator, tenant, pace.Failover, func(ctx context.Context) (lease.Head, error) { return h.cfg.Storage.Claim(ctx, tenant, n) }, done)
}

func (h heads) Publish(tenant string, head lease.Head, done func(error)) {
	h.write(tenant, func(ctx context.Context) error {
		defer fault.AwaitReply(head.Cold())
		return h.cfg.Storage.Publish(ctx, tenant, head)
	}, done)
}

func (h heads) Settle(tenant string, head lease.Head, done func(error)) {
	h.write(tenant, func(ctx context.Context) error { return h.cfg.Storage.Publish(ctx, tenant, head, storage.Settling) }, done)
}

func (h heads) Reopen(tenant string, cold lease.Version, head lease.Head, done func(error)) {
	h.write(tenant, func(ctx context.Context) error { return h.cfg.Storage.Reopen(ctx, tenant, cold, head) }, done)
}

func (h heads) write(tenant string, call func(context.Context) error, done func(error)) {
	callStorage(h.Replicator, tenant, pace.Failover, func(ctx context.Context) (struct{}, error) { return struct{}{}, call(ctx) }, func(_ struct{}, err error) { done(err) })
}

type host struct{ *Replicator }

func tenureOf(t *protocol.Tenure) *Tenure { return t.Data.(*Tenure) }

func (h host) Opened(t *protocol.Tenure) {
	tenure := &Tenure{replicator: h.Replicator, core: t, unclaimed: t.Unclaimed(), began: time.Now(), done: make(chan struct{}), publishing: make(chan struct{}, 1)}
	t.Data = tenure
	h.Changed(t)
	h.notify(h.cfg.Opened, tenure)
}

func (h host) Changed(t *protocol.Tenure) {
	tenure, head := tenureOf(t), t.Head()
	tenure.view.Store(&view{head, head.Route()})
	tenure.last.Store(uint64(t.Last()))
}

func (h host) Hurry(t *protocol.Tenure) {
	if tenure := tenureOf(t); h.cfg.Hurry != nil && tenure.hurried.CompareAndSwap(false, true) {
		h.notices.post(func() {
			tenure.hurried.Store(false)
			h.cfg.Hurry(tenure)
		})
	}
}

func (h host) Waits(loss *Loss) {
	h.notices.post(func() { h.cfg.Logger.Error("not serving a tenant", "tenant", loss.Tenant, "error", loss) })
}

func (h host) Endangered(tenant string, checkpoint lease.TXID) {
	h.metrics.endangered.Inc()
	h.notices.post(func() {
		h.cfg.Logger.Error("going on after an accepted loss, so a tenant's latest commits may be missing",
			"tenant", tenant, "checkpoint", checkpoint)
	})
}

func (h host) Stopped(t *protocol.Tenure) {
	close(tenureOf(t).done)
	h.notify(h.cfg.Stopped, tenureOf(t))
}

func (h host) notify(callback func(*Tenure), t *Tenure) {
	if callback != nil {
		h.notices.post(func() { callback(t) })
	}
}

func (h host) Answer(tenant string, t *protocol.Tenure, err error) {
	waiting, ok := h.openings.LoadAndDelete(tenant)
	if !ok {
		return // an earlier answer has served this caller too
	}
	o := waiting.(*opening)
	o.err = err
	if t != nil {
		o.tenure = tenureOf(t)
	}
	// Behind the notices, so that a caller never meets a tenure before Opened has.
	h.notices.post(func() { close(o.done) })
}

func (h host) Gather() { h.ask.Defer() }

func (h host) Count(e protocol.Event) { h.metrics.events[e].Inc() }
