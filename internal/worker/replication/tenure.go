package replication

import (
	"context"
	"sync/atomic"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/prefetch"
	"paddock/internal/base/timing"
	"paddock/internal/worker/replication/protocol"
)

// A Tenure is one unbroken spell of this worker writing one tenant. It is safe for concurrent use.
//
// A tenure is handed out before its head is settled, so that loading and running can overlap with
// the takeover. Nothing it reflects may be shown until Await or Then has succeeded.
type Tenure struct {
	replicator *Replicator
	core       *protocol.Tenure
	done       chan struct{}
	publishing chan struct{} // holds a value while a head of Publish is on its way
	began      time.Time
	unclaimed  bool // when it began
	view       atomic.Pointer[view]
	last       atomic.Uint64
	earliest   atomic.Uint64 // as it was last noted
	offered    lease.TXID    // the last in any head that was sent, which others may read at once; guarded by the replicator's mutex
	hurried    atomic.Bool   // a Hurry notice is waiting
	retired    atomic.Bool
	tap        func(end lease.Pos, record []byte)
}

type view struct {
	head  lease.Head
	route lease.Route
}

// Tenant returns the tenant's name.
func (t *Tenure) Tenant() string { return t.core.Tenant() }

// Inherited says whether it began with a move or a failover, and not with a cold tenant.
func (t *Tenure) Inherited() bool { return t.core.Inherited() }

// Head returns the current lease number and members, with the last settled content.
func (t *Tenure) Head() lease.Head { return t.view.Load().head }

// Members returns those of the current head. The caller only reads them.
func (t *Tenure) Members() []lease.Member { return t.view.Load().head.Members }

// First returns the first of its leases.
func (t *Tenure) First() lease.Number { return t.core.First() }

// Route returns the lease's members.
func (t *Tenure) Route() lease.Route { return t.view.Load().route }

// Last returns the txid of the last record. The tenant's state is Head's content, and then the
// records up to Last.
func (t *Tenure) Last() lease.TXID { return lease.TXID(t.last.Load()) }

// LastCommitted is [protocol.Tenure.LastCommitted].
func (t *Tenure) LastCommitted() (txid lease.TXID, known bool) {
	t.replicator.do(func() { txid, known = t.core.LastCommitted() })
	return txid, known
}

// Earliest returns the first version that a read may see, if it has already arrived (R2).
func (t *Tenure) Earliest() lease.TXID {
	earliest := t.Last()
	if lease.TXID(t.earliest.Load()) < earliest { // the last will always do, so only an earlier one needs the mutex
		t.replicator.do(func() { earliest = t.noteEarliest() })
	}
	return earliest
}

// noteEarliest needs the replicator's mutex.
func (t *Tenure) noteEarliest() lease.TXID {
	earliest := max(t.core.Earliest(), t.offered)
	if uint64(earliest) != t.earliest.Load() {
		t.earliest.Store(uint64(earliest))
	}
	return earliest
}

// ListMemory adds what nearly every request reads.
func (t *Tenure) ListMemory(l *prefetch.List) {
	prefetch.Add(l, t)
	prefetch.Add(l, t.core)
	prefetch.Add(l, t.view.Load())
	prefetch.AddSlice(l, t.Members())
}

// Done is closed when the tenure has stopped.
func (t *Tenure) Done() <-chan struct{} { return t.done }

// Append adds the record with txid Last()+1. It copies the record and never waits. After an error,
// nothing was appended.
func (t *Tenure) Append(txid lease.TXID, record []byte) error {
	return t.AppendFor(Recipient{}, txid, record)
}

// Nobody is [protocol.Nobody].
const Nobody = protocol.Nobody

// AppendFor is Append for a record whose answer will go to [Tenure.Then] with that recipient.
func (t *Tenure) AppendFor(to Recipient, txid lease.TXID, record []byte) error {
	err := ErrStopped
	t.replicator.do(func() {
		t.core.Favour(to.Offer)
		err = t.core.AppendFor(to.Worker, txid, record)
		if err == nil {
			t.last.Store(uint64(txid))
		}
		if end, ok := t.core.End(); ok && err == nil && t.tap != nil {
			t.tap(end, record)
		}
	})
	return err
}

// Tap has see called with each record as it is appended. It comes before the first. see must neither block nor call the replicator.
func (t *Tenure) Tap(see func(end lease.Pos, record []byte)) { t.tap = see }

// End returns the position of the last record, unless the tenure has stopped.
func (t *Tenure) End() (end lease.Pos, ok bool) {
	t.replicator.do(func() { end, ok = t.core.End() })
	return end, ok
}

// Committed is [Tenure.Then] for a caller that only needs to know that a record is committed.
func (t *Tenure) Committed(txid lease.TXID, within time.Duration, done func(error)) {
	t.Then(Recipient{}, txid, false, within, func(_ lease.Condition, err error) { done(err) })
}

// Records passes fn the records after one txid and up to another, in order. They must follow
// Head().TXID. A record is valid only during the call.
func (t *Tenure) Records(after, upTo lease.TXID, fn func(lease.TXID, []byte) error) error {
	var buf []byte
	for after < upTo {
		var refs []protocol.Ref
		err := ErrStopped
		t.replicator.do(func() { refs, err = t.core.Refs(after, upTo) })
		if err != nil {
			return err
		}
		for len(refs) > 0 {
			var entries [][]byte
			entries, buf = t.replicator.readRun(refs, buf)
			if len(entries) == 0 {
				break // the records were rewritten further on
			}
			for _, entry := range entries {
				after++
				if err := fn(after, protocol.Payload(entry)); err != nil {
					return err
				}
			}
			refs = refs[len(entries):]
		}
	}
	return nil
}

// Await returns once txid is committed (C3, C4). After an error, it may or may not ever be.
//
// With confirm, for an answer with no record of its own, it also waits for proof that no later lease
// had served when it was called (C5).
func (t *Tenure) Await(ctx context.Context, txid lease.TXID, confirm bool) error {
	return t.replicator.wait(ctx, func(done func(error)) { t.core.Await(txid, confirm, done) })
}

// AwaitClaim returns once the lease's number is this worker's alone. Nothing may be appended or
// stored before that (T7).
func (t *Tenure) AwaitClaim(ctx context.Context) error {
	if !t.unclaimed {
		return nil
	}
	return t.Await(ctx, 0, false)
}

// Claimed returns a moment by which storage had the tenure's claim. It comes after [Tenure.AwaitClaim].
func (t *Tenure) Claimed() time.Time {
	if t.unclaimed {
		return time.Now()
	}
	return t.began
}

// Publish settles a head with new content. One at a time. After an error it may still win (F4).
func (t *Tenure) Publish(ctx context.Context, content lease.Content) error {
	if err := t.awaitPublish(ctx); err != nil {
		return err
	}
	t.publishing <- struct{}{}
	return t.replicator.wait(ctx, func(done func(error)) {
		t.offered = max(t.offered, content.TXID)
		t.core.Publish(content, func(err error) { <-t.publishing; done(err) })
	})
}

// FinishPublish settles the head of an earlier Publish that gave an error, so that it can't win later.
func (t *Tenure) FinishPublish(ctx context.Context) error {
	if err := t.awaitPublish(ctx); err != nil {
		return err
	}
	var content *lease.Content
	if t.replicator.do(func() { content = t.core.InDoubt() }); content == nil {
		return nil
	}
	return t.Publish(ctx, *content)
}

// awaitPublish waits for the outcome of one whose caller has given up.
func (t *Tenure) awaitPublish(ctx context.Context) error {
	if len(t.publishing) == 0 {
		return nil
	}
	select {
	case t.publishing <- struct{}{}:
		<-t.publishing
		return nil
	case <-t.done:
		return ErrStopped
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Sleep stops serving for good, and settles a head with no members (F3). The content must hold
// everything up to Last.
func (t *Tenure) Sleep(ctx context.Context, content lease.Content) error {
	return t.retire(ctx, func(done func(error)) { t.core.Sleep(content, done) })
}

// Delete stops serving for good, and settles a tombstone that is due for clean-up.
func (t *Tenure) Delete(ctx context.Context, kept lease.Content) error {
	return t.retire(ctx, func(done func(error)) { t.core.Delete(kept, done) })
}

func (t *Tenure) retire(ctx context.Context, publish func(done func(error))) error {
	err := t.replicator.wait(ctx, publish)
	if err == nil {
		t.retired.Store(true)
	}
	return err
}

// Retired says whether [Tenure.Sleep] or [Tenure.Delete] has succeeded.
func (t *Tenure) Retired() bool { return t.retired.Load() }

// Doubt reports that storage has refused this lease's number (C6).
func (t *Tenure) Doubt() { t.replicator.do(t.core.Doubt) }

// Renew is Doubt for a number that storage has refused. It says whether the tenure goes on under a later one, as it does
// if the claim was its own (T6), or came to nothing.
func (t *Tenure) Renew(ctx context.Context, refused lease.Number) bool {
	ctx, cancel := context.WithTimeout(ctx, timing.Install)
	defer cancel()
	t.replicator.do(func() {
		if t.core.Head().Lease == refused {
			t.core.Doubt()
		}
	})
	for t.Head().Lease == refused {
		select {
		case <-time.After(protocol.TickInterval / 5):
		case <-t.done:
			return false
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// Stop ends the tenure. The next Open takes the tenant over afresh.
func (t *Tenure) Stop() { t.replicator.do(t.core.Stop) }

// Finish calls done once an answer that its writer has delegated to this worker may be shown (C8). After an
// error, the request's outcome is unknown. done must neither block nor call the replicator.
func (r *Replicator) Finish(tenant, writer string, c lease.Condition, done func(error)) {
	r.metrics.delegated.Inc()
	if !r.do(func() {
		r.node.Finish(tenant, writer, c, done)
		r.armNudge()
	}) {
		done(ErrStopped)
	}
}

// wait starts something under the mutex, and returns its outcome.
func (r *Replicator) wait(ctx context.Context, start func(done func(error))) error {
	outcome := make(chan error, 1)
	if !r.post(func() { start(func(err error) { outcome <- err }) }) {
		return ErrStopped
	}
	select {
	case err := <-outcome:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
