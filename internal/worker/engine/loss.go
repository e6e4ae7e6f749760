package engine

import (
	"errors"

	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
	"paddock/internal/base/txn"
	"paddock/internal/worker/engine/sqlite"
)

// A transaction that ends without its client's asking is lost. Its stream then fails every statement until
// ROLLBACK, and goes on with all that it had before the transaction. If any of that is gone, it is closed instead.

var errBatonSpent = sqlite.NewError("OUTCOME_UNKNOWN", "an earlier request with this baton may have committed the transaction, "+
	"and this one did nothing. Send ROLLBACK, and read the data to find out. With an idempotency key, a resend gets the first answer")

func errSessionGone(c txn.Cause) error {
	return sqlite.NewError("STREAM_EXPIRED", "the stream has lost its temporary tables or stored SQL, because "+c.String()+". Start a new stream")
}

// loseTransaction rolls back whatever is left of the client's transaction. Nothing else does so and keeps the stream.
func (x *executor) loseTransaction(why txn.Cause) {
	x.cause = why
	if x.open() && (!x.conn.Private() || x.attach() != nil || x.rewind() != nil) {
		x.conn.Break() // closing it is the quickest rollback
	}
	x.closeIfBroken()
	x.endTransaction()
	x.state = txn.Lost()
}

// forfeit is loseTransaction between requests.
func (x *executor) forfeit(why txn.Cause) {
	x.loseTransaction(why)
	x.detach()
	x.shed(x.limits)
}

func (x *executor) closeIfBroken() {
	if x.conn != nil && x.conn.Broken() {
		x.gone = x.gone || x.conn.Private()
		x.closeConn()
	}
}

// settle tells the state machine what a statement, or a call that ran none, has left of the transaction.
func (x *executor) settle(kind sqltext.Kind, sql []byte, err error) txn.Change {
	result := txn.Result{Failed: err != nil || x.conn != nil && x.conn.Broken()}
	if own, is := errors.AsType[*sqlcall.Error](err); is {
		result.CutShort = own.Imposed
	}
	if result.Failed && !x.state.Lost() && !x.gone {
		x.cause = x.causeOfFailure(result)
	}
	x.closeIfBroken()
	result.Open = x.open()
	change := x.state.Settle(kind, sql, result)
	switch change {
	case txn.Ends:
		x.endTransaction()
	case txn.Loses:
		x.loseTransaction(x.cause)
	}
	x.concluded = x.state.Lost() && (x.concluded || kind == sqltext.Commit)
	return change
}

// heedCancel comes before each statement, and after the last.
func (x *executor) heedCancel() {
	if !x.tracker.cancelled() {
		return
	}
	if x.stream != nil {
		x.stream.cancelled.Store(false)
	}
	if x.open() {
		x.loseTransaction(txn.ByOperator)
	}
}

// heedFailedScript loses the transaction that a script has left open, unless the next statement shows that its sender knows of that.
// Users of some clients may take it for rolled back. Their later writes would join it, and never commit.
func (x *executor) heedFailedScript(next sqltext.Kind) {
	if x.tx.unnoticed && next != sqltext.Rollback && next != sqltext.RollbackTo {
		x.loseTransaction(txn.ByMissedCommit)
	}
	x.tx.unnoticed = false
}

// causeOfFailure is the cause of whatever a failed statement takes with it.
func (x *executor) causeOfFailure(result txn.Result) txn.Cause {
	switch {
	case x.tracker.cancelled():
		return txn.ByOperator
	case result.CutShort:
		return txn.ByLimit
	}
	return txn.BySQLite
}

// lossError is what a statement of a lost transaction gets.
func (x *executor) lossError() error {
	const gone = "the transaction is gone, and this request didn't commit it. Unless you have sent its COMMIT before, "
	subject := "the transaction"
	switch {
	case x.cause == txn.ByCommit:
		return errBatonSpent
	case x.cause == txn.BySevering && x.plan.Severs():
		return sqlcall.ErrSevered
	case x.orphaned && x.plan.Commits:
		subject = gone + "without this request's idempotency key, it"
	case !x.cause.Witnessed():
		subject = gone + "it"
	}
	advice := ". Send ROLLBACK"
	if x.cause != txn.ByOperator {
		advice += ", then run it again"
	}
	return sqlite.NewError("STREAM_EXPIRED", subject+" was rolled back, because "+x.cause.String()+advice)
}
