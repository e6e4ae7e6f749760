package engine

import (
	"context"
	"errors"
	"sync/atomic"

	"paddock/internal/base/hrana"
	"paddock/internal/base/sqltext"
	"paddock/internal/base/txn"
	"paddock/internal/worker/engine/sqlite"
)

// A transaction that ends without its client's asking is lost. Its stream then fails every statement until
// ROLLBACK, and goes on with all that it had before the transaction. If any of that is gone, it is closed instead.

var errBatonSpent = sqlite.NewError("OUTCOME_UNKNOWN", "an earlier request with this baton may have committed the transaction, "+
	"and this one did nothing. Send ROLLBACK, and read the data to find out. With an idempotency key, a resend gets the first answer")

func (c cause) streamGone() error {
	return sqlite.NewError("STREAM_EXPIRED", "the stream has lost its temporary tables or stored SQL, because "+c.String()+". Start a new stream")
}

// loseTransaction rolls back whatever is left of the client's transaction. Nothing else does so and keeps the stream.
func (r *run) loseTransaction(why cause) {
	r.cause = why
	if r.open() && (!r.conn.Private() || r.attach() != nil || r.rewind() != nil) {
		r.conn.Break() // closing it is the quickest rollback
	}
	r.closeIfBroken()
	r.endTransaction()
	r.state = txn.Lost()
}

// forfeit is loseTransaction between requests.
func (r *run) forfeit(why cause) {
	r.loseTransaction(why)
	r.detach()
	r.shed()
}

// forfeit loses the transaction of a locked stream, and ends the stream if its baton has all the rest.
func (d *Database) forfeit(s *stream, why cause) {
	d.engine.causes.add(s, why)
	ctx, cancel := context.WithTimeout(context.Background(), blockingIdle)
	defer cancel()
	r := d.newRun(ctx, &Request{})
	defer r.free()
	r.holdings, r.session, r.stored = s.holdings, s.session, append(r.stored, s.stored...)
	needed := r.needsWriter() // as its client's baton says, even if the rollback ends the need
	r.forfeit(why)
	d.mu.Lock()
	s.opener = nil // or the next run with its key would get the lost transaction's baton
	d.mu.Unlock()
	r.park(s, needed && !r.gone, s.lastAt)
}

func (r *run) closeIfBroken() {
	if r.conn != nil && r.conn.Broken() {
		r.gone = r.gone || r.conn.Private()
		r.closeConn()
	}
}

// settle tells the state machine what a statement, or a call that ran none, has left of the transaction.
func (r *run) settle(kind sqltext.Kind, sql []byte, err error) txn.Change {
	result := txn.Result{Failed: err != nil || r.conn != nil && r.conn.Broken()}
	if own, is := errors.AsType[*hrana.Error](err); is {
		result.CutShort = own.Imposed
	}
	if result.Failed && !r.state.Lost() && !r.gone {
		r.cause = r.causeOfFailure(result)
	}
	r.closeIfBroken()
	result.Open = r.open()
	change := r.state.Settle(kind, sql, result)
	switch change {
	case txn.Ends:
		r.endTransaction()
	case txn.Loses:
		r.loseTransaction(r.cause)
	}
	r.concluded = r.state.Lost() && (r.concluded || kind == sqltext.Commit)
	return change
}

// beginsAnother says whether a client begins a transaction in place of the ROLLBACK that should follow the failed COMMIT of a lost one.
func (r *run) beginsAnother() bool {
	return r.concluded && r.state.Lost() && r.guard.Client().OmitsRollback
}

// causeOfFailure is the cause of whatever a failed statement takes with it.
func (r *run) causeOfFailure(result txn.Result) cause {
	switch {
	case r.cancelled():
		return byOperator
	case result.CutShort:
		return byLimit
	}
	return bySQLite
}

// lossError is what a statement of a lost transaction gets.
func (r *run) lossError() error {
	const gone = "the transaction is gone, and this request didn't commit it. Unless you have sent its COMMIT before, "
	subject := "the transaction"
	switch {
	case r.cause == byCommit:
		return errBatonSpent
	case r.cause == bySevering && r.plan.Severs():
		return hrana.ErrSevered
	case r.orphaned && r.plan.Commits:
		subject = gone + "without this request's idempotency key, it"
	case !r.cause.witnessed():
		subject = gone + "it"
	}
	advice := ". Send ROLLBACK"
	if r.cause != byOperator {
		advice += ", then run it again"
	}
	return sqlite.NewError("STREAM_EXPIRED", subject+" was rolled back, because "+r.cause.String()+advice)
}

// spentBatons remembers the batons on which transactions have lately committed. A stream is gone after
// a commit as it is after a loss, and only a request with a key finds its receipt.
type spentBatons [1 << 16]atomic.Uint64

func (b *spentBatons) add(stream, seq uint64) { b.place(stream + seq).Store(stream + seq) }

func (b *spentBatons) has(stream, seq uint64) bool { return b.place(stream+seq).Load() == stream+seq }

func (b *spentBatons) place(sum uint64) *atomic.Uint64 { return &b[sum%uint64(len(b))] }
