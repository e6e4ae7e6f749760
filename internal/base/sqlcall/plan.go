package sqlcall

import (
	"slices"

	"paddock/internal/base/sqltext"
	"paddock/internal/base/txn"
)

// A Planner reads a pipeline's requests into a plan. It keeps its memory for the next.
type Planner struct {
	statement txn.Statement
	outcomes  []Outcome // of a batch's steps, if none fails
}

// Add takes the request with the given index, whose stored SQL has been filled in. If there is a hook, it sees each
// statement just before the plan does.
func (p *Planner) Add(plan *txn.Plan, index int, req *Request, hook func(*txn.Statement)) {
	add := func(s txn.Statement) {
		p.statement = s
		p.statement.Kind = sqltext.Classify(s.SQL)
		if hook != nil {
			hook(&p.statement)
		}
		plan.Add(&p.statement)
		p.statement.SQL = nil
	}
	switch req.Type {
	case Execute, Batch:
		p.outcomes = p.outcomes[:0]
		for i := range req.Steps {
			step, outcome := &req.Steps[i], Skipped
			conditional := len(step.Condition) > 0
			if step.Condition.Holds(p.outcomes, plan.Autocommit()) {
				outcome = Succeeded
			}
			p.outcomes = append(p.outcomes, outcome)
			add(txn.Statement{SQL: step.SQL.Text, At: txn.PositionOf(index, i), Skippable: conditional, Fallback: outcome == Skipped})
		}
	case Sequence:
		i := 0
		for sql, rest := sqltext.Cut(req.SQL.Text); sql != nil; sql, rest = sqltext.Cut(rest) {
			add(txn.Statement{SQL: sql, At: txn.PositionOf(index, i), Skippable: i > 0}) // a script stops at its first error
			i++
		}
	case Close:
		plan.Close()
	}
}

// Foresee follows the last request. If a close may come next, it has the plan judged as if that were sure.
//
// The exception is a transaction that a client library begins for itself, and so means to go on with. Its BEGIN is in a batch,
// or asks for no rows. SQL that an application hands to execute() always asks for rows, since the library doesn't read it.
func (c *Call) Foresee(plan *txn.Plan) {
	if c.MayClose && (plan.Autocommit() || !slices.ContainsFunc(c.Requests, mayBeLibrarys)) {
		plan.MayClose()
	}
}

func mayBeLibrarys(r Request) bool {
	return r.Type == Batch || r.Type == Execute && r.Steps[0].SkipRows
}

// RolledBackUnasked says whether a batch has ended a transaction by a ROLLBACK that the application may
// not know of. One stock client adds that to any script, on the condition that a statement fails. The
// transaction then counts as lost, or its later statements would commit. inherited says that the batch
// began inside one.
func (r *Request) RolledBackUnasked(outcomes []Outcome, inherited bool) bool {
	last := len(r.Steps) - 1
	if last < 1 || outcomes[last] != Succeeded || len(r.Steps[last].Condition) == 0 || sqltext.Classify(r.Steps[last].SQL.Text) != sqltext.Rollback {
		return false
	}
	if r.Steps[last].Condition.Holds(slices.Repeat([]Outcome{Succeeded}, last), false) {
		return false // it is the application's own, which needs no failure
	}
	var meant txn.State // the transaction, as the script means it to be
	if inherited {
		meant = txn.Open()
	}
	own := !inherited
	for i, step := range r.Steps[:last] {
		kind := sqltext.Classify(step.SQL.Text)
		own = own || txn.Opens(kind) && kind != sqltext.Savepoint && outcomes[i] == Succeeded
		if own || outcomes[i] != Skipped || kind != sqltext.Commit && kind != sqltext.Rollback {
			meant.Suppose(kind, step.SQL.Text)
		}
	}
	return meant.Inside()
}

// AsksBeforeClose says whether the requests before a close end by asking how the others have left their transaction.
// Their client goes on with one that they have failed to end, so that close fails too.
func AsksBeforeClose(before []Request) bool {
	return len(before) > 1 && before[len(before)-1].Type == GetAutocommit
}

// ErrSevered is what the statements of a call get, and its close, if it [txn.Setup.Severs] its transaction.
var ErrSevered = NewError("STREAM_EXPIRED", "the transaction was rolled back, since this request runs a statement in it and then closes its stream. "+
	"The libsql package does so for a statement that was prepared outside the transaction. Send ROLLBACK, and prepare it inside")
