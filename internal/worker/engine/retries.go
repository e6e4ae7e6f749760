package engine

// heedRetries gives a client that has declared that it retries what the tenant's setting would, but only while the tenant is
// contended: a request is waiting for the write turn, or concurrent transactions are open, which would otherwise be waiting.
// At other times its transactions take the turn, and so meet no conflict and leave no gap.
func (p *pipeline) heedRetries() {
	if !p.body.Retries || !p.req.MayBeConcurrent || p.req.Concurrent {
		return
	}
	if x := &p.exec; x.state.Inside() {
		p.req.Concurrent = x.tx.concurrent() // so that a hot statement takes the turn early
	} else {
		p.req.Concurrent = p.db.turn.Contended() || p.db.rowIDs.Shared()
	}
}
