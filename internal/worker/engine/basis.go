package engine

import (
	"sync/atomic"

	"paddock/internal/base/lease"
)

// A Basis is what an answer rests on. The engine waits for none of it: its caller must, before the
// answer leaves.
type Basis struct {
	// TXID is the last that the answer may reflect, which must be committed (C4). It is 0 for an answer
	// that shows nothing of the database, such as a BEGIN's.
	TXID lease.TXID
	// Unseen counts the last commits up to TXID that came after what the answer shows: after its transaction's
	// snapshot, or after the first answer that it repeats.
	Unseen lease.TXID
	// Vouched says that the commit of TXID is proof enough of the lease, since it is the request's own
	// record. Any other answer needs proof (C5), inside a transaction too.
	Vouched bool
	// Transaction numbers the one that the request has left open in the write turn, if any. A read lease is then proof enough (H2).
	Transaction uint64
}

// Shown returns the last commit that the answer shows.
func (b Basis) Shown() lease.TXID { return b.TXID - b.Unseen }

// basisOf returns the basis of an answer that shows the tenant as of one commit, and may know of a later one.
func basisOf(shown, known lease.TXID) Basis {
	return Basis{TXID: max(shown, known), Unseen: known - min(shown, known)}
}

// An exposure is what a request has done that decides what its answer rests on.
type exposure struct {
	shown   bool       // it may show something of the database
	txid    lease.TXID // the last that it may have seen
	pagesAt lease.TXID // that of the pages that it was last on
	took    lease.TXID // that of the last snapshot that it took, behind which no later one may lie
	exposed bool       // it came to a write outside any transaction
}

// startExposure comes before a request's first statement.
func (x *executor) startExposure() {
	x.pagesAt = x.version().TXID
	x.txid = x.db.pages.TXID()
	x.shown = x.snapshot != nil // every answer of a transaction names its snapshot
	if x.snapshot != nil && x.turn != writing {
		// It can't see later commits, and on a busy tenant one is always under way.
		x.txid = x.db.plain.before(x.txid)
	}
}

// plainCommits is the latest series of records that are all clients' own commits. Any other record may change the tenant's
// settings, which an answer reflects whatever its snapshot.
type plainCommits struct{ after, last atomic.Uint64 }

// add follows such a commit, in the write turn.
func (p *plainCommits) add(txid lease.TXID) {
	if p.last.Load() != uint64(txid-1) {
		p.after.Store(uint64(txid - 1))
	}
	p.last.Store(uint64(txid))
}

// before returns a txid from which only clients' own commits lead to the given one. It is 0 only if that one is,
// since a [Basis] of 0 shows nothing.
func (p *plainCommits) before(txid lease.TXID) lease.TXID {
	if p.last.Load() < uint64(txid) {
		return txid
	}
	return min(txid, lease.TXID(max(p.after.Load(), 1)))
}

// look comes before anything that may show the database.
func (x *executor) look() { x.shown = true }

// basis returns what an answer with no record of its own rests on.
func (x *executor) basis() (b Basis) {
	if x.shown {
		b = basisOf(x.pagesAt, x.txid)
	}
	if x.turn == writing && x.open() && x.conn.Writing() && x.snapshot == nil {
		b.Transaction = x.tx.number
	}
	return b
}
