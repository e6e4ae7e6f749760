package engine

import "paddock/internal/base/lease"

// A Basis is what an answer rests on. The engine waits for none of it: its caller must, before the
// answer leaves.
type Basis struct {
	TXID lease.TXID // the last that the answer may reflect, which must be committed (C4)
	// Vouched says that the commit of TXID is proof enough of the lease, since it is the request's own
	// record. Otherwise a standby must confirm the lease as well (C5).
	Vouched bool
}

// An exposure is what a run has done that decides what its answer rests on.
type exposure struct {
	txid    lease.TXID // the last that it may have seen
	exposed bool       // it came to a write outside any transaction
	flushed bool       // part of the answer has left
}

// mayHaveReceipt says whether an earlier attempt could have left one (E3).
func (r *run) mayHaveReceipt() bool {
	return r.orphaned || r.turn == writing && (r.plan.ends || !r.inTransaction())
}

// needsReceipt says, after the request has run, whether any attempt at it could commit (E2).
// Statements inside a transaction can't.
func (r *run) needsReceipt() bool {
	p := &r.plan
	return r.turn == writing && (r.db.pages.Writer().Drafted() || r.exposed || p.commits || p.writes && (p.ends || !r.inTransaction()))
}
