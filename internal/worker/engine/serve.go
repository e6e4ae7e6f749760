package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"paddock/internal/base/sqltext"
	"paddock/internal/base/txn"
	"paddock/internal/worker/engine/baton"
	"paddock/internal/worker/engine/sqlite"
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
		p := d.newPipeline(ctx, req)
		reply, err := p.serve(dst)
		p.admission.end()
		p.exec.tracker.end(err)
		p.free()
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
		req.tab.queued.Store(0) // the next run counts from what is then left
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

func (p *pipeline) serve(dst []byte) (reply, error) {
	if err := p.decode(); err != nil {
		return reply{}, err
	}
	p.checkout.heedDisowning()
	b, err := p.checkout.read(p.body.Baton)
	if err == nil && len(p.body.Baton) > 0 && b.Tenant != p.db.id {
		err = fmt.Errorf("%w: %w", ErrBadRequest, baton.ErrForeign)
	}
	if errors.Is(err, baton.ErrForeign) {
		// It may be of the cluster or of the tenant that this one was brought back from, and the request may have committed there.
		if first, found, err := p.recall(dst); found || err != nil {
			return first, err
		}
	}
	if err != nil {
		return reply{}, err
	}
	last, err := p.prepare(&b)
	if last == nil && err == nil {
		err = p.admission.enter(p.body.Requests)
	}
	switch {
	case errors.Is(err, errMustQueue):
		return p.queue(dst)
	case last != nil:
		p.leave()
		return reply{append(dst, last.answer...), basisOf(last.shown, p.db.pages.TXID())}, nil
	case err != nil:
		p.leave()
		return reply{}, err
	}
	return p.proceed(dst)
}

// prepare gets the baton's session and makes the plan. If the request has been answered before, it returns that answer instead.
func (p *pipeline) prepare(b *baton.Baton) (*exchange, error) {
	x := &p.exec
	if last, err := p.checkout.resume(b, p.body.Requests); last != nil || err != nil {
		return last, err
	}
	// Some clients begin a transaction in place of the ROLLBACK that should follow the failed COMMIT of a lost one.
	if x.concluded = b.Concluded; x.concluded && x.state.Lost() && p.guard.stock.Client().OmitsRollback {
		x.state.Admit(sqltext.Rollback)
		x.endTransaction()
	}
	p.heedRetries()
	if err := p.makePlan(); err != nil {
		return nil, err
	}
	if !p.req.tape.lent() {
		p.considerOffer()
	} else if !p.fitsTape(p.req.tape.index) {
		return nil, errUnfit
	}
	if x.plan.Begins && b.Stream == 0 {
		if err := p.admission.awaitFirstSend(p.checkout.opener()); err != nil {
			return nil, err
		}
		if last, err := p.checkout.resent(); last != nil || err != nil {
			return last, err
		}
	}
	if x.plan.Severs() {
		if !x.state.Lost() {
			x.cause = txn.BySevering
		}
		x.forfeit(x.cause)
	}
	return nil, x.spareStream()
}

// leave gives up what the session doesn't need until its next request.
func (p *pipeline) leave() {
	p.admission.leave()
	p.checkout.giveBack(p.out.keptBytes())
}

// A queued pipeline proceeds once it has the write turn, perhaps on another goroutine.
type queued struct {
	pipeline *pipeline
	reply    reply // its body is where to put the answer, until then
	err      error
	admitted bool
}

// Do implements [fair.Job].
func (q *queued) Do() {
	if q.admitted = q.pipeline.admission.gotTurn(); q.admitted {
		q.reply, q.err = q.pipeline.proceed(q.reply.body)
	}
}

func (p *pipeline) queue(dst []byte) (reply, error) {
	for {
		p.queued = queued{pipeline: p, reply: reply{body: dst}}
		err := p.admission.queue(&p.queued)
		if p.queued.admitted {
			return p.queued.reply, p.queued.err
		}
		if err == nil {
			err = p.admission.awaitNewTransaction()
		}
		if err != nil {
			p.leave()
			return reply{}, err
		}
	}
}

// recall returns the answer that the request's receipt has.
func (p *pipeline) recall(dst []byte) (_ reply, found bool, _ error) {
	answer, shown, found, err := p.req.Log.Recall(p.ctx)
	if !found {
		return reply{}, false, err
	}
	return reply{append(dst, answer...), basisOf(shown, p.db.pages.TXID())}, true, err
}

// proceed answers a request that has been admitted.
func (p *pipeline) proceed(dst []byte) (reply, error) {
	defer p.leave()
	if p.mayHaveReceipt() {
		if first, found, err := p.recall(dst); found || err != nil {
			return first, err
		}
	}
	if p.req.continues = p.exec.stream != nil; p.req.continues {
		p.renewLimits()
	}
	p.req.Log.Begin()
	out, err := p.perform(dst)
	if err != nil {
		p.exec.abandon()
		return reply{}, err
	}
	p.exec.detach()
	p.checkout.remember(out.body[len(dst):], cmp.Or(out.Shown(), p.exec.pagesAt))
	return out, nil
}

// Continues says whether the running request has a session that the writer held. An error of its [Log] would end that,
// so it can't be tried again under other limits. It runs under those that were in force when its wait ended.
func (req *Request) Continues() bool { return req.continues }

func (p *pipeline) renewLimits() {
	if now := cmp.Or(p.req.limits, p.db.limits.Load()); *now != *p.limits {
		p.limits = now
		p.req.tape.spoil() // its footing has the old ones
	}
}

// perform runs the request, and appends its record if it needs one.
func (p *pipeline) perform(dst []byte) (out reply, err error) {
	x := &p.exec
	inherited := x.open()
	if err = p.run(dst); err != nil && p.req.Cancelled() {
		err = ErrCancelled
	}
	if err == nil && p.req.tape != nil {
		err = p.endTape()
	}
	if err == nil {
		err = x.takeDefinitions()
	}
	if err != nil {
		return reply{}, err
	}
	out = reply{p.out.answer.Finish(p.checkout.nextBaton()), x.basis()}
	if !p.needsReceipt() {
		p.checkout.lingers = inherited && (x.plan.Writes || x.plan.Sketches) && !p.checkout.held() && !x.meter.flushed
		return out, nil
	}
	w := p.db.pages.Writer()
	changes := w.Drafted()
	out.Basis = Basis{Vouched: true}
	p.db.keepEarlier()
	if out.TXID, err = p.req.Log.Commit(p.ctx, w, out.body[len(dst):], x.pagesAt); err != nil {
		p.db.DropEarlier()
		return reply{}, err
	}
	p.db.plain.add(out.TXID)
	if !changes {
		out.Unseen = out.TXID - x.pagesAt
	} else if inherited {
		p.engine.spent.add(x.stream.id, x.stream.seq)
	}
	return out, nil
}

// run runs the statements, and settles what becomes of the session.
func (p *pipeline) run(dst []byte) error {
	x := &p.exec
	x.startExposure()
	if p.req.tape != nil {
		p.req.tape.rewind()
	}
	p.out.answer.Reset(dst, p.req.Cursor)
	if !x.open() { // others have had the turn since its last request
		x.doubtDump()
	}
	vars, inside := x.vars, x.state.Inside()
	err := x.meter.run(p.requests)
	if err == nil && p.req.Cancelled() && x.turn == writing && p.db.pages.Writer().Drafted() {
		err = p.undoCancelled(dst, vars, inside)
	}
	if err != nil {
		return err
	}
	x.heedCancel()
	if x.open() && p.req.KeyedTransaction && p.needsReceipt() { // its COMMIT failed or was skipped
		x.loseTransaction(txn.ByFailedCommit)
	}
	if p.guard.stock.Bars() {
		p.exec.closed = true
	}
	if err := p.guard.clearNotes(); err != nil {
		return err
	}
	return p.checkout.holdIfNeeded(p.out.keptBytes())
}

// undoCancelled takes back all that the request did, to the given vars and state, and answers it anew with each statement failing.
// That answer gets a receipt, so that no resend runs.
func (p *pipeline) undoCancelled(dst []byte, vars sqlite.Session, wasInside bool) error {
	x := &p.exec
	inside := x.state.Inside()
	x.gone = x.gone || x.private()
	x.closeConn()
	p.db.pages.Writer().Discard()
	x.endTransaction()
	x.vars, x.state, x.cause, x.closed, x.exposed = vars, lostIf(wasInside), txn.ByOperator, false, true
	p.guard.switches, p.finished = switches{}, false
	p.out.answer.Reset(dst, p.req.Cursor)
	err := x.meter.run(p.requests)
	if inside { // its BEGIN has now failed, but its client may carry on
		x.state = lostIf(true)
	}
	return err
}
