// Package engine runs SQL on the tenants that a worker writes.
//
// A [session] is one connection's state, and an [executor] runs statements on it. Neither knows a protocol. A [Script]
// is those two alone. A [pipeline] adds what a client's request needs, and a [streamTable] owns the sessions between requests.
//
// A request that can write holds its tenant's write turn from looking up its receipt until its one
// log record is appended (C1, E2, E3). Its caller waits for the commit. Any other request
// reads a snapshot. Between requests a session is only its baton, unless it has an open transaction
// or temporary tables: then a [stream] holds it, with its connection.
package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"paddock/internal/base/call"
	"paddock/internal/base/clock"
	"paddock/internal/base/hrana"
	"paddock/internal/base/lease"
	"paddock/internal/base/rights"
	"paddock/internal/base/stock"
	"paddock/internal/base/threads"
	"paddock/internal/base/txn"
	"paddock/internal/worker/admit"
	"paddock/internal/worker/engine/baton"
	"paddock/internal/worker/engine/fair"
	"paddock/internal/worker/engine/sqlite"
	"paddock/internal/worker/pages"
)

// Config configures an Engine.
type Config struct {
	BatonKey []byte // the same on every worker
	TempDir  string // for sorts, temporary tables and journals that outgrow memory
	Memory   int64  // bytes for idle connections; 256 MiB if zero
	// BusyMemory is for connections in use: half for running statements, and half for held streams.
	// Idle ones get only what these leave of it. 2 GiB if zero.
	BusyMemory int64
	// StatementMemory, if set, is the most that any tenant's limit memory_bytes counts for.
	StatementMemory int64
	// SchemaMemory is for the schemas that are kept between requests, and half as much again for reading them. 256 MiB if zero.
	SchemaMemory int64
	// Overdrawn, if set, hears how much more than BusyMemory the connections are about to take, whenever that may have changed.
	Overdrawn func(bytes int64)
	// LongWork, if set, hears when long statements begin to run, and when there are no more.
	LongWork func(bool)
	Clock    *clock.Clock // gives SQL its 'now'; this machine's if nil
	Metrics  prometheus.Registerer
}

// Limits bound what one tenant's SQL may use. A zero field takes its default.
type Limits = sqlite.Limits

// A Request is one attempt at a pipeline or a cursor.
type Request struct {
	Body       []byte
	Cursor     bool
	ReadOnly   bool         // as the token says
	Operator   bool         // it has the admin token
	Migrated   bool         // the tenant has taken a migration
	Rebuilds   bool         // its token is a schema tool's
	Noted      txn.Switch   // the switches whose notes bind it: see [txn.Notes]
	Concurrent bool         // the tenant's setting: any BEGIN but an exclusive one is concurrent
	Key        []byte       // the same in every attempt (E1); may be nil
	Deadline   time.Time    // for waiting in queues; 8 s from now if zero
	Client     call.Client  // may be nil
	Clients    stock.Policy // may be nil
	Log        Log
	Lister     Lister  // may be nil
	Horizon    Horizon // without one, every read sees the latest version

	// Rights and Subject are its token's. A stream serves only tokens that have the same as the one that opened it.
	Rights  rights.Rights
	Subject string

	// Definitions is set before [Log.Commit] if that changes the schema. It has the statements that did, without their values.
	Definitions string

	// MayBeConcurrent says that the tenant doesn't forbid that to a client that retries.
	MayBeConcurrent bool

	// Borrower, if set, is the standby that would borrow the request's transaction: see [Database.Lend].
	Borrower string

	// KeyedTransaction says that Key stands for a whole transaction. All of that one's requests would find its receipt, so it has none while it is open.
	KeyedTransaction bool

	// Flush, if set, takes the leading chunks of a large cursor that only reads.
	Flush func(chunk []byte, basis Basis) error
	// LargeChunks asks for those, as far as memory is free. Flush sets it for a cursor that small ones would hold back.
	LargeChunks bool
	// Reader, which Flush may set, ends when the client stops reading. That has the effect of [ErrReaderLeft].
	Reader context.Context

	// Keep, if set, takes over the claim on memory under which a large answer was made.
	Keep interface{ Keep(interface{ Release() }) }

	task   admit.Task
	tab    tab
	memory *admit.Claim // nil until it needs one

	limits    *Limits // in place of the database's
	continues bool    // see [Request.Continues]
	tape      *tape
	offered   *offered
	stream    *stream // that keeps offered

	onlyLooks bool // see [Script.OnlyLooks]
	repairs   bool // see [Database.UpdateStale]

	// Of a large body: what its decoded lists take, and the least that it claims.
	decoded, bodyMemory int64
	measured            *hrana.Size
}

// A Log is the tenant's log and receipts, as one request sees them.
type Log interface {
	// Recall returns the answer in the request's receipt, if there is one, committed or not. It is
	// called in the write turn before a request may commit anything, and outside it before a
	// transaction is called lost. It also returns the last commit that the answer shows.
	Recall(ctx context.Context) (answer []byte, shown lease.TXID, found bool, err error)
	// Begin says that the request has waited for all that comes before its SQL.
	Begin()
	// Running is called again and again while long SQL makes progress.
	Running()
	// Busy is called again and again while it waits for a core or for memory, and while a long rehearsal reads its pages.
	Busy()
	// ClearNotes appends a record that ends the tenant's notes of these switches, and returns its txid. It is called outside the write turn.
	ClearNotes(ctx context.Context, of txn.Switch) (lease.TXID, error)
	// Commit appends one record with w's draft, which may be empty, and the request's receipt, and
	// applies it. It is called in the write turn. After an error nothing was appended.
	// The answer shows that record, or if the draft is empty only the pages as of pagesAt.
	Commit(ctx context.Context, w *pages.Writer, answer []byte, pagesAt lease.TXID) (lease.TXID, error)
}

// The reasons for which the engine itself refuses a request, which is then not applied.
var (
	ErrBadRequest = errors.New("invalid Hrana request")
	ErrOverloaded = errors.New("the tenant is overloaded")
	ErrClosed     = errors.New("the tenant is no longer served here")
)

// An Engine is what the tenants of one worker share: connections, memory and the CPU.
type Engine struct {
	cfg     Config
	pool    *sqlite.Pool
	schemas *sqlite.SchemaCache
	cpu     *admit.CPU
	reading *admit.Pool // the memory of schemas while they are read, which so wait for no report
	running *admit.Pool // the memory of statements
	held    *admit.Pool // the memory of streams and cursors that wait for their clients
	crew    *fair.Crew
	longSQL longSQL
	spent   spentBatons
	causes  lateCauses
	spill   spillFile
	batons  *baton.Signer
	metrics *metrics
	born    time.Time

	opened        atomic.Uint64 // databases so far
	begun         atomic.Uint64 // transactions
	streams       atomic.Int64  // held, over all tenants
	unclaimed     atomic.Int64  // bytes of idle connections, and of those in use with no claim
	openedAtCount int64
	stop          context.CancelFunc
}

// New starts an Engine.
func New(cfg Config) (*Engine, error) {
	if len(cfg.BatonKey) == 0 {
		return nil, errors.New("the engine needs a key to sign batons with")
	}
	tempDir := cmp.Or(cfg.TempDir, os.TempDir())
	if err := os.MkdirAll(tempDir, 0o700); err != nil {
		return nil, fmt.Errorf("making the folder for SQLite's temporary files: %w", err)
	}
	ctx, stop := context.WithCancel(context.Background())
	cfg.Memory, cfg.BusyMemory = cmp.Or(cfg.Memory, 256<<20), cmp.Or(cfg.BusyMemory, 2<<30)
	if cfg.LongWork == nil {
		cfg.LongWork = func(bool) {}
	}
	if cfg.Overdrawn == nil {
		cfg.Overdrawn = func(int64) {}
	}
	schemaMemory := cmp.Or(cfg.SchemaMemory, 256<<20)
	e := &Engine{
		cfg:     cfg,
		pool:    sqlite.NewPool(tempDir, cfg.Memory),
		schemas: sqlite.NewSchemaCache(schemaMemory),
		reading: admit.NewPool("writer's memory for reading schemas", schemaMemory/2),
		cpu:     admit.NewCPU(threads.Cores(), cfg.LongWork),
		running: admit.NewPool("writer's memory for running statements", cfg.BusyMemory/2),
		held:    admit.NewPool("writer's memory for open transactions and cursors", cfg.BusyMemory/2),
		crew:    fair.NewCrew(),
		spill:   spillFile{dir: tempDir},
		batons:  baton.NewSigner(cfg.BatonKey),
		born:    time.Now(),
		stop:    stop,
	}
	e.metrics = newMetrics(cfg.Metrics, e)
	go e.tend(ctx)
	return e, nil
}

// Close frees the idle connections. Close the databases first.
func (e *Engine) Close() {
	e.stop()
	e.crew.Dismiss()
	e.pool.Trim(time.Now())
}

// tend ends statements that are stuck, and closes connections that nobody wants, so that idle
// tenants leave nothing behind.
func (e *Engine) tend(ctx context.Context) {
	for tick := time.Tick(time.Second); ; {
		select {
		case now := <-tick:
			e.pool.Watch()
			e.makeRoom()
			e.pool.Trim(now.Add(-time.Minute))
		case <-ctx.Done():
			return
		}
	}
}

// now reads only the monotonic clock, which is half the cost of time.Now.
func (e *Engine) now() time.Duration { return time.Since(e.born) }
