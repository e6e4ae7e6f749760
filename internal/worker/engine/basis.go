package engine

import "paddock/internal/base/lease"

// A Basis is what an answer rests on. The engine waits for none of it: its caller must, before the
// answer leaves.
type Basis struct {
	// TXID is the last that the answer may reflect, which must be committed (C4). It is 0 for an answer
	// that shows nothing of the database, such as a BEGIN's.
	TXID lease.TXID
	// Vouched says that the commit of TXID is proof enough of the lease, since it is the request's own
	// record. Any other answer needs proof (C5), inside a transaction too.
	Vouched bool
}

// An exposure is what a run has done that decides what its answer rests on.
type exposure struct {
	shown   bool       // it may show something of the database
	txid    lease.TXID // the last that it may have seen
	exposed bool       // it came to a write outside any transaction
	flushed bool       // part of the answer has left
}

// startExposure comes before a run's first statement.
func (r *run) startExposure() { r.txid = r.db.pages.TXID() }

// look comes before anything that may show the database.
func (r *run) look() { r.shown = true }

// basis returns what an answer with no record of its own rests on.
func (r *run) basis() Basis {
	if !r.shown {
		return Basis{}
	}
	return Basis{TXID: r.txid}
}
