package engine

import (
	"context"
	"sync"

	"paddock/internal/base/hrana"
	"paddock/internal/base/lease"
	"paddock/internal/worker/engine/sqlite"
)

// A run is one request while it is served, with its stream's state.
type run struct {
	buffers
	engine *Engine
	db     *Database
	ctx    context.Context
	req    *Request
	limits *Limits
	plan   plan

	holdings
	stream   *stream // locked, if the writer holds it
	session  sqlite.Session
	orphaned bool         // the baton names a stream that the writer doesn't hold, or no longer in that state
	lost     bool         // the client's transaction is rolled back, and it hasn't said ROLLBACK yet
	tempLost bool         // so are its temporary tables, and the stream ends with the transaction
	closed   bool         // the answer gets no baton
	refusal  *hrana.Error // of every statement

	reading  bool       // it is one of the tenant's reads
	attached bool       // conn is attached for this request
	current  bool       // and to the latest pages
	exposed  bool       // it came to a write outside any transaction
	flushed  bool       // part of the answer has left
	txid     lease.TXID // the last that it may have seen

	queued queuedRun
	meter
}

// buffers is what a run keeps for the next.
type buffers struct {
	body     hrana.Body
	answer   hrana.Answer
	stored   storedSQL
	outcomes []hrana.Outcome
	probe    sqlite.Probe
}

const maxPooledBodyBytes = 256 << 10

var runs = sync.Pool{New: func() any { return new(run) }}

func (d *Database) newRun(ctx context.Context, req *Request) *run {
	r := runs.Get().(*run)
	r.engine, r.db, r.ctx, r.req, r.limits = d.engine, d, ctx, req, d.limits.Load()
	return r
}

func (r *run) free() {
	if len(r.req.Body) <= maxPooledBodyBytes {
		r.answer.Reset(nil, true)
		r.stored = r.stored[:0]
		*r = run{buffers: r.buffers}
		runs.Put(r)
	}
}

// inTransaction says whether the client takes the stream to be in a transaction.
func (r *run) inTransaction() bool { return r.lost || r.conn != nil && r.conn.InTransaction() }

// attach gives the run a connection on the right pages for its next statement.
func (r *run) attach() error {
	if r.current {
		return nil
	}
	d := r.db
	// A transaction that has read stays on its snapshot, and can't write if that is out of date.
	pinned := r.conn != nil && r.conn.Reading()
	behind := pinned && r.snapshot != nil && !r.snapshot.Current()
	if r.attached && pinned {
		return nil
	}
	on := sqlite.Binding{Ctx: r.ctx, Limits: r.limits, TempBytes: &d.tempBytes, Session: &r.session, Watcher: r}
	if r.turn == writing && !behind {
		r.dropSnapshot()
		w := d.pages.Writer()
		if on.Pages, on.Draft = w, w; !w.Drafted() {
			on.Version = r.version()
		}
	} else {
		if !pinned {
			r.dropSnapshot()
			r.snapshot = d.pages.Snapshot()
			r.txid = r.snapshot.TXID()
		}
		on.Pages, on.Version = r.snapshot, r.version()
	}
	r.attached, r.current = true, !pinned || on.Draft != nil
	if pinned {
		_, err := r.conn.Attach(on, sqlite.Schema{})
		return err
	}
	return r.connect(on)
}

// connect attaches a connection that is reading nothing, or gets one.
func (r *run) connect(on sqlite.Binding) error {
	schema, err := r.db.schemaOf(on, &r.probe)
	if err == nil && r.conn == nil {
		if r.conn, err = r.engine.pool.Get(on, schema); err == nil {
			r.inherited = r.conn.Memory()
		}
	}
	if err != nil {
		r.attached, r.current = false, false
		return err
	}
	loaded, err := r.conn.Attach(on, *schema)
	if err == nil && loaded != *schema {
		r.db.noteSchema(on, loaded)
	}
	return err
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
	if r.defines && (r.conn == nil || !r.conn.Writing()) {
		r.defines = false
		r.db.schema.Store(nil)
	}
	if !r.attached {
		return
	}
	if r.snapshot == nil && r.conn.Reading() && !r.conn.Writing() {
		r.snapshot = r.db.pages.Snapshot() // the same pages, but they stay when the turn is given up
	}
	r.conn.Detach(r.version())
	r.attached, r.current = false, false
}

// closeConn rolls back the open transaction, with no help from SQLite.
func (r *run) closeConn() {
	if r.conn != nil {
		r.conn.Close()
		r.forgetConn(r.db)
	}
	r.attached, r.current, r.readOnlyTransaction = false, false, false
}

// abandon undoes all that the request did, and ends its stream.
func (r *run) abandon() {
	r.closeConn()
	if r.closed = true; r.turn == writing {
		r.db.pages.Writer().Discard()
	}
}
