package engine

import (
	"errors"

	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
	"paddock/internal/base/stock"
	"paddock/internal/base/txn"
	"paddock/internal/worker/engine/sqlite"
)

var errStreamClosed = sqlite.NewError("STREAM_CLOSED", "an earlier request of this pipeline closed the stream")

// requests answers each request of the body. An error fails them all.
func (p *pipeline) requests() error {
	inherited := p.exec.state.Inside()
	for i := range p.body.Requests {
		err := p.request(i, &p.body.Requests[i], inherited)
		if own := p.out.ownFailure(err); own != nil {
			p.out.answer.Fail(own)
		} else if err != nil {
			return err
		}
		if err := p.out.check(); err != nil {
			return err
		}
	}
	return p.out.keepPromise()
}

// request answers one. inherited says that the body began inside a transaction.
func (p *pipeline) request(index int, req *sqlcall.Request, inherited bool) error {
	if p.finished {
		return errStreamClosed
	}
	switch req.Type {
	case sqlcall.Execute, sqlcall.Batch:
		return p.steps(index, req)
	case sqlcall.Describe:
		return p.describe(req.SQL)
	case sqlcall.GetAutocommit:
		// The libsql package keeps this answer, so it mustn't tell of a transaction that the next request rolls back.
		ends := !inherited && index+1 < len(p.body.Requests) && p.body.Requests[index+1].Type == sqlcall.Close
		p.out.answer.Autocommit(ends || !p.exec.state.Inside())
		return nil
	case sqlcall.Sequence:
		if err := p.sequence(index, req.SQL); err != nil {
			if !inherited && p.exec.open() && p.exec.plan.Autocommit() && p.guard.stock.Client().ForgetsTransactions {
				p.exec.tx.unnoticed = true
			}
			return err
		}
	case sqlcall.StoreSQL:
		if err := p.refusedStores[index]; err != nil {
			return err
		}
	case sqlcall.Close:
		if err := p.closeStream(inherited && sqlcall.AsksBeforeClose(p.body.Requests[:index])); err != nil {
			return err
		}
	}
	p.out.answer.Done(req.Type)
	return nil
}

// closeStream fails if the application may go on with its transaction, whose rest would then commit alone.
// So it may if its client follows that transaction: the libsql package sends a close with any COMMIT, which may yet fail.
func (p *pipeline) closeStream(followed bool) error {
	p.finished = true
	switch {
	case p.exec.plan.Severs():
		return p.exec.lossError()
	case followed && p.exec.state.Inside() && p.out.failure != nil:
		if p.exec.open() {
			p.exec.loseTransaction(txn.ByMissedCommit)
		}
		return p.out.failure // since that package shows only the error of the close
	}
	p.exec.closed = true
	return nil
}

var errPoolDropped = sqlite.NewError("SQLITE_MISUSE", "this statement was not run, since your pool has dropped the transaction or the temporary table "+
	"that this connection's last call began. Use db.Begin, or a sql.Conn")

func (p *pipeline) steps(index int, req *sqlcall.Request) error {
	// An odd mark says that a stream's first call left something on it, and that no later call on that stream has succeeded.
	first, marked := len(p.body.Baton) == 0, p.body.Echo%2 == 1
	if first && marked && !p.req.Cursor {
		p.exec.closed, p.finished = true, true // so the pool takes another connection
		return errPoolDropped
	}
	p.out.answer.BeginSteps(req.Type)
	p.out.outcomes = p.out.outcomes[:0]
	inherited := p.exec.state.Inside()
	for i := range req.Steps {
		if err := p.out.beforeStep(); err != nil {
			return err
		}
		step, outcome := &req.Steps[i], sqlcall.Skipped
		p.exec.at = txn.PositionOf(index, i)
		if autocommit := !p.exec.state.Inside(); !step.Condition.Holds(p.out.outcomes, autocommit) {
			p.exec.exposed = p.exec.exposed || autocommit && sqltext.Classify(step.SQL.Text).Writes()
			p.out.answer.SkipStep()
		} else if effect, err := p.step(step); err == nil {
			outcome = sqlcall.Succeeded
			p.out.answer.EndStep(effect)
		} else if _, own := errors.AsType[*sqlcall.Error](err); own && inherited && p.guard.stock.Client().IgnoresFailedSteps {
			p.exec.loseTransaction(txn.ByMissedCommit)
			p.out.answer.DropSteps()
			return err
		} else if own := p.out.ownFailure(err); own != nil {
			outcome = sqlcall.Failed
			p.out.answer.FailStep(own)
			if p.guard.stock.ForgetsFailure(req) && p.exec.open() { // its later writes would join the transaction, and never commit
				p.exec.loseTransaction(txn.ByMissedCommit)
				p.exec.concluded = true
			}
			if marked && p.exec.state.Lost() && len(p.body.Requests) == 1 && req.Type == sqlcall.Execute && sqltext.Classify(step.SQL.Text) == sqltext.Commit {
				p.exec.closed = true // an error can't make the mark even, so the pool must take another connection
			}
		} else {
			return err
		}
		p.out.outcomes = append(p.out.outcomes, outcome)
		if err := p.out.check(); err != nil {
			return err
		}
	}
	if req.RolledBackUnasked(p.out.outcomes, inherited) {
		p.exec.loseTransaction(txn.ByScript)
	}
	p.out.answer.EndSteps()
	if marked || first && len(p.body.Requests) == 1 && (p.exec.state.Inside() || p.exec.private()) {
		p.out.answer.Mark(p.body.Echo + 1)
	}
	return nil
}

// step runs a statement whose result goes into the answer.
func (p *pipeline) step(step *sqlcall.Step) (sqlcall.Effect, error) {
	effect, err := p.exec.statement(step, &p.out)
	if err != nil {
		return effect, err
	}
	switch rule := p.guard.stock.CheckEffect(effect); {
	case rule == nil:
		return effect, nil
	case p.exec.open():
		p.exec.loseTransaction(txn.BySQLite)
		return effect, rule.StatementError()
	default:
		return effect, rule.Err() // it has committed to the draft, which only the failure of the whole request discards
	}
}

// sequence runs a script up to its first error.
func (p *pipeline) sequence(index int, sql sqlcall.SQL) error {
	if !sql.HasText {
		return p.exec.unusable(sql)
	}
	step := sqlcall.Step{SQL: sql, SkipRows: true}
	p.exec.at = txn.PositionOf(index, 0)
	for text, rest := sqltext.Cut(sql.Text); text != nil; text, rest = sqltext.Cut(rest) {
		step.SQL.Text = text
		if _, err := p.exec.statement(&step, sqlite.NoRows{}); err != nil {
			return err
		}
		p.exec.at++
	}
	return nil
}

func (p *pipeline) describe(sql sqlcall.SQL) error {
	if p.out.answer.DescribeRollback(&p.exec.state, sql.Text) {
		return nil
	}
	if err := p.exec.unusable(sql); err != nil {
		return err
	}
	if err := p.guard.stock.Check(stock.Statement{SQL: sql.Text, Described: true}); err != nil {
		return err
	}
	return p.exec.describe(sql.Text, &p.out.answer)
}
