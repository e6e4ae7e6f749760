package leaselist

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"paddock/internal/base/lease"
	"paddock/internal/base/pulse"
	"paddock/internal/storage"
)

const (
	// A name that was listed at some moment may have a write of its head begun for term afterwards.
	term = 20 * time.Minute
	// WriteLimit bounds that write's attempts.
	WriteLimit = 2 * time.Minute
	// lateness is how long after it began a write may arrive. S3 refuses a request that was signed over 15 minutes ago.
	lateness = 20 * time.Minute

	// A tenant stays listed for linger after it was open, so that its next wake needs no write.
	linger = 15 * time.Minute

	tick         = 2 * time.Second
	tidyEvery    = 5 * time.Minute
	othersEvery  = 10 * time.Minute
	maxInLanes   = 1024 // names, before a summary takes them over
	maxDroppable = 4096 // names that wait for the next tidying

	callLimit   = 10 * time.Second
	readsAtOnce = 160 // about 5,000 heads a second, where Amazon starts at 5,500
)

// Config ties the lists to one worker.
type Config struct {
	Worker string
	// Era returns a text that changes whenever storage may have gone back.
	Era    func() string
	Uptime func() time.Duration

	*Metrics // or nil
	Logger   *slog.Logger
}

// Metrics are those of one process's lists.
type Metrics struct {
	writes, waits prometheus.Counter
	incomplete    prometheus.Gauge
}

// NewMetrics registers them, unless registry is nil.
func NewMetrics(registry prometheus.Registerer) *Metrics {
	with := promauto.With(registry)
	return &Metrics{
		writes: with.NewCounter(prometheus.CounterOpts{Name: "paddock_lease_list_writes_total", Help: "Writes to S3 of the lists of open and changed tenants."}),
		waits:  with.NewCounter(prometheus.CounterOpts{Name: "paddock_lease_list_wait_seconds_total", Help: "How long writes of heads have waited for those."}),
		incomplete: with.NewGauge(prometheus.GaugeOpts{
			Name: "paddock_lease_lists_incomplete", Help: "1 on the worker that is reading every head in S3, to complete those lists. Until it has, the status and backups may be slow.",
		}),
	}
}

// Lists is one process's part in them. It is safe for concurrent use.
type Lists struct {
	Config
	passes
	bucket Bucket
	own    *list
	others sync.Map // of *list, by worker
}

// New makes no call to the bucket.
func New(bucket Bucket, cfg Config) *Lists {
	if cfg.Metrics == nil {
		cfg.Metrics = NewMetrics(nil)
	}
	ls := &Lists{Config: cfg, bucket: bucket}
	ls.own = newList(ls, cfg.Worker)
	return ls
}

func (ls *Lists) of(worker string) *list {
	if worker == ls.Worker {
		return ls.own
	}
	l, _ := ls.others.LoadOrStore(worker, newList(ls, worker))
	return l.(*list)
}

// Expect begins to list a name whose head this worker is likely to write. Unless that is urgent, it waits for company.
func (ls *Lists) Expect(name string, urgent bool) {
	if storage.Tracked(name) {
		ls.own.expect(urgent, name)
	}
}

// Admit returns once a head may be written. The caller begins that at once, gives it at most [WriteLimit], and then calls done.
func (ls *Lists) Admit(ctx context.Context, name string, head lease.Head) (done func(Outcome), _ error) {
	switch {
	case !storage.Tracked(name):
		return func(Outcome) {}, nil
	case head.Cold():
		return ls.own.admit(ctx, name, false)
	}
	return ls.of(head.Members[0].Node).admit(ctx, name, true)
}

// An Outcome is that of a head's write.
type Outcome int

// The outcomes.
const (
	Unknown Outcome = iota // it may yet apply
	Over                   // it can no longer apply, but may have
	Applied
)

// Duties is what [Lists.Run] needs of the running worker.
type Duties struct {
	// Serves says whether storage is known to be the right one.
	Serves func() bool
	// Held returns the tenants of which the worker has replicas. They are listed beforehand, so that a takeover needs no write.
	Held func() []string
	// Elected says whether this worker is to look after all the lists.
	Elected func() bool
	// Running says whether a worker looks after its own.
	Running func(worker string) bool
}

// Run keeps the lists short and complete, until ctx ends.
func (ls *Lists) Run(ctx context.Context, d Duties) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() {
		var last string
		for range pulse.Every(ctx, tick) {
			if era := ls.Era(); d.Serves() {
				if era != last && last != "" {
					ls.own.unsure.Store(true)
				}
				last = era
				ls.own.hold(slices.DeleteFunc(d.Held(), func(name string) bool { return !lease.ValidName(name) }))
			}
		}
	})
	tasks.Go(func() {
		ls.repeat(ctx, d.Serves, "can't tidy this worker's list of leases", func() (bool, error) { return false, ls.own.tidyIfDue(ctx) })
	})
	elected := func() bool { return d.Serves() && d.Elected() }
	tasks.Go(func() {
		ls.repeat(ctx, elected, "can't tidy the lists of the workers that are gone", func() (bool, error) { return true, ls.tidyOthers(ctx, d.Running) })
	})
	ls.repeat(ctx, elected, "can't complete the lists of leases", func() (bool, error) { return false, ls.complete(ctx, elected) })
}

// repeat does a chore at each tick, or after a long rest if it asks for one. It warns of the first failure in a row.
func (ls *Lists) repeat(ctx context.Context, should func() bool, warning string, chore func() (rest bool, _ error)) {
	var failing bool
	var next time.Duration
	for range pulse.Every(ctx, tick) {
		if !should() || ls.Uptime() < next {
			continue
		}
		rest, err := chore()
		if err != nil && !failing && ctx.Err() == nil {
			ls.Logger.Warn(warning+"; will try again", "error", err)
		}
		if failing = err != nil; rest {
			next = ls.Uptime() + othersEvery
		}
	}
}

// Close leaves only the names that must stay, so that nobody need read the others' heads. The lists can still be used.
func (ls *Lists) Close(ctx context.Context) error {
	ls.own.hold(nil)
	return ls.own.tidy(ctx, true)
}
