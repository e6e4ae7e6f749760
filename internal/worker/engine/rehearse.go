package engine

import (
	"context"
	"crypto/rand"
	"errors"
	mathrand "math/rand/v2"
	"time"

	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
	"paddock/internal/worker/admit"
	"paddock/internal/worker/engine/concurrent"
	"paddock/internal/worker/engine/sqlite"
)

// While a tenant's pages come from storage, a write first rehearses: it runs on a snapshot, outside the
// write turn, and is rolled back. Many do so side by side, and each then finds its pages at hand, so
// the turn doesn't stand still for storage. Nothing else comes of a rehearsal, whether it fails or not.

const (
	// Enough rehearsals run at once for missRate pages a second. Each takes a connection, and more would
	// only keep the cores from the answers of storage.
	missRate                     = 8000
	minRehearsals, maxRehearsals = 16, 256
	// A rehearsal is cut short by either of these. The request then reads the rest in the turn.
	rehearsalTicks = 256
	rehearsalBytes = 1 << 20
	// One that has read pages for so long says that its request is at work. A request that says so after
	// less could go on to wait for the turn, and be late by the time that it lost on its way here.
	rehearsalBusy = 500 * time.Millisecond
)

var (
	errRehearsed = errors.New("the rehearsal has gone on for long enough")
	begin        = sqlcall.Step{SQL: sqlcall.SQL{Text: []byte("BEGIN"), HasText: true}}
)

func rehearsalsFor(storageLatency time.Duration) int {
	if storageLatency == 0 {
		return maxRehearsals
	}
	return min(max(int(storageLatency.Seconds()*missRate), minRehearsals), maxRehearsals)
}

// A rehearsal is a request's first time through its statements.
type rehearsal struct {
	ctx     context.Context
	log     Log
	began   time.Time
	conn    *sqlite.Conn
	pages   overlay
	session sqlite.Session
	chance  concurrent.Chance
	ticks   int
}

// worthRehearsing is asked by a request that needs the write turn.
func (x *executor) worthRehearsing() bool {
	return x.db.pages.Stalling() && x.conn == nil && !x.state.Lost() && !x.req.tape.lent() && len(x.req.Body) <= admit.SmallBody
}

func (x *executor) rehearse(requests []sqlcall.Request) {
	d := x.db
	if d.rehearsals.Enter(x.ctx, x.deadline()) != nil {
		return
	}
	defer d.rehearsals.Leave()
	if !d.pages.Stalling() { // any more
		return
	}
	memory := x.engine.running.Claim(d.name)
	defer memory.Release()
	if memory.Await(rehearsalBytes/2, time.Until(x.deadline()), x.ctx.Err) != nil {
		return
	}
	ctx, cancel := context.WithDeadline(x.ctx, x.deadline())
	defer cancel()
	snapshot := d.pages.Snapshot()
	defer snapshot.Release()

	// Both runs draw the same random numbers, since keys may be made of them.
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // it never fails
	h := &rehearsal{ctx: ctx, log: x.req.Log, began: time.Now(), session: x.vars, chance: concurrent.Chance{Clock: x.engine.cfg.Clock, Stream: mathrand.NewChaCha8(seed)}}
	x.chance.Stream = mathrand.NewChaCha8(seed)
	h.pages.over(snapshot)
	limits := Limits{
		DatabaseBytes: x.limits.DatabaseBytes, SQLTime: x.limits.SQLTime,
		ResultBytes: rehearsalBytes, TransactionBytes: rehearsalBytes, MemoryBytes: rehearsalBytes,
	}
	on := sqlite.Binding{
		Ctx: ctx, Owner: d.serial, Pages: &h.pages, Draft: &h.pages, Version: sqlite.Version{Database: d.serial, TXID: snapshot.TXID()},
		Limits: &limits, TempBytes: &d.tempBytes, Session: &h.session, Watcher: h, Chance: &h.chance, Rights: x.req.Rights,
	}
	schema, err := d.schemaOf(on, &x.probe, nil)
	if err == nil {
		h.conn, err = x.engine.pool.Get(on, schema)
	}
	if err != nil {
		return
	}
	x.engine.metrics.rehearsals.Inc()
	if h.conn.Attach(on, schema) == nil && h.execute(&begin) {
		h.requests(requests)
	}
	if !h.conn.Broken() && h.conn.InTransaction() {
		h.execute(&rollback)
	}
	h.conn.Detach(sqlite.Version{})
	x.engine.pool.Put(h.conn)
}

// requests runs the statements in one transaction, whatever their conditions, until one fails.
func (h *rehearsal) requests(requests []sqlcall.Request) {
	for i := range requests {
		req := &requests[i]
		switch req.Type {
		case sqlcall.Execute, sqlcall.Batch:
			for j := range req.Steps {
				if !h.statement(&req.Steps[j]) {
					return
				}
			}
		case sqlcall.Sequence:
			for text, rest := sqltext.Cut(req.SQL.Text); text != nil; text, rest = sqltext.Cut(rest) {
				if !h.statement(&sqlcall.Step{SQL: sqlcall.SQL{Text: text, HasText: true}}) {
					return
				}
			}
		case sqlcall.Close:
			return
		}
	}
}

// statement runs only what reads or changes rows, and says whether to go on.
func (h *rehearsal) statement(step *sqlcall.Step) bool {
	switch sqltext.Classify(step.SQL.Text) {
	case sqltext.Query, sqltext.Insert, sqltext.Modify:
		return h.conn.InTransaction() && h.execute(step)
	case sqltext.Define:
		return false
	}
	return true
}

func (h *rehearsal) execute(step *sqlcall.Step) bool {
	_, err := h.conn.Execute(step, sqlite.NoRows{})
	return err == nil && !h.conn.Broken()
}

// Tick implements [sqlite.Watcher].
func (h *rehearsal) Tick() error {
	h.ticks++
	if h.ticks > rehearsalTicks {
		return errRehearsed
	}
	return h.ctx.Err()
}

// PageRead implements [sqlite.Watcher].
func (h *rehearsal) PageRead() {
	if time.Since(h.began) >= rehearsalBusy {
		h.log.Busy()
	}
}

// Grow implements [sqlite.Watcher]. The rehearsal's own limits bound its memory.
func (*rehearsal) Grow(int64) error { return nil }

// Stuck implements [sqlite.Watcher].
func (*rehearsal) Stuck() error { return errRehearsed }
