package engine

import (
	"cmp"
	"context"
	"time"

	"paddock/internal/base/loop"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
	"paddock/internal/base/txn"
	"paddock/internal/worker/engine/concurrent"
	"paddock/internal/worker/engine/sqlite"
)

// A scope is what all parts of one request share. It doesn't change while they run.
type scope struct {
	engine *Engine
	db     *Database
	ctx    context.Context
	req    *Request
	limits *Limits
}

// deadline is when the request stops waiting in queues.
func (c *scope) deadline() time.Time {
	if c.req.Deadline.IsZero() {
		return time.Now().Add(8 * time.Second)
	}
	return c.req.Deadline
}

// await waits for an event, and returns late at the deadline.
func (c *scope) await(event <-chan struct{}, late error) error {
	loop.Block()
	select {
	case <-event:
		return nil
	case <-time.After(time.Until(c.deadline())):
		return late
	case <-c.ctx.Done():
		return c.ctx.Err()
	}
}

// An executor runs one request's statements on a session: on a snapshot, or on the pages' Writer if the session has
// the write turn. It takes no turn, appends no record and knows no protocol. A [pipeline] or a [Script] does those.
type executor struct {
	scope
	session
	exposure

	policy  policy
	plan    plan
	at      txn.Position // of the running statement in the plan; 0 in a script
	meter   meter
	tracker tracker
	chance  concurrent.Chance

	attachment attachment
	probe      sqlite.Probe
	glances    bool // it only reads, and may see an earlier version: see [Horizon]
	migrating  bool // it is in [Script.Exec]
	lenient    bool // and may take the script for a dump: see [Script.ExecLeniently]
}

// A policy has the rules that depend on who sends the statements.
type policy interface {
	// refuse says why a statement may not run, if it may not. That leaves the transaction as it is.
	refuse(kind sqltext.Kind, step *sqlcall.Step) error
	// cascadeError returns the error for a statement in which a foreign key's action would change a row, or nil if it may.
	cascadeError(kind sqltext.Kind) error
	// keepsChildren says whether DROP TABLE leaves the rows that refer to the table, even with foreign keys on.
	keepsChildren() bool
	// quotesStrings says whether a query may have strings in double quotes. No other statement may, so none is ever stored.
	quotesStrings() bool
	// judgePragma is refuse for what only a connection can tell. Nothing is taken back once it has run, since a transcript has it by then.
	judgePragma(sql []byte) error
	// notePragma follows one that has succeeded.
	notePragma(sql []byte)
}

// A plan is what a request may do, going by its text. A script's is empty.
type plan struct {
	txn.Plan

	defining     bool   // it has a statement that may change the schema
	unrepeatable bool   // it has a statement that no borrower runs
	hot          bool   // its concurrent transaction has a statement over which others have conflicted
	habit        uint64 // the shape of the first read, if that takes a deferred transaction's snapshot
}

// start gives an unused executor a new session. The executor must then stay where it is.
func (x *executor) start(ctx context.Context, d *Database, req *Request, p policy) {
	x.scope = scope{d.engine, d, ctx, req, cmp.Or(req.limits, d.limits.Load())}
	x.owner, x.hasTurn, x.policy = d, &req.tab.hasTurn, p
	x.tracker.scope, x.tracker.session = &x.scope, &x.session
	x.meter.scope, x.meter.session, x.meter.tracker = &x.scope, &x.session, &x.tracker
	x.chance.Clock, x.chance.RowIDs, x.chance.Waiter, x.chance.Holding, x.chance.RowOrder = d.engine.cfg.Clock, d.rowIDs, &x.meter, &req.tab.numbering, &x.tx.order
}

// resume replaces the new session by the one that a locked stream holds.
func (x *executor) resume(s *stream) {
	x.session = s.session.take()
	x.hasTurn = &x.req.tab.hasTurn
}

// abandon undoes all that the request did, and closes its session.
func (x *executor) abandon() {
	x.closeConn()
	x.closed = true
	if x.turn == writing {
		x.db.pages.Writer().Discard()
	}
}
