package engine

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"

	"paddock/internal/base/sqltext"
)

// A reply is an answer that may not leave yet.
type reply struct {
	body []byte
	Basis
}

// Serve answers a request at the end of dst. After an error this attempt was not applied.
func (d *Database) Serve(ctx context.Context, req *Request, dst []byte) ([]byte, Basis, error) {
	d.usage.requests.Add(1)
	req.tab.open(d.engine.now())
	req.tab.bytes = int64(len(req.Body))
	defer d.finish(req)
	if err := d.engine.measureBody(req); err != nil {
		return nil, Basis{}, err
	}
	for need := req.bodyMemory; ; {
		if err := d.reserve(ctx, req, need); err != nil {
			return nil, Basis{}, err
		}
		r := d.newRun(ctx, req)
		r.ofClient = true
		reply, err := r.serve(dst)
		r.endBeginning()
		r.endSighting(err)
		r.free()
		if err == nil {
			req.tab.bytes += int64(len(reply.body) - len(dst))
			req.handOver(reply.body)
			return reply.body, reply.Basis, nil
		}
		restart, ok := errors.AsType[*restartError](err)
		if !ok {
			return nil, Basis{}, err
		}
		req.tab.charge(&d.usage, d.engine.now())
		need, req.tab.began = restart.bytes, false
	}
}

// handOver leaves the claim with the answer, if that is what it is now needed for.
func (req *Request) handOver(answer []byte) {
	if req.Keep != nil && req.memory.Bytes() > 0 && 2*len(answer) > freeMemory {
		req.memory.Force(min(req.memory.Bytes(), int64(cap(answer))))
		req.Keep.Keep(req.memory)
		req.memory = nil
	}
}

func (d *Database) finish(req *Request) {
	req.memory.Release()
	req.tab.charge(&d.usage, d.engine.now())
}

func (r *run) serve(dst []byte) (reply, error) {
	b, err := r.read(r.db.name, &r.db.shapes)
	if err != nil {
		return r.refuse(dst, r.refuseBaton(err))
	}
	if len(r.body.Baton) > 0 && b.tenant != r.db.id {
		return reply{}, errBaton
	}
	last, err := r.resume(&b)
	if last == nil && err == nil {
		if r.concluded = b.concluded; r.beginsAnother() {
			r.state.Admit(sqltext.Rollback)
			r.endTransaction()
		}
		if err = r.makePlan(); err == nil && r.plan.Begins && b.stream == 0 {
			last, err = r.resent()
		}
	}
	if last == nil && err == nil {
		if r.plan.Severs() {
			if !r.state.Lost() {
				r.cause = bySevering
			}
			r.forfeit(r.cause)
		}
		if err = r.spareStream(); err == nil {
			err = r.admit()
		}
	}
	if errors.Is(err, errMustQueue) {
		return r.queue(dst)
	}
	if last != nil || err != nil {
		r.leave()
		return r.replay(dst, last), err
	}
	return r.proceed(dst)
}

// refuse answers a request that can't be read. Its baton may be that of the cluster whose backup this one was
// restored from, and it may have committed there.
func (r *run) refuse(dst []byte, why error) (reply, error) {
	if errors.Is(why, errBaton) {
		if first, found, err := r.recall(dst); found || err != nil {
			return first, err
		}
	}
	return reply{}, why
}

// recall returns the answer that the request's receipt has.
func (r *run) recall(dst []byte) (_ reply, found bool, _ error) {
	answer, shown, found, err := r.req.Log.Recall(r.ctx)
	if !found {
		return reply{}, false, err
	}
	return reply{append(dst, answer...), basisOf(shown, r.db.pages.TXID())}, true, err
}

// proceed answers a request that has been admitted.
func (r *run) proceed(dst []byte) (reply, error) {
	defer r.leave()
	if r.mayHaveReceipt() {
		if first, found, err := r.recall(dst); found || err != nil {
			return first, err
		}
	}
	r.req.Log.Begin()
	return r.perform(dst)
}

// perform runs the request, and appends its record if it needs one.
func (r *run) perform(dst []byte) (reply, error) {
	r.startExposure()
	r.answer.Reset(dst, r.req.Cursor)
	inherited := r.open()
	if !inherited { // others have had the turn since its last request
		r.doubtDump()
	}
	before := outset{r.session, r.switches, r.state.Inside()}
	err := r.metered(r.requests)
	if err == nil && r.req.Cancelled() && r.turn == writing && r.db.pages.Writer().Drafted() {
		err = r.undoCancelled(dst, before)
	}
	if err == nil {
		err = r.conclude()
	}
	if err != nil && r.req.Cancelled() {
		err = ErrCancelled
	}
	if err != nil {
		r.abandon()
		return reply{}, err
	}
	out := reply{r.answer.Finish(r.nextBaton()), r.basis()}
	if r.needsReceipt() {
		w := r.db.pages.Writer()
		changes := w.Drafted()
		out.Basis = Basis{Vouched: true}
		r.db.keepEarlier()
		if out.TXID, err = r.req.Log.Commit(r.ctx, w, out.body[len(dst):], r.pagesAt); err != nil {
			r.db.DropEarlier()
			r.abandon()
			return reply{}, err
		}
		r.db.plain.add(out.TXID)
		if !changes {
			out.Unseen = out.TXID - r.pagesAt
		} else if inherited {
			r.engine.spent.add(r.stream.id, r.stream.seq)
		}
	} else {
		r.lingers = inherited && (r.plan.Writes || r.plan.Sketches) && !r.held() && !r.flushed
	}
	r.detach()
	if s := r.stream; s != nil && (r.held() || r.lingers) {
		s.seq++
		r.engine.forgetLast(s)
		s.last = exchange{request: sha256.Sum256(r.req.Body), shown: cmp.Or(out.Shown(), r.pagesAt)}
		if answer := out.body[len(dst):]; len(answer) <= maxReplayBytes && !r.flushed {
			s.last.answer = bytes.Clone(answer)
		}
		if r.plan.stores || s.seq == 1 {
			s.stored = r.stored.clone()
		}
	}
	return out, nil
}

// conclude settles what becomes of the stream, after its statements have run.
func (r *run) conclude() error {
	r.heedCancel()
	if r.open() && r.req.KeyedTransaction && r.needsReceipt() { // its COMMIT failed or was skipped
		r.loseTransaction(byFailedCommit)
	}
	if err := r.clearNotes(); err != nil {
		return err
	}
	return r.holdIfNeeded()
}
