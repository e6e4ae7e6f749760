package hrana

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
			add(txn.Statement{SQL: step.SQL.Text, At: txn.PositionOf(index, i), Conditional: conditional, Skippable: conditional, Fallback: outcome == Skipped})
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
func (b *Body) Foresee(plan *txn.Plan) {
	if b.MayClose && (plan.Autocommit() || !slices.ContainsFunc(b.Requests, mayBeLibrarys)) {
		plan.MayClose()
	}
}

func mayBeLibrarys(r Request) bool {
	return r.Type == Batch || r.Type == Execute && r.Steps[0].SkipRows
}
