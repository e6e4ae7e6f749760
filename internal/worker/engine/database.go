package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"paddock/internal/base/hrana"
	"paddock/internal/base/lease"
	"paddock/internal/base/prefetch"
	"paddock/internal/worker/admit"
	"paddock/internal/worker/engine/concurrent"
	"paddock/internal/worker/engine/fair"
	"paddock/internal/worker/engine/sqlite"
	"paddock/internal/worker/pages"
)

// What one tenant may have going on at once.
const (
	maxWaitingWrites = 8192 // a hot tenant's backlog after a slow failover
	maxReads         = 16
	maxWaitingReads  = 512
	maxIdleCursors   = 256 // that wait for their clients, and don't count as reads meanwhile
)

// A Database serves one tenant while this worker is its writer.
type Database struct {
	engine      *Engine
	name        string
	id          lease.TenantID
	serial      uint64 // tells it from every other Database of the engine, earlier ones too
	pages       *pages.DB
	limits      atomic.Pointer[Limits]
	schema      sqlite.SchemaSlot // as last seen; may be empty
	heldSchemas heldSchemas
	shapes      hrana.Shapes
	habits      concurrent.Habits
	hotspots    concurrent.Hotspots
	rowIDs      *concurrent.RowIDs
	earlier     earlier
	plain       plainCommits

	turn         fair.Queue // its holder alone uses pages.Writer
	abandoned    abandoned
	reads        fair.Queue
	rehearsals   fair.Queue
	share        admit.Share
	usage        usage
	activity     activityList
	idleCursors  atomic.Int32
	contention   atomic.Int64 // see TakeContention
	awaitedUntil atomic.Int64 // see awaited
	tempBytes    atomic.Int64
	memory       atomic.Int64 // what its connections take beyond the ordinary

	// defined counts the changes of the schema or its statistics, which don't all raise the schema's cookie. A
	// borrower's has its writer's as of the last loan.
	defined atomic.Uint64

	repair   atomic.Int32 // a [RepairStage]
	dumped   atomic.Bool
	closed   atomic.Bool
	evicting atomic.Bool // whoever holds the turn must give it up now
	drained  atomic.Bool // Drain holds the turn

	streams streamTable
}

// Open returns a Database on a tenant's pages. It does no work and holds no connection.
func (e *Engine) Open(name string, id lease.TenantID, db *pages.DB, limits Limits) *Database {
	d := &Database{
		engine: e, name: name, id: id, serial: e.opened.Add(1), pages: db, rowIDs: concurrent.NewRowIDs(),
		turn:       fair.Queue{Holders: 1, Waiters: maxWaitingWrites, Crew: e.crew},
		rehearsals: fair.Queue{Holders: rehearsalsFor(db.StorageLatency()), Waiters: maxWaitingWrites},
		reads:      fair.Queue{Holders: maxReads, Waiters: maxWaitingReads},
	}
	d.streams.db, d.streams.idPrefix = d, rand.Uint64()
	d.SetLimits(limits)
	return d
}

// ListMemory adds what nearly every request reads.
func (d *Database) ListMemory(l *prefetch.List) {
	prefetch.Add(l, d)
	prefetch.Add(l, d.limits.Load())
	prefetch.Add(l, d.rowIDs)
	if schema := d.schema.Load(); schema != nil {
		schema.ListMemory(l)
	}
}

// SetLimits applies to the requests that arrive from now on, and to those of held streams that have yet to run.
func (d *Database) SetLimits(limits Limits) {
	limits = limits.WithDefaults()
	limits.MemoryBytes = min(limits.MemoryBytes, cmp.Or(d.engine.cfg.StatementMemory, limits.MemoryBytes))
	if most := d.engine.cfg.StatementMemory; most > 0 { // an answer is built whole, and copied as it grows
		limits.ResultBytes = min(limits.ResultBytes, max(most, Limits{}.WithDefaults().ResultBytes))
	}
	// Only a lowered limit gives deletions more room, and not what they have themselves added to the file.
	switch old, size := d.limits.Load(), d.pages.Size(); {
	case old == nil && size/2 > limits.DatabaseBytes, old != nil && limits.DatabaseBytes < old.DatabaseBytes:
		limits.Excess = size
	case old != nil:
		limits.Excess = old.Excess
	}
	d.limits.Store(&limits)
}

// Busy says whether a stream is held for more than a resend of its last request.
func (d *Database) Busy() bool { return d.streams.busy() }

// refusal explains why a queue turned a request away.
func (d *Database) refusal(q *fair.Queue, err error) error {
	what := "its turn to write (one transaction writes at a time)"
	if q == &d.reads {
		what = fmt.Sprintf("a turn to read (the limit is %d reads at a time)", maxReads)
	}
	switch {
	case errors.Is(err, fair.ErrFull):
		return fmt.Errorf("%w: the request can't wait for %s, as the limit of %d are waiting", ErrOverloaded, what, q.Waiters)
	case errors.Is(err, fair.ErrSwamped):
		return fmt.Errorf("%w: the request can't wait for %s, as the tenant gets more than it can serve", ErrOverloaded, what)
	case errors.Is(err, fair.ErrTimeout):
		return fmt.Errorf("%w: the request waited too long for %s", ErrOverloaded, what)
	case errors.Is(err, fair.ErrClosed):
		return ErrClosed
	}
	return err
}

// never is a deadline for waits that only a context ends.
func never() time.Time { return time.Now().Add(time.Hour) }

// Exclusive calls fn in the write turn, ahead of the requests that wait for it. If fn fails, what it
// drafted is dropped. A change of content must raise SQLite's schema cookie.
func (d *Database) Exclusive(ctx context.Context, fn func(*pages.Writer) error) error {
	if err := d.turn.EnterFirst(ctx, never()); err != nil {
		return d.refusal(&d.turn, err)
	}
	defer d.turn.Leave()
	d.rowIDs.Forget()
	err := fn(d.pages.Writer())
	if err != nil {
		d.pages.Writer().Discard()
	}
	return err
}

// Drain lets the open transactions and the running write finish, or rolls them back once ctx ends.
// Then it holds the write turn, so nothing commits. Writes and new transactions wait for Resume or
// Close.
func (d *Database) Drain(ctx context.Context) {
	if !d.streams.pause() {
		return
	}
	for d.streams.inTransaction() && ctx.Err() == nil {
		select {
		case <-time.After(time.Millisecond):
		case <-ctx.Done():
		}
	}
	err := d.turn.EnterFirst(ctx, never())
	if err != nil {
		d.evicting.Store(true)
		d.streams.checkAll()
		err = d.turn.EnterFirst(context.WithoutCancel(ctx), never())
		d.evicting.Store(false)
	}
	d.drained.Store(err == nil)
}

// Resume undoes Drain.
func (d *Database) Resume() {
	d.streams.resume()
	if d.drained.Swap(false) {
		d.turn.Leave()
	}
}

// Close ends the streams, and fails the requests that run or wait with ErrClosed. It doesn't wait
// for them.
func (d *Database) Close() {
	d.closed.Store(true)
	d.turn.Close()
	d.reads.Close()
	d.rehearsals.Close()
	d.Resume()
	d.streams.checkAll()
	d.engine.schemas.Close(&d.schema)
}
