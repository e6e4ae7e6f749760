package engine

import (
	"errors"
	"fmt"

	"paddock/internal/base/hrana"
	"paddock/internal/base/sqltext"
	"paddock/internal/base/stock"
	"paddock/internal/base/txn"
	"paddock/internal/worker/engine/alter"
	"paddock/internal/worker/engine/sqlite"
)

var errStreamClosed = sqlite.NewError("STREAM_CLOSED", "an earlier request of this pipeline closed the stream")

// requests answers each request of the body. An error fails them all.
func (r *run) requests() error {
	inherited := r.state.Inside()
	for i := range r.body.Requests {
		err := r.request(i, &r.body.Requests[i], inherited)
		if own := r.ownFailure(err); own != nil {
			r.answer.Fail(own)
		} else if err != nil {
			return err
		}
		if err := r.checkAnswer(); err != nil {
			return err
		}
	}
	return r.keepPromise()
}

// ownFailure returns err if it is one that belongs in the answer.
func (r *run) ownFailure(err error) *hrana.Error {
	if err == nil {
		return nil
	}
	own, ok := errors.AsType[*hrana.Error](err)
	if ok {
		r.failure = own
		r.engine.metrics.errors.WithLabelValues(own.Code).Inc()
	}
	return own
}

// request answers one. inherited says that the body began inside a transaction.
func (r *run) request(index int, req *hrana.Request, inherited bool) error {
	if r.finished {
		return errStreamClosed
	}
	switch req.Type {
	case hrana.Execute, hrana.Batch:
		return r.steps(index, req)
	case hrana.Describe:
		return r.describe(req.SQL)
	case hrana.GetAutocommit:
		// The libsql package keeps this answer, so it mustn't tell of a transaction that the next request rolls back.
		ends := !inherited && index+1 < len(r.body.Requests) && r.body.Requests[index+1].Type == hrana.Close
		r.answer.Autocommit(ends || !r.state.Inside())
		return nil
	case hrana.Sequence:
		if err := r.sequence(index, req.SQL); err != nil {
			if !inherited && r.open() && r.plan.Autocommit() && r.guard.Client().ForgetsTransactions {
				r.tx.unnoticed = true
			}
			return err
		}
	case hrana.StoreSQL:
		if err := r.plan.refused[index]; err != nil {
			return err
		}
	case hrana.Close:
		if err := r.closeStream(inherited && hrana.AsksBeforeClose(r.body.Requests[:index])); err != nil {
			return err
		}
	}
	r.answer.Done(req.Type)
	return nil
}

// heedFailedScript loses the transaction that a script has left open, unless the next statement shows that its sender knows of that.
// Users of @tursodatabase/serverless may take it for rolled back. Their later writes would join it, and never commit.
func (r *run) heedFailedScript(next sqltext.Kind) {
	if r.tx.unnoticed && next != sqltext.Rollback && next != sqltext.RollbackTo {
		r.loseTransaction(byMissedCommit)
	}
	r.tx.unnoticed = false
}

// closeStream fails if the application may go on with its transaction, whose rest would then commit alone.
// So it may if its client follows that transaction: the libsql package sends a close with any COMMIT, which may yet fail.
func (r *run) closeStream(followed bool) error {
	r.finished = true
	switch {
	case r.plan.Severs():
		return r.lossError()
	case followed && r.state.Inside() && r.failure != nil:
		if r.open() {
			r.loseTransaction(byMissedCommit)
		}
		return r.failure // since that package shows only the error of the close
	}
	r.closed = true
	return nil
}

var errPoolDropped = sqlite.NewError("SQLITE_MISUSE", "this statement was not run, since your pool has dropped the transaction or the temporary table "+
	"that this connection's last call began. Use db.Begin, or a sql.Conn")

func (r *run) steps(index int, req *hrana.Request) error {
	// An odd mark says that a stream's first call left something on it, and that no later call on that stream has succeeded.
	first, marked := len(r.body.Baton) == 0, r.body.Echo%2 == 1
	if first && marked && !r.req.Cursor {
		r.closed, r.finished = true, true // so the pool takes another connection
		return errPoolDropped
	}
	r.answer.BeginSteps(req.Type)
	r.outcomes = r.outcomes[:0]
	inherited := r.state.Inside()
	for i := range req.Steps {
		if err := r.beforeStep(); err != nil {
			return err
		}
		step, outcome := &req.Steps[i], hrana.Skipped
		r.at = txn.PositionOf(index, i)
		if autocommit := !r.state.Inside(); !step.Condition.Holds(r.outcomes, autocommit) {
			r.exposed = r.exposed || autocommit && sqltext.Classify(step.SQL.Text).Writes()
			r.answer.SkipStep()
		} else if effect, err := r.statement(step, r); err == nil {
			outcome = hrana.Succeeded
			r.answer.EndStep(r.guard.Withhold(effect))
		} else if _, own := errors.AsType[*hrana.Error](err); own && inherited && r.guard.Client().IgnoresFailedSteps {
			r.loseTransaction(byMissedCommit)
			r.answer.DropSteps()
			return err
		} else if own := r.ownFailure(err); own != nil {
			outcome = hrana.Failed
			r.answer.FailStep(own)
		} else {
			return err
		}
		r.outcomes = append(r.outcomes, outcome)
		if err := r.checkAnswer(); err != nil {
			return err
		}
	}
	if req.RolledBackUnasked(r.outcomes, inherited) {
		r.loseTransaction(byScript)
	}
	r.answer.EndSteps()
	if marked || first && len(r.body.Requests) == 1 && (r.state.Inside() || r.conn != nil && r.conn.Private()) {
		r.answer.Mark(r.body.Echo + 1)
	}
	return nil
}

// sequence runs a script up to its first error.
func (r *run) sequence(index int, sql hrana.SQL) error {
	if !sql.HasText {
		return r.unusable(sql)
	}
	step := hrana.Step{SQL: sql, SkipRows: true}
	r.at = txn.PositionOf(index, 0)
	for text, rest := sqltext.Cut(sql.Text); text != nil; text, rest = sqltext.Cut(rest) {
		step.SQL.Text = text
		if _, err := r.statement(&step, noRows{}); err != nil {
			return err
		}
		r.at++
	}
	return nil
}

type noRows struct{}

func (noRows) Begin(hrana.Columns)     {}
func (noRows) Row([]hrana.Value) error { return nil }

// quickSQLBytes is how much SQL may be read before the first Tick looks at the time.
const quickSQLBytes = 1 << 10

// unusable says why sql can't be handed to SQLite, if it can't.
func (r *run) unusable(sql hrana.SQL) error {
	switch {
	case r.state.Lost():
		return r.lossError()
	case r.req.Cancelled():
		return errCancelled
	case r.gone:
		r.closed = true // not before its client has had an error, as some take a missing baton for a new stream
		return r.cause.streamGone()
	case !sql.HasText:
		return sqlite.NewError("SQL_NOT_FOUND", fmt.Sprintf("no SQL is stored as %d on this stream", sql.ID))
	case int64(r.answer.Len()) > r.limits.ResultBytes && sqltext.Classify(sql.Text) != sqltext.Rollback:
		return r.limits.ResultError() // names of columns fill an answer as well as rows do
	case len(sql.Text) > quickSQLBytes && r.engine.now() > r.timeUpAt && sqltext.Classify(sql.Text) != sqltext.Rollback:
		return r.limits.TimeError()
	}
	return nil
}

func (r *run) describe(sql hrana.SQL) error {
	if r.answer.DescribeRollback(&r.state, sql.Text) {
		return nil
	}
	if err := r.unusable(sql); err != nil {
		return err
	}
	if err := r.guard.Check(stock.Statement{SQL: sql.Text, Described: true}); err != nil {
		return err
	}
	if _, ok := alter.Parse(sql.Text); ok {
		r.answer.Describe(nil, hrana.NoColumns, false, false)
		return nil
	}
	if r.req.beginsConcurrent(sqltext.Classify(sql.Text), sql.Text) {
		sql.Text = sqltext.AsDeferred(sql.Text)
	}
	r.look()
	err := r.attach()
	if err == nil {
		err = r.conn.Describe(sql.Text, &r.answer)
	}
	r.settle(sqltext.Query, nil, err)
	return err
}
