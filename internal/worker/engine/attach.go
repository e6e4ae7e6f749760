package engine

import "paddock/internal/worker/engine/sqlite"

// An attachment is how an executor's connection stands to the tenant's pages.
type attachment uint8

const (
	detached attachment = iota
	pinned              // to pages that will do only for a transaction that has read them
	current             // to pages that will do for the rest of the request
)

// attach gives the session a connection on the right pages for its next statement.
func (x *executor) attach() error {
	// A transaction that has read stays on its snapshot, and can't write if that is out of date.
	hasRead := x.hasRead()
	if x.attachment == current || x.attachment == pinned && hasRead {
		return nil
	}
	switch {
	case x.turn == writing && !x.behind():
		x.dropSnapshot()
	case !hasRead:
		x.dropSnapshot()
		x.snapshot = x.takeSnapshot()
		x.txid, x.took = x.snapshot.TXID(), x.snapshot.TXID()
	}
	return x.bind()
}

// bind attaches the connection to the session's snapshot, or without one to the pages' Writer.
func (x *executor) bind() error {
	d := x.db
	on := sqlite.Binding{
		Ctx: x.ctx, Owner: x.statementsOwner(), Limits: x.limits, TempBytes: &d.tempBytes, Session: &x.vars, Watcher: &x.meter, Task: &x.req.task, Version: x.version(),
		Chance: &x.chance, Stays: x.plan.Open(), Defines: x.plan.defining || x.req.Log == nil && x.turn == writing && !x.req.onlyLooks,
		ChecksDecimals: !x.req.repairs, Rights: x.req.Rights, GuardsFixes: !x.req.Operator && !x.req.tab.fleetJob, // a fix checks the keys itself
	}
	if t := x.req.tape; t != nil {
		on.Plans = &t.plans
	}
	switch w, o := d.pages.Writer(), x.tx.overlay; {
	case x.snapshot == nil:
		on.Pages, on.Draft = w, w
		if w.Drafted() {
			on.Version = sqlite.Version{}
		}
	case o != nil:
		if x.conn == nil || !x.conn.Writing() {
			o.over(x.snapshot)
		}
		on.Pages, on.Draft = o, o
	default:
		on.Pages = x.snapshot
	}
	x.pagesAt = x.version().TXID
	on.TXID = x.pagesAt
	x.chance.TXID = x.pagesAt
	if x.snapshot == nil && on.Version != (sqlite.Version{}) && (x.conn == nil || !x.conn.Writing()) {
		x.db.rowIDs.Watch(x.chance.TXID)
	}
	x.attachment = current
	if x.snapshot != nil && (x.hasRead() || x.tx.concurrent()) {
		x.attachment = pinned
	}
	if !x.hasRead() {
		return x.connect(on)
	}
	return x.conn.Attach(on, nil)
}

// connect attaches a connection that is reading nothing, or gets one.
func (x *executor) connect(on sqlite.Binding) error {
	schema, err := x.db.schemaOf(on, &x.probe, &x.meter)
	if err == nil {
		on.Gate, err = x.gate(schema)
	}
	if err == nil && x.conn == nil {
		if x.conn, err = x.engine.pool.Get(on, schema); err == nil {
			x.meter.inherited = x.conn.Memory()
		}
	}
	if err != nil {
		x.attachment = detached
		return err
	}
	return x.conn.Attach(on, schema)
}

// detach ends the request's use of the connection, after its draft is applied.
func (x *executor) detach() {
	x.settleSchema()
	if x.attachment == detached {
		return
	}
	if x.snapshot == nil && x.conn.Reading() && !x.conn.Writing() {
		x.snapshot = x.db.pages.Snapshot() // the same pages, but they stay when the turn is given up
	}
	x.conn.Detach(x.version())
	x.attachment = detached
}

// closeConn rolls back the open transaction, with no help from SQLite.
func (x *executor) closeConn() {
	if x.conn != nil {
		x.conn.Close()
		x.forgetConn()
	}
	x.attachment = detached
	x.tx.end(x.db)
}
