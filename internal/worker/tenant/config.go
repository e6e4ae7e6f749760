package tenant

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"paddock/internal/base/call"
	"paddock/internal/base/clock"
	"paddock/internal/base/loan"
	"paddock/internal/base/placement"
	"paddock/internal/base/stock"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/worker/convert"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/feed/notices"
	"paddock/internal/worker/feed/outbox"
	"paddock/internal/worker/keys"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/tenant/history"
	"paddock/internal/worker/tenant/migrate"
)

// Config is what a Host needs.
type Config struct {
	// Audit may be nil.
	Audit SchemaAudit

	Node      string
	Storage   storage.Storage
	Pages     *pages.Cache
	Keys      *keys.Ring // may be nil, if no tenant is encrypted
	Engine    *engine.Engine
	Converter convert.Converter
	Sealer    *history.Sealer
	Clock     *clock.Clock
	Cluster   Cluster
	Tokens    Tokens
	Plans     Plans
	Clients   stock.Policy   // if set, says which client libraries are refused
	Outbox    *outbox.Outbox // may be nil

	// Ask makes one attempt of a request at the given worker.
	Ask func(ctx context.Context, node string, req *call.Request) (call.Answer, error)
	// Loads, if set, returns the loads of those of the workers that answer promptly.
	Loads func(ctx context.Context, workers []string) map[string]placement.Load
	// Recall asks a standby to return a loan.
	Recall func(ctx context.Context, node string, id loan.ID) (loan.Return, error)

	// Note, if set, is given the last state of a tenant that leaves, unless [Host.Changed] has told of it.
	Note func(notices.State)

	IdleAfter       time.Duration // without a request until a tenant goes cold; 0 is 2 minutes
	CheckpointAfter time.Duration // from a commit until its checkpoint, on average; 0 is 10 minutes

	// Pressed, if set, says whether all open transactions should go ahead of other requests. It must not block.
	Pressed func() bool
	// Crowded, if set, says whether the worker's memory is too full for more than so many open tenants.
	Crowded func(open int) bool

	ReceiptMemory int64  // bytes for the unsaved receipts of clients' keys, and as many for the index of the saved; 0 is 256 MiB
	TempDir       string // for the rest of that index; "" is the system's
	CopyMemory    int64  // bytes of the heap for the copies that this worker keeps as a standby; 0 is 256 MiB

	Metrics prometheus.Registerer
	Logger  *slog.Logger
}

// A Cluster is what this worker knows of its cluster's settings and storage.
type Cluster interface {
	// Concurrent returns the setting for concurrent transactions.
	Concurrent() bool
	// Record returns the one that says what tenants keep.
	Record() *cluster.Record
	// Reread is as in [tags.Authority]. No history expires without that.
	Reread(context.Context) error
	// Verify is Reread for a caller that can't do its work later. It tries even if the last try has failed.
	Verify(context.Context) error
	// Refresh returns once Record has every change from before the call.
	Refresh(context.Context) error
	// StorageSilence says how long this worker has been without an answer from storage.
	StorageSilence() time.Duration
}

// Tokens say whether a request's token has ended since a worker checked it.
type Tokens interface {
	// Recheck refuses a token that the cluster has ended. It must not block.
	Recheck(call.Source) error
	// While returns a context that ends with the token.
	While(context.Context, call.Source) (context.Context, context.CancelFunc)
}

// Plans say how far the plans of migrations can be trusted, which arrive through [Host.SetPlan].
type Plans interface {
	// Planned is closed once they can be trusted at all. No SQL runs before that.
	Planned() <-chan struct{}
	// Replan returns once the plans in force have every change from before the given moment.
	Replan(context.Context, time.Time) error
	// Check returns once the plans in force are [migrate.Plan.Unconfirmed] if those of before the call may have gone back.
	Check(context.Context) error
	// Revive makes a tenant's group again if it was deleted while the tenant was being made.
	Revive(ctx context.Context, group string) error
	// Promised returns the plan that operators may by now have been told is in force everywhere.
	Promised(ctx context.Context, group string) (*migrate.Plan, error)
}
