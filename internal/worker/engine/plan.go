package engine

import (
	"fmt"

	"paddock/internal/base/hrana"
	"paddock/internal/base/sqltext"
)

// A plan is what a request may do, going by its text. Every attempt at a request that could commit takes
// the turn, whatever the database holds by then, and so each knows to look for a receipt.
type plan struct {
	writes    bool // it needs the write turn
	reads     bool
	begins    bool // it may begin a transaction
	commits   bool // it has a COMMIT or a RELEASE
	ends      bool // it has a COMMIT, a RELEASE or a ROLLBACK
	concludes bool // it has a COMMIT, a RELEASE that may be one, or a write outside any transaction
	risks     bool // it has a write in a transaction whose beginning an attempt may skip
	unknown   bool // it names SQL that isn't stored
	rebuilds  bool // it has a statement that goes through a whole table, or more
	stores    bool // it changes the stored SQL

	open       bool   // it means to leave a transaction open
	begun      bool   // no RELEASE ends that transaction
	savepoint  string // else that of this one does
	namesakes  int    // unless so many of the same name have come since
	skippable  bool   // an attempt may not come to begin it
	readOnly   bool   // it may never write
	concurrent bool   // that transaction writes to an overlay, without the turn
	drafts     bool   // the overlay has been written to, or may be in this request
	sketches   bool   // this request itself may write to it
	hot        bool   // the concurrent transaction has a statement over which others have conflicted
	firstRead  []byte // in the transaction
	habit      uint64 // its shape, if it takes a deferred transaction's snapshot

	refused map[int]*hrana.Error // StoreSQL requests that fail, by index
}

// maxPlanBytes bounds a request's SQL with each use of a stored text counted. Planning comes before
// the limit on time, and a short request could otherwise ask for hours of it.
const maxPlanBytes = 1 << 30

var errPlanTooLarge = fmt.Errorf("%w: with its stored SQL written out it has over %d bytes; send it in parts", ErrBadRequest, maxPlanBytes)

// makePlan also carries out the requests that store SQL, and replaces ids by their texts.
func (r *run) makePlan() error {
	p, size := &r.plan, 0
	*p = plan{open: r.inTransaction(), begun: r.tx.begun || r.lost, readOnly: r.tx.readOnly, concurrent: r.tx.concurrent(), drafts: r.tx.concurrent() && r.tx.triedToWrite}
	p.savepoint = r.tx.savepoint
	defer r.planCatchUp()
	fits := func(sql *hrana.SQL) bool {
		r.stored.resolve(sql)
		size += len(sql.Text)
		return size <= maxPlanBytes
	}
	for i := range r.body.Requests {
		switch req := &r.body.Requests[i]; req.Type {
		case hrana.Execute, hrana.Batch:
			for j := range req.Steps {
				sql := &req.Steps[j].SQL
				if !fits(sql) {
					return errPlanTooLarge
				}
				p.unknown = p.unknown || !sql.HasText
				conditional := len(req.Steps[j].Condition) > 0
				r.planStatement(sql.Text, conditional, conditional)
			}
		case hrana.Sequence:
			if !fits(&req.SQL) {
				return errPlanTooLarge
			}
			p.unknown = p.unknown || !req.SQL.HasText
			later := false // a script stops at its first error
			for stmt, rest := sqltext.Cut(req.SQL.Text); stmt != nil; stmt, rest = sqltext.Cut(rest) {
				r.planStatement(stmt, false, later)
				later = true
			}
		case hrana.Describe:
			r.stored.resolve(&req.SQL)
		case hrana.StoreSQL:
			p.stores = true
			if err := r.stored.add(req.SQL); err != nil {
				p.refuse(i, err)
			}
		case hrana.CloseSQL:
			p.stores = true
			r.stored.remove(req.SQL.ID)
		case hrana.Close:
			p.open = false
			return nil
		}
	}
	if p.open && p.concludes && r.req.keyedTransaction() {
		return errKeyedInParts
	}
	return nil
}

// planCatchUp gives the turn to a concurrent transaction that shouldn't go on without it.
func (r *run) planCatchUp() {
	p := &r.plan
	full := r.tx.transcript != nil && r.tx.transcript.full(r.limits)
	p.hot = p.hot && p.open
	p.writes = p.writes || p.hot || p.drafts && full
}

func (p *plan) refuse(index int, err *hrana.Error) {
	if p.refused == nil {
		p.refused = map[int]*hrana.Error{}
	}
	p.refused[index] = err
}

func (r *run) planStatement(sql []byte, conditional, skippable bool) {
	p, kind := &r.plan, sqltext.Classify(sql)
	concurrent := r.req.beginsConcurrent(kind, sql)
	p.rebuilds = p.rebuilds || kind == sqltext.Define && rebuilds(sql)
	if r.req.Concurrent && p.open && p.concurrent && r.db.hotspots.use(sql) {
		p.hot = true
	}
	switch {
	case p.open && p.concurrent && changesRows(kind):
		p.drafts, p.sketches = true, true
	case kind.Writes(), kind == sqltext.BeginWrite && !concurrent, kind == sqltext.Commit && p.drafts:
		p.writes = true
	}
	if kind.Writes() {
		p.concludes, p.risks = p.concludes || !p.open, p.risks || p.skippable
	}
	switch kind {
	case sqltext.Query, sqltext.Pragma:
		p.reads = true
		if p.open && p.firstRead == nil {
			p.firstRead = sql
		}
	case sqltext.Begin, sqltext.BeginWrite, sqltext.BeginReadOnly, sqltext.Savepoint:
		if !p.open {
			// Writes go without the turn only after a BEGIN that is sure to take effect.
			p.open, p.readOnly, p.concurrent = true, kind == sqltext.BeginReadOnly, concurrent && !conditional && !p.ends
			p.begins, p.begun, p.skippable = true, kind != sqltext.Savepoint, skippable
			if !p.begun {
				p.savepoint, p.namesakes = sqltext.SavepointOf(sql), 0
			}
		} else if kind == sqltext.Savepoint && p.names(sql) {
			p.namesakes++
		}
	case sqltext.Commit:
		p.commits, p.concludes, p.ends, p.open = true, true, true, false
	case sqltext.Release:
		p.commits, p.concludes, p.ends = true, p.concludes || !p.begun, true
		if p.names(sql) {
			p.open, p.namesakes = p.namesakes > 0, p.namesakes-1
		}
	case sqltext.Rollback:
		p.ends, p.open = true, false
	}
}

// names says whether a statement has the name of the savepoint that began the open transaction.
func (p *plan) names(sql []byte) bool {
	return p.open && !p.begun && sqltext.SavepointOf(sql) == p.savepoint
}

func rebuilds(sql []byte) bool {
	return sqltext.Starts(sql, "create", "index") || sqltext.Starts(sql, "create", "unique") || sqltext.Starts(sql, "vacuum") || sqltext.Starts(sql, "analyze")
}
