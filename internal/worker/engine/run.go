package engine

import (
	"context"
	"sync"

	"paddock/internal/base/hrana"
	"paddock/internal/base/stock"
	"paddock/internal/base/txn"
	"paddock/internal/worker/engine/sqlite"
)

// A run is one request while it is served. Each of its parts has a file of its own.
type run struct {
	buffers
	engine *Engine
	db     *Database
	ctx    context.Context
	req    *Request
	limits *Limits
	plan   plan
	guard  stock.Guard

	holdings
	standing
	beginning
	attachment
	exposure
	meter
	watched

	at          txn.Position // of the running statement; 0 in a script
	switches    switches
	chance      chance
	forecast    forecast
	largeChunks bool // its cursor has the memory for those
	reading     bool // it is one of the tenant's reads
	glances     bool // and may see an earlier version
	queued      queuedRun

	migrating bool // it is in [Script.Exec]
	lenient   bool // and may pass for a dump: see [Script.ExecLeniently]
	sparing   bool // and no foreign key's action may change a row in its statement
}

// buffers is what a run keeps for the next.
type buffers struct {
	body     hrana.Body
	answer   hrana.Answer
	planner  hrana.Planner
	stored   storedSQL
	outcomes []hrana.Outcome
	probe    sqlite.Probe
	floors   []row
	batons   batonRoom
}

const maxPooledBodyBytes = 256 << 10

var runs = sync.Pool{New: func() any { return new(run) }}

func (d *Database) newRun(ctx context.Context, req *Request) *run {
	r := runs.Get().(*run)
	r.engine, r.db, r.ctx, r.req, r.limits = d.engine, d, ctx, req, d.limits.Load()
	r.chance.floors = r.floors
	return r
}

func (r *run) free() {
	if len(r.req.Body) > maxPooledBodyBytes {
		r.body.Release()
		return
	}
	r.answer.Reset(nil, true)
	r.stored, r.floors = r.stored[:0], r.chance.floors[:0]
	*r = run{buffers: r.buffers}
	runs.Put(r)
}

// abandon undoes all that the request did, and ends its stream.
func (r *run) abandon() {
	r.closeConn()
	r.closed = true
	if r.turn == writing {
		r.db.pages.Writer().Discard()
	}
}
