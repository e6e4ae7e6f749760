package engine

import "paddock/internal/worker/engine/sqlite"

// An attachment is how a run's connection stands to the tenant's pages.
type attachment uint8

const (
	detached attachment = iota
	pinned              // to pages that will do only for a transaction that has read them
	current             // to pages that will do for the rest of the request
)

// attach gives the run a connection on the right pages for its next statement.
func (r *run) attach() error {
	// A transaction that has read stays on its snapshot, and can't write if that is out of date.
	hasRead := r.hasRead()
	if r.attachment == current || r.attachment == pinned && hasRead {
		return nil
	}
	switch {
	case r.turn == writing && !r.behind():
		r.dropSnapshot()
	case !hasRead:
		r.dropSnapshot()
		r.snapshot = r.takeSnapshot()
		r.txid, r.took = r.snapshot.TXID(), r.snapshot.TXID()
	}
	return r.bind()
}

func (r *run) hasRead() bool { return r.conn != nil && r.conn.Reading() }

// behind says whether the open transaction has read pages other than the latest, or written to an overlay.
func (r *run) behind() bool {
	return r.hasRead() && r.snapshot != nil && (r.conn.Writing() || !r.snapshot.Current())
}

// bind attaches the connection to the run's snapshot, or without one to the pages' Writer.
func (r *run) bind() error {
	d := r.db
	on := sqlite.Binding{
		Ctx: r.ctx, Owner: r.owner(), Limits: r.limits, TempBytes: &d.tempBytes, Session: &r.session, Watcher: r, Gate: r, Task: &r.req.task, Version: r.version(),
		Chance: &r.chance, Stays: r.plan.Open(), Defines: r.plan.defining || r.req.Log == nil && r.turn == writing && !r.req.onlyLooks,
		GuardsFixes: !r.req.Operator && !r.req.tab.errand, // a fix checks the keys itself
	}
	switch w, o := d.pages.Writer(), r.tx.overlay; {
	case r.snapshot == nil:
		on.Pages, on.Draft = w, w
		if w.Drafted() {
			on.Version = sqlite.Version{}
		}
	case o != nil:
		if r.conn == nil || !r.conn.Writing() {
			o.over(r.snapshot)
		}
		on.Pages, on.Draft = o, o
	default:
		on.Pages = r.snapshot
	}
	r.pagesAt = r.version().TXID
	on.TXID = r.pagesAt
	r.chance.clock = r.engine.cfg.Clock
	r.chance.run, r.chance.numbers, r.chance.txid, r.chance.order = r, d.rowIDs, r.pagesAt, r.tx.order
	if r.snapshot == nil && on.Version != (sqlite.Version{}) && (r.conn == nil || !r.conn.Writing()) {
		r.chance.numbers.watch(r.chance.txid)
	}
	r.attachment = current
	if r.snapshot != nil && (r.hasRead() || r.tx.concurrent()) {
		r.attachment = pinned
	}
	if !r.hasRead() {
		return r.connect(on)
	}
	return r.conn.Attach(on, nil)
}

// connect attaches a connection that is reading nothing, or gets one.
func (r *run) connect(on sqlite.Binding) error {
	schema, err := r.db.schemaOf(on, &r.probe)
	if err == nil {
		on.Gate, err = r.gate(schema)
	}
	if err == nil && r.conn == nil {
		if r.conn, err = r.engine.pool.Get(on, schema); err == nil {
			r.inherited = r.conn.Memory()
		}
	}
	if err != nil {
		r.attachment = detached
		return err
	}
	return r.conn.Attach(on, schema)
}

// version names the pages that the run reads, once it has no draft.
func (r *run) version() sqlite.Version {
	if r.snapshot != nil {
		return sqlite.Version{Database: r.db.serial, TXID: r.snapshot.TXID()}
	}
	return sqlite.Version{Database: r.db.serial, TXID: r.db.pages.TXID()}
}

// detach ends the run's use of its connection, after its draft is applied.
func (r *run) detach() {
	r.settleSchema(r.db)
	if r.attachment == detached {
		return
	}
	if r.snapshot == nil && r.conn.Reading() && !r.conn.Writing() {
		r.snapshot = r.db.pages.Snapshot() // the same pages, but they stay when the turn is given up
	}
	r.conn.Detach(r.version())
	r.attachment = detached
}

// closeConn rolls back the open transaction, with no help from SQLite.
func (r *run) closeConn() {
	if r.conn != nil {
		r.conn.Close()
		r.forgetConn(r.db)
	}
	r.attachment = detached
	r.tx.end(r.db)
}
