package engine

import (
	"fmt"

	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
	"paddock/internal/base/txn"
)

// maxPlanBytes bounds a request's SQL with each use of a stored text counted. Planning comes before
// the limit on time, and a short request could otherwise ask for hours of it.
const maxPlanBytes = 1 << 30

var errPlanTooLarge = fmt.Errorf("%w: with its stored SQL written out it has over %d bytes; send it in parts", ErrBadRequest, maxPlanBytes)

// makePlan also carries out the requests that store SQL, and replaces ids by their texts.
func (p *pipeline) makePlan() error {
	plan, size := &p.exec.plan, 0
	plan.Start(&p.exec.state, p.exec.tx.concurrent())
	for i := 0; i < len(p.body.Requests) && !plan.Closes(); i++ {
		if size += p.store(i, &p.body.Requests[i]); size > maxPlanBytes {
			return errPlanTooLarge
		}
		p.planner.Add(&plan.Plan, i, &p.body.Requests[i], p.planStatement)
	}
	p.body.Foresee(&plan.Plan)
	if plan.Open() && plan.Concludes && p.req.KeyedTransaction {
		return errKeyedInParts
	}
	// A concurrent transaction gets the turn if it shouldn't go on without it.
	plan.hot = plan.hot && plan.Open()
	plan.Writes = plan.Writes || plan.hot || plan.Drafts && p.exec.tx.transcript != nil && p.exec.tx.transcript.Full(p.limits.SQLTime)
	return nil
}

// store does what a request has to do with the stored SQL, and returns how many bytes of SQL it then compiles.
func (p *pipeline) store(index int, req *sqlcall.Request) (size int) {
	switch req.Type {
	case sqlcall.Execute, sqlcall.Batch:
		for i := range req.Steps {
			p.checkout.stored.Resolve(&req.Steps[i].SQL)
			size += len(req.Steps[i].SQL.Text)
		}
	case sqlcall.Sequence, sqlcall.Describe:
		p.checkout.stored.Resolve(&req.SQL)
		size = len(req.SQL.Text)
	case sqlcall.StoreSQL:
		p.checkout.stores = true
		if err := p.checkout.stored.Add(req.SQL); err != nil {
			p.refuseStore(index, err)
		}
	case sqlcall.CloseSQL:
		p.checkout.stores = true
		p.checkout.stored.Remove(req.SQL.ID)
	}
	return size
}

func (p *pipeline) refuseStore(index int, err *sqlcall.Error) {
	if p.refusedStores == nil {
		p.refusedStores = map[int]*sqlcall.Error{}
	}
	p.refusedStores[index] = err
}

func (p *pipeline) planStatement(s *txn.Statement) {
	plan := &p.exec.plan
	s.Concurrent = p.req.beginsConcurrent(s.Kind, s.SQL)
	plan.defining = plan.defining || s.Kind == sqltext.Define
	if p.req.tape != nil || p.req.Borrower != "" {
		plan.unrepeatable = plan.unrepeatable || !repeatable(s)
	}
	if s.Kind == sqltext.Define && scansTables(s.SQL) {
		p.exec.meter.heavy = true
	}
	if p.req.Concurrent && plan.Concurrent() && p.db.hotspots.Use(s.SQL) {
		plan.hot = true
	}
}

// scansTables says whether a definition goes through a whole table, or more.
func scansTables(sql []byte) bool {
	return sqltext.Starts(sql, "create", "index") || sqltext.Starts(sql, "create", "unique") || sqltext.Starts(sql, "vacuum") || sqltext.Starts(sql, "analyze")
}
