package engine

import (
	"fmt"

	"paddock/internal/base/hrana"
	"paddock/internal/base/sqltext"
	"paddock/internal/base/txn"
)

// A plan is what a request may do to its transaction, and what else the writer must know before it runs.
type plan struct {
	txn.Plan

	rebuilds bool   // it has a statement that goes through a whole table, or more
	defining bool   // it has a statement that may change the schema
	stores   bool   // it changes the stored SQL
	hot      bool   // its concurrent transaction has a statement over which others have conflicted
	habit    uint64 // the shape of the first read, if that takes a deferred transaction's snapshot

	refused map[int]*hrana.Error // StoreSQL requests that fail, by index
}

// maxPlanBytes bounds a request's SQL with each use of a stored text counted. Planning comes before
// the limit on time, and a short request could otherwise ask for hours of it.
const maxPlanBytes = 1 << 30

var errPlanTooLarge = fmt.Errorf("%w: with its stored SQL written out it has over %d bytes; send it in parts", ErrBadRequest, maxPlanBytes)

// makePlan also carries out the requests that store SQL, and replaces ids by their texts.
func (r *run) makePlan() error {
	p, size := &r.plan, 0
	*p = plan{}
	p.Start(&r.state, r.tx.concurrent())
	for i := 0; i < len(r.body.Requests) && !p.Closes(); i++ {
		if size += r.store(i, &r.body.Requests[i]); size > maxPlanBytes {
			return errPlanTooLarge
		}
		r.planner.Add(&p.Plan, i, &r.body.Requests[i], r.planStatement)
	}
	r.body.Foresee(&p.Plan)
	if p.Open() && p.Concludes && r.req.KeyedTransaction {
		return errKeyedInParts
	}
	// A concurrent transaction gets the turn if it shouldn't go on without it.
	p.hot = p.hot && p.Open()
	p.Writes = p.Writes || p.hot || p.Drafts && r.tx.transcript != nil && r.tx.transcript.full(r.limits)
	return nil
}

// store does what a request has to do with the stored SQL, and returns how many bytes of SQL it then compiles.
func (r *run) store(index int, req *hrana.Request) (size int) {
	switch req.Type {
	case hrana.Execute, hrana.Batch:
		for i := range req.Steps {
			r.stored.resolve(&req.Steps[i].SQL)
			size += len(req.Steps[i].SQL.Text)
		}
	case hrana.Sequence, hrana.Describe:
		r.stored.resolve(&req.SQL)
		size = len(req.SQL.Text)
	case hrana.StoreSQL:
		r.plan.stores = true
		if err := r.stored.add(req.SQL); err != nil {
			r.plan.refuse(index, err)
		}
	case hrana.CloseSQL:
		r.plan.stores = true
		r.stored.remove(req.SQL.ID)
	}
	return size
}

func (p *plan) refuse(index int, err *hrana.Error) {
	if p.refused == nil {
		p.refused = map[int]*hrana.Error{}
	}
	p.refused[index] = err
}

func (r *run) planStatement(s *txn.Statement) {
	p := &r.plan
	s.Concurrent = r.req.beginsConcurrent(s.Kind, s.SQL)
	p.defining = p.defining || s.Kind == sqltext.Define
	p.rebuilds = p.rebuilds || s.Kind == sqltext.Define && rebuilds(s.SQL)
	if r.req.Concurrent && p.Concurrent() && r.db.hotspots.use(s.SQL) {
		p.hot = true
	}
}

func rebuilds(sql []byte) bool {
	return sqltext.Starts(sql, "create", "index") || sqltext.Starts(sql, "create", "unique") || sqltext.Starts(sql, "vacuum") || sqltext.Starts(sql, "analyze")
}
