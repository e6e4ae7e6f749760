package engine

import "paddock/internal/base/lease"

// A Basis is what an answer rests on. The engine waits for none of it: its caller must, before the
// answer leaves.
type Basis struct {
	// TXID is the last that the answer may reflect, which must be committed (C4). It is 0 for an answer
	// that shows nothing of the database, such as a BEGIN's.
	TXID lease.TXID
	// Vouched says that the commit of TXID is proof enough of the lease, since it is the request's own
	// record, or its transaction's snapshot, which was proved before (C7). Otherwise it needs proof (C5).
	Vouched bool
}

// A view is how much of the database an answer may show.
type view uint8

const (
	nothing view = iota
	provedSnapshot
	latest
)

// An exposure is what a run has done that decides what its answer rests on.
type exposure struct {
	shown   view
	txid    lease.TXID // the last that it may have seen
	proved  lease.TXID // of the snapshot that its transaction came with
	exposed bool       // it came to a write outside any transaction
	flushed bool       // part of the answer has left
}

// startExposure comes before a run's first statement.
func (r *run) startExposure() {
	r.txid = r.db.pages.TXID()
	if r.tx.proved {
		r.shown, r.proved = provedSnapshot, r.tx.txid
	}
}

// look comes before anything that may show the database.
func (r *run) look() {
	if !r.tx.proved {
		r.shown = latest
	}
}

// basis returns what an answer with no record of its own rests on.
func (r *run) basis() Basis {
	switch r.shown {
	case nothing:
		return Basis{}
	case provedSnapshot:
		return Basis{TXID: r.proved, Vouched: true}
	}
	return Basis{TXID: r.txid}
}

// noteProof counts the transaction's snapshot as proved. So it is, for any request that can go on with the
// transaction: that needs the baton of this answer, or of its repeat, and those leave only with proof.
func (r *run) noteProof(basis Basis) {
	if r.hasRead() && r.inTransaction() && !r.tx.proved {
		r.tx.proved, r.tx.txid = true, max(r.txid, basis.TXID)
	}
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
