package tenant

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/loop"
	"paddock/internal/base/pace"
	"paddock/internal/base/readlease"
	"paddock/internal/base/receipt"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/replication"
	"paddock/internal/worker/tenant/lifecycle"
)

// This file is the only way out of an attempt. Every answer, each later part of a cursor and every
// final refusal waits here until what it reflects is committed (C4) and the lease is proved (C5).

// A proof is what shows that an answer isn't stale. The zero value is safe for any answer.
type proof uint8

const (
	byStandby      proof = iota // its txid is committed, and a standby confirms the lease now
	byStandbyAlone              // likewise, and no commit will do for that word: it must follow the grant of a read lease (H1)
	byCommit                    // its txid is committed: see [engine.Basis]
	byOthers                    // it comes from a settled head or through another writer's exit, or reflects no tenant
)

// An outcome is an answer that may not leave yet.
type outcome struct {
	answer call.Answer
	upTo   lease.TXID // the last that it may reflect
	proof  proof
	// transaction numbers the one that it leaves open in the write turn, whose read lease may stand in for a standby's word (H2).
	transaction uint64
	rest        *coroutine // of a cursor whose answer comes in parts
}

func (a *attempt) outcomeOf(body []byte, basis engine.Basis) outcome {
	out := outcome{answer: call.Answer{TXID: basis.Shown(), Route: a.t.tenure.Route(), Body: body}, upTo: basis.TXID, transaction: basis.Transaction}
	out.answer.Members, out.answer.Tenure = a.t.tenure.Members(), a.t.tenure.First()
	switch {
	case basis.Vouched:
		out.proof = byCommit
	case basis.TXID == 0: // it shows nothing, or a tenant with no commit yet
		out.upTo, out.answer.TXID = a.last, a.applied
	}
	return out
}

// provedByLog says whether a record has committed that was appended after the request arrived, which proves the
// lease as a confirmation does (C5). The one after a.last may have been on its way already.
func (a *attempt) provedByLog() bool { return a.Op.SQL() && a.t.committed.get() > a.last+1 }

// provedByOthers says whether an answer can do without this tenure's word: there is none, its last head is settled (F3), or a later lease gave the answer.
func (a *attempt) provedByOthers(answer call.Answer) bool {
	return a.t == nil || a.t.tenure.Retired() || answer.Route.Lease > a.t.tenure.Route().Lease
}

// A highWater is a txid that only rises.
type highWater struct{ txid atomic.Uint64 }

func (h *highWater) get() lease.TXID { return lease.TXID(h.txid.Load()) }

func (h *highWater) raise(txid lease.TXID) {
	for old := h.txid.Load(); old < uint64(txid) && !h.txid.CompareAndSwap(old, uint64(txid)); {
		old = h.txid.Load()
	}
}

// administered takes an operation other than SQL to reflect all of the tenant, unless it has ended the tenure.
func (a *attempt) administered(answer call.Answer, err error) (outcome, error) {
	moved := a.Op == call.Move && answer.Route.Writer != a.host.cfg.Node
	warmed := a.Op == call.Take && a.t == nil
	if err != nil || moved || warmed || a.Op == call.Sleep || a.Op == call.Delete {
		return outcome{answer: answer, proof: byOthers}, err
	}
	return outcome{answer: answer, upTo: a.t.tenure.Last()}, nil
}

// An exit holds an attempt's outcome while it waits. No goroutine waits with it: whoever learns that
// it may leave sends it.
type exit struct {
	done     func(call.Answer, error)
	held     outcome
	confirms bool                         // it waits for a standby's word on the lease
	visit    lifecycle.Visit              // counts it from its admission until all of its answer has left
	release  func(lease.Condition, error) // attempt.settle, made once
}

// leave ends an attempt that has run.
func (a *attempt) leave(out outcome, err error) {
	a.held, a.trace.ran = out, time.Since(a.arrived)
	if err == nil {
		err = a.mayShow()
	}
	switch {
	case err != nil:
		a.fail(err)
	case out.proof == byOthers && a.provedByOthers(out.answer):
		a.settle(lease.Condition{}, nil)
	default:
		a.confirms = out.proof == byStandbyAlone || out.proof != byCommit && !a.provedByLog()
		to := a.recipient()
		if out.transaction != 0 {
			to.Statement = replication.Statement{Transaction: out.transaction, Caller: a.Clock.Beside(readlease.ThisMachine())}
		}
		a.t.tenure.Then(to, out.upTo, a.confirms, a.patience(), a.release)
	}
}

// recipient returns who may finish the answer's wait. Nobody can once the tenure has ended, and the request is then sent again.
// So the writer does it all if the tenant is about to move or sleep, or if no receipt could repeat the answer.
func (a *attempt) recipient() replication.Recipient {
	if !a.t.life.State().Delegates() || len(a.held.answer.Body) > receipt.MaxAnswer/2 { // packing may lengthen it
		return replication.Recipient{}
	}
	return replication.Recipient{Worker: a.Sender, Offer: a.Offer}
}

// settle hears whether the held outcome may leave, and what its sender must still wait for (C8).
func (a *attempt) settle(condition lease.Condition, err error) {
	if err != nil {
		go a.fail(err) // which may call the replicator
		return
	}
	if a.held.proof != byOthers {
		if condition.Stored.TXID == 0 {
			a.t.committed.raise(a.held.upTo)
		}
		a.noteWait(condition.Lease != 0)
	}
	answer, reusable := a.held.answer, a.Op.Pipeline()
	answer.Condition = condition
	if a.held.rest != nil {
		answer.Rest = a.stream
	} else {
		a.visit.Exit()
	}
	a.logIfSlow(nil)
	a.done(answer, nil)
	if reusable {
		*a = attempt{exit: exit{release: a.release}}
		attemptPool.Put(a)
	}
}

// settledAfter is the age of a tenant's data from which its commits no longer wait for its own takeover.
const settledAfter = time.Second

// noteWait tells admission how long a client's answer has waited for a standby, and background work too if that was for a commit.
// A delegated answer waits for its standby elsewhere, so its short wait here would hide a queue from admission.
func (a *attempt) noteWait(delegated bool) {
	if !a.doubt && !a.confirms || !a.Op.SQL() || a.arrived.Sub(a.d.opened) <= settledAfter {
		return
	}
	wait := time.Since(a.arrived) - a.trace.ran
	if !delegated {
		a.held.answer.StandbyWait = wait
	}
	if a.doubt {
		pace.Clients.Note(wait)
	}
}

const slowProof = 100 * time.Millisecond

// wantsLargeParts says whether a round trip for each small part would hold a cursor back: if the last proof was slow, or if
// its client reads quickly. That shows only once it has been sent more than the sockets' buffers hold.
func wantsLargeParts(proof time.Duration, sent int, since time.Duration) bool {
	const buffered, quickPerSecond = 8 << 20, 20 << 20
	return proof > slowProof || sent > buffered && float64(sent) > quickPerSecond*since.Seconds()
}

// stream writes the later parts of a cursor whose first part has left. Each needs the lease proved anew, since a
// successor may have revoked the token meanwhile.
func (a *attempt) stream(w io.Writer) error {
	defer a.visit.Exit()
	rest := a.held.rest
	defer rest.stop()
	for began, sent := time.Now(), 0; !rest.ended; {
		part, err := rest.next()
		if err == nil {
			err = a.mayShow()
		}
		if err == nil {
			asked := time.Now()
			err = a.Confirm(a.caller, part.upTo)
			a.sql.LargeChunks = wantsLargeParts(time.Since(asked), sent, time.Since(began))
			sent += len(part.answer.Body)
		}
		if err != nil {
			r := classify(err)
			_, err = w.Write(engine.CursorFailure(string(r.Code), r.Error()))
			return err
		}
		if _, err := w.Write(part.answer.Body); err != nil {
			return err
		}
	}
	return nil
}

// fail drops the held outcome, and refuses the attempt or runs it again.
func (a *attempt) fail(err error) {
	if a.held.rest != nil {
		a.held.rest.stop()
	}
	a.visit.Exit()
	a.held.answer.Abandon()
	a.held = outcome{}
	if a.t != nil && !a.doubt && !a.sql.Cancelled() && ended(a.t.tenure) && time.Now().Before(a.deadline) {
		// The tenant moved, went cold or was fenced under a request that has had no effect: look again.
		a.left, a.trace.begun = 0, 0
		loop.Go(a)
		return
	}
	refusal := a.refusal(err)
	a.logIfSlow(refusal)
	a.done(call.Answer{}, refusal)
}

// refusal turns what ended the attempt into what the router should hear.
func (a *attempt) refusal(err error) *call.Refusal {
	r := classify(err)
	if a.t == nil {
		return r
	}
	a.t.examine(err)
	switch {
	case a.sql.Cancelled(): // the router would send it again after any refusal that isn't final
		r = classify(engine.ErrCancelled)
	case a.doubt:
		r.Code = api.OutcomeUnknown
	case final(r): // it reflects the tenant's state, as any answer does
		if err := a.Confirm(a.caller, a.t.tenure.Last()); err != nil {
			r = classify(err)
		}
	}
	return r
}

// Confirm waits until txid is committed and a standby has confirmed the lease. Outside this file it is
// only for what leaves by another way than the answer, as the content of a fork does.
func (a *attempt) Confirm(ctx context.Context, txid lease.TXID) error {
	loop.Block()
	ctx, cancel := context.WithTimeout(ctx, a.patience())
	defer cancel()
	return a.t.tenure.Await(ctx, txid, true)
}
