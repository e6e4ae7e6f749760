// Package query runs one query or fix on many tenants. The worker that gets it lists their heads, deals them out to all
// workers in batches, and passes on their lines in order of name. So the last name is all that it takes to resume,
// on any worker, and no tenant comes twice however often a batch is dealt.
package query

import (
	"context"
	"encoding/json"
	"iter"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"paddock/api"
	"paddock/internal/base/backoff"
	"paddock/internal/base/call"
	"paddock/internal/base/clock"
	"paddock/internal/base/lease"
	"paddock/internal/base/peer"
	"paddock/internal/base/timing"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/query/job"
	"paddock/internal/worker/tenant/cold"
	"paddock/internal/worker/tenant/migrate"
)

// maxRuns is how many queries one worker deals out at a time.
const maxRuns = 16

// memoryPerMaker is how much of [Config.Memory] earns a worker a place for making large results. That is one for each 320 MiB of its own.
const memoryPerMaker = 8 << 20

// retries outlast two failovers in a row.
var retries = backoff.Policy{First: 20 * time.Millisecond, Last: time.Second, Budget: 2 * timing.Promise}

// tries counts the retries' time from the first failure, since a try may itself run or wait for long.
func tries(ctx context.Context) iter.Seq[int] {
	return func(yield func(failures int) bool) {
		if yield(0) && ctx.Err() == nil {
			retries.Tries(ctx)(func(more int) bool { return yield(1 + more) })
		}
	}
}

// Config is what a Fleet needs.
type Config struct {
	Peers      *peer.Transport
	Workers    func() []string // that may be dealt a batch
	HasClients func() bool
	// Unfit says why this worker should leave queries to others, if it should.
	Unfit   func() error
	Life    context.Context // ends when the worker stops
	Records *cluster.Records
	Storage storage.Storage
	Latency func() time.Duration // of storage
	Cores   int
	Memory  int64  // for the results of one query that wait for those before them
	TempDir string // for large ones
	Engine  *engine.Engine

	Membership func(lease.Head) migrate.Membership
	Cold       *cold.Reader
	// RunCold runs an order on a cold tenant's content, unless it fails with [cold.ErrOpen].
	RunCold func(ctx context.Context, name string, head lease.Head, content *pages.DB, order job.Order) ([]byte, error)
	// RunTag runs one on a tenant as its group's tag has it, and returns its line, or none if the tag has no tenant of that name.
	RunTag  func(ctx context.Context, name string, head lease.Head, tags map[string]cluster.TagID, order job.Order) ([]byte, error)
	Clock   *clock.Clock
	Router  call.Server // reaches any tenant's writer
	Metrics prometheus.Registerer
}

// A Fleet is one worker's share in queries across tenants.
type Fleet struct {
	Config
	*gates
	runs               chan struct{}
	making             chan struct{}       // has a place for each large result that may be made at once
	backlog            *semaphore.Weighted // bytes of finished deals that wait behind a slow one
	coldReads, written prometheus.Counter
}

// New returns a fleet, which from now on takes other workers' batches.
func New(cfg Config) *Fleet {
	tenants := promauto.With(cfg.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "paddock_query_tenants_total", Help: "Tenants' results for queries and fixes across tenants, by where they came from: storage or writer.",
	}, []string{"from"})
	f := &Fleet{
		Config: cfg, gates: newGates(float64(cfg.Cores)), runs: make(chan struct{}, maxRuns), backlog: semaphore.NewWeighted(cfg.Memory),
		making:    make(chan struct{}, max(batchesPerWorker, cfg.Memory/memoryPerMaker)),
		coldReads: tenants.WithLabelValues("storage"), written: tenants.WithLabelValues("writer"),
	}
	f.Peers.Handle(peer.Query, f.serveBatch)
	return f
}

// Query checks a query. Nothing runs until the result's Stream is called.
func (f *Fleet) Query(ctx context.Context, q api.Query) (*Run, error) {
	j, err := job.OfQuery(q)
	if err != nil {
		return nil, err
	}
	return f.begin(ctx, q, j)
}

// Fix is [Fleet.Query] for a fix.
func (f *Fleet) Fix(ctx context.Context, fix api.Fix) (*Run, error) {
	if fix.AtTag != "" {
		return nil, api.Errorf(api.BadRequest, "a tag never changes, so a fix takes no at_tag")
	}
	j, err := job.OfFix(fix)
	if err != nil {
		return nil, err
	}
	return f.begin(ctx, fix.Query, j)
}

func (f *Fleet) begin(ctx context.Context, q api.Query, j *job.Job) (*Run, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.Hold)
	defer cancel()
	chosen, err := choose(q.Selector)
	if err != nil {
		return nil, err
	}
	at, err := parsePosition(q.After)
	if err != nil {
		return nil, err
	}
	if err := j.CheckSyntax(ctx, f.Engine); err != nil {
		return nil, err
	}
	record, err := f.Records.Refresh(ctx) // so it has every migration that was added before the query began
	if err == nil {
		err = f.Unfit()
	}
	if err != nil {
		return nil, api.Errorf(api.Unavailable, "%v", err)
	}
	if q.Group != "" && (q.AtTag == "" || len(record.Tags[q.Group]) == 0) {
		group, err := migrate.FindGroup(ctx, f.Records, q.Group)
		if err != nil {
			return nil, err
		}
		chosen.Group = &group
	} else if q.Group != "" { // a deleted group's tags have its deleted tenants
		chosen.Group = &q.Group
	}
	if q.AtTag != "" {
		if err := f.chooseTag(ctx, record, q.AtTag, &chosen, &at); err != nil {
			return nil, err
		}
	}
	if at.migrations == nil {
		at.migrations, at.amendments = countMigrations(record)
	}
	j.Migrations, j.Amendments = at.migrations, at.amendments
	select {
	case f.runs <- struct{}{}:
	default:
		return nil, api.Errorf(api.Overloaded, "this worker already runs %d queries across tenants", maxRuns)
	}
	return &Run{fleet: f, chosen: chosen, at: at, terms: terms{Job: j, Filter: chosen.filter, Source: call.SourceOf(ctx), Record: record.Version}}, nil
}

// final says whether an error is about the query or its tenant, and not about the moment.
func final(err error) bool {
	switch api.CodeOf(err) {
	case "", api.Unavailable, api.Overloaded, api.OutcomeUnknown, api.KeyExpired, job.ErrAsleep.Code:
		return false
	}
	return true
}

// errorLine is for the whole query if it has no tenant.
func errorLine(tenant string, err error) []byte {
	if api.CodeOf(err) == "" {
		err = api.Errorf(api.Unavailable, "%v", err)
	}
	r := call.AsRefusal(err)
	return encodeLine(api.QueryLine{Tenant: tenant, Code: r.Code, Error: r.Error()})
}

func encodeLine(line api.QueryLine) []byte {
	b, _ := json.Marshal(line) // it has no rows
	return append(b, '\n')
}
