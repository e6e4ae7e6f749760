package engine

import "paddock/internal/worker/engine/sqlite"

// Expire is for a worker that has given up on a request. If the request is inside a transaction, it
// returns the answer that tells the client that the transaction is lost, as one stock client takes
// any status but 200 to mean that it may go on outside the transaction. There is no such answer if
// an attempt may have applied and the request could commit.
func (e *Engine) Expire(tenant string, body []byte, cursor, maybeApplied bool, why string) (answer []byte, ok bool) {
	r := &run{engine: e, req: &Request{Body: body, Cursor: cursor}, lost: true, refusal: sqlite.NewError("UNAVAILABLE", why)}
	r.whyLost = sqlite.NewError("STREAM_EXPIRED", "the transaction was rolled back, since this request was refused: "+why)
	b, err := r.read(tenant, nil)
	if err != nil || !b.inTransaction {
		return nil, false
	}
	r.tempLost = b.hasTemp
	if p := &r.plan; r.makePlan() != nil || maybeApplied && (p.commits || p.unknown || p.ends && p.writes) {
		return nil, false
	}
	r.answer.Reset(nil, cursor)
	if r.requests() != nil {
		return nil, false
	}
	if r.closed {
		return r.answer.Finish(nil), true
	}
	// While the baton names the stream, it makes the writer end that.
	b.inTransaction, b.lost = r.lost, r.lost
	if !r.lost {
		b.stream, b.seq = 0, 0
	}
	return r.answer.Finish(e.batons.encode(tenant, &b)), true
}
