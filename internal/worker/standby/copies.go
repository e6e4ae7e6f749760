// Package standby keeps copies of tenants that this worker stands by for: their pages, receipts, settings and schema.
// A borrowed transaction runs on one, and a takeover adopts it.
//
// A copy is made from the tenant's head and this worker's own log, with no word from the writer. It is only a cache, outside
// the lease protocol, and may hold records that never commit. So whoever uses it names the position that it must have (N2).
// Records are read back from the log in batches, or when the copy is needed, so no acknowledgement waits for one.
package standby

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"paddock/internal/base/lease"
	"paddock/internal/base/pace"
	"paddock/internal/base/pulse"
	"paddock/internal/base/threads"
	"paddock/internal/storage"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/replication"
)

const (
	surveyEvery = 500 * time.Millisecond
	// retryPause follows a failure to build a copy, or to keep one.
	retryPause = 5 * time.Second
	// So many goroutines work through the steps, since most of a build is a wait for storage. One that has taken
	// stepSpan no longer keeps the others out.
	mostWorkers, stepSpan = 16, 5 * time.Millisecond
)

// stepLimits gives the steps a quarter of the cores at most. Commits' waits show only late that those are full, and the
// most copies are due just after a failure, when the fewest cores are left.
func stepLimits() pace.Limits {
	most := min(float64(threads.Cores())/4, 2)
	return pace.Limits{Floor: 0.125, Usual: min(0.5, most), Ceiling: most}
}

// A Log is this worker's replicas. See [replication.Replicator].
type Log interface {
	News([]replication.Standing) []replication.Standing
	Tail(tenant string, from lease.Pos, upTo lease.TXID) (replication.Tail, error)
	AwaitTail(ctx context.Context, tenant string, from lease.Pos, upTo lease.TXID) (replication.Tail, error)
	OnRecord(tenant string, after lease.Pos, wake func())
}

// Config is what Copies need.
type Config struct {
	Log     Log
	Storage storage.Storage
	Pages   *pages.Cache
	// OpenSQL returns a new copy's database, which lasts as long as the copy.
	OpenSQL   func(name string, id lease.TenantID, db *pages.DB) *engine.Database
	HeapBytes int64 // for all copies

	Metrics prometheus.Registerer
	Logger  *slog.Logger

	applied prometheus.Counter
}

// Copies are one worker's. They are safe for concurrent use.
type Copies struct {
	cfg     Config
	started time.Time
	gate    *pace.Gate
	ends    *prometheus.CounterVec
	count   atomic.Int64 // as of the last survey
	bytes   atomic.Int64

	// Only the survey changes entries, so it reads them with no lock.
	mu      sync.RWMutex
	entries map[string]*entry
	listed  []*facts // of all entries
	news    []replication.Standing

	steps   sync.Mutex
	jobs    []job // the next is last
	workers int
	room    room // as of the last survey, with the copies that were built since
}

// An entry is a tenant that this worker has a replica of, as a standby now or earlier.
type entry struct {
	facts facts // the survey's

	copy                         atomic.Pointer[tenantCopy]
	wanted, contended, demanding atomic.Int64 // readings of [Copies.now]
	retry                        atomic.Int64
	expected                     atomic.Int32 // holds: see [Copies.Prepare]
	listens                      atomic.Bool  // for the next record
	busy, gone                   atomic.Bool
}

// A job is a task as a worker gets it.
type job struct {
	*entry
	name     string
	step     step
	priority priority
	end      lease.TXID
}

// New returns copies of no tenant. [Copies.Run] builds them.
func New(cfg Config) *Copies {
	s := &Copies{cfg: cfg, started: time.Now(), gate: pace.NewGate(pace.Config{Limits: stepLimits(), Span: stepSpan}), entries: map[string]*entry{}}
	metrics := promauto.With(cfg.Metrics)
	gauge := func(name, help string, value *atomic.Int64) {
		metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value.Load()) })
	}
	gauge("paddock_standby_copies", "Tenants whose pages this worker keeps as their standby.", &s.count)
	gauge("paddock_standby_memory_bytes", "Memory that those copies take, in pages and of the heap.", &s.bytes)
	s.cfg.applied = metrics.NewCounter(prometheus.CounterOpts{Name: "paddock_standby_applied_records_total", Help: "Log records that this worker applied to its copies."})
	s.ends = metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "paddock_standby_dropped_copies_total", Help: "Copies that were dropped: for memory, for a log that has left them behind or differs, or after an error.",
	}, []string{"reason"})
	for _, reason := range []string{"memory", "diverged", "error"} {
		s.ends.WithLabelValues(reason)
	}
	return s
}

// Run keeps the copies until ctx ends, and then drops them.
func (s *Copies) Run(ctx context.Context) {
	ctx = pace.WithRank(ctx, pace.Background)
	for range pulse.Every(ctx, surveyEvery) {
		s.survey(ctx, s.now())
	}
	for _, e := range s.entries {
		e.forget()
	}
}

// Count returns how many copies there were a moment ago.
func (s *Copies) Count() int { return int(s.count.Load()) }

// Applied returns the last txid that a tenant's copy has, or 0 if there is none.
func (s *Copies) Applied(name string) lease.TXID {
	if _, c := s.copyOf(name); c != nil {
		return c.progress.Load().applied
	}
	return 0
}

// now is never 0.
func (s *Copies) now() time.Duration { return time.Since(s.started) + 1 }

func (s *Copies) lookup(name string) *entry {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.entries[name]
}

func (s *Copies) copyOf(name string) (*entry, *tenantCopy) {
	if e := s.lookup(name); e != nil {
		return e, e.copy.Load()
	}
	return nil, nil
}

// survey takes in the news, drops what must go, and replaces the steps that wait.
func (s *Copies) survey(ctx context.Context, now time.Duration) {
	s.hear(now)
	var count, bytes int64
	for _, e := range s.entries {
		if e.refresh(now); e.facts.copied {
			count, bytes = count+1, bytes+e.facts.size.pages+e.facts.size.heap
		}
	}
	s.count.Store(count)
	s.bytes.Store(bytes)

	r := room{limit: size{heap: s.cfg.HeapBytes}, shortAt: s.room.shortAt} // which only the survey changes
	s.measure(&r)
	drops, tasks := plan(s.listed, &r, now)
	for _, t := range drops {
		s.entries[t.Tenant].drop()
		s.ends.WithLabelValues("memory").Inc()
	}
	jobs := make([]job, len(tasks))
	for i, t := range tasks {
		jobs[i] = job{s.entries[t.Tenant], t.Tenant, t.step, t.priority, t.End}
	}
	s.steps.Lock()
	defer s.steps.Unlock()
	s.jobs, s.room = jobs, r
	for idle := min(len(jobs), mostWorkers-s.workers); idle > 0; idle-- {
		s.workers++
		go s.work(ctx)
	}
}

func (s *Copies) measure(r *room) {
	used, limit := s.cfg.Pages.Memory()
	r.limit.pages, r.full, r.strained = limit/pagesShare, float64(used) >= guessBelow*float64(limit), s.cfg.Pages.Strained()
}

// hear brings the entries' standings up to date.
func (s *Copies) hear(now time.Duration) {
	s.news = s.cfg.Log.News(s.news[:0])
	forgotten := false
	for _, standing := range s.news {
		e := s.entries[standing.Tenant]
		if e == nil && standing.Rank == 0 {
			continue
		}
		s.mu.Lock()
		if e == nil {
			e = &entry{facts: facts{Standing: standing}}
			s.entries[standing.Tenant], s.listed = e, append(s.listed, &e.facts)
		} else if !standing.Held {
			delete(s.entries, standing.Tenant)
			e.forget()
			forgotten = true
		}
		s.mu.Unlock()
		if standing.End > e.facts.End {
			e.facts.grow(standing.End, now)
		}
		e.facts.Standing = standing
	}
	if forgotten {
		s.listed = slices.DeleteFunc(s.listed, func(f *facts) bool { return !f.Held })
	}
}

// refresh brings the rest of the entry's facts up to date.
func (e *entry) refresh(now time.Duration) {
	f, c := &e.facts, e.copy.Load()
	f.wantedAt, f.contendedAt, f.demandingAt = time.Duration(e.wanted.Load()), time.Duration(e.contended.Load()), time.Duration(e.demanding.Load())
	f.retryAt, f.copied = time.Duration(e.retry.Load()), c != nil
	before := f.applied
	if f.progress = (progress{}); c != nil {
		f.progress = *c.progress.Load()
	}
	if f.applied != before || f.applied >= f.End {
		f.behindAt = now
	}
}

func (e *entry) drop() {
	if c := e.copy.Swap(nil); c != nil {
		go c.discard()
	}
}

func (e *entry) forget() {
	e.gone.Store(true)
	e.drop()
}

// work takes steps until none is left.
func (s *Copies) work(ctx context.Context) {
	turn, err := s.gate.Enter(ctx)
	for j, ok := s.next(err != nil); ok; j, ok = s.next(err != nil) {
		if !j.busy.Swap(true) {
			s.take(ctx, j)
			j.busy.Store(false)
		}
		err = turn.Yield(ctx)
	}
	turn.Leave()
}

// next returns a worker's next job, or else counts the worker out.
func (s *Copies) next(quits bool) (job, bool) {
	s.steps.Lock()
	defer s.steps.Unlock()
	for len(s.jobs) > 0 && !quits {
		j := s.jobs[len(s.jobs)-1]
		s.jobs = s.jobs[:len(s.jobs)-1]
		if s.measure(&s.room); j.step != build || s.room.admits(j.priority, s.now()) {
			return j, true
		}
	}
	s.workers--
	return job{}, false
}

func (s *Copies) take(ctx context.Context, j job) {
	c := j.copy.Load()
	var err error
	switch {
	case c == nil && j.step == build:
		err = s.add(ctx, j)
	case c != nil && j.step == apply:
		if c.enter(ctx) == nil {
			s.examine(j.entry, c, c.advance(c.ctx, j.end))
			c.leave()
		}
	case c != nil && j.step == rebase:
		err = s.follow(ctx, j, c)
	}
	if err != nil {
		j.retry.Store(int64(s.now() + retryPause))
		s.cfg.Logger.Debug("can't keep a standby's copy up to date", "tenant", j.name, "err", err)
	}
}

func (s *Copies) add(ctx context.Context, j job) error {
	c, err := s.cfg.build(ctx, j.name, j.end)
	if err != nil {
		return err
	}
	if j.copy.Store(c); j.gone.Load() {
		j.drop()
	}
	taken := c.progress.Load().size
	s.steps.Lock()
	defer s.steps.Unlock()
	s.room.add(j.priority, taken)
	return nil
}

// follow rebases a copy on the latest head. It keeps the turn only while it needs no storage.
func (s *Copies) follow(ctx context.Context, j job, c *tenantCopy) error {
	if err := c.enter(ctx); err != nil {
		return err
	}
	err := c.advance(c.ctx, j.end) // before the log lets go of what the checkpoint has
	s.examine(j.entry, c, err)
	hot := c.state.DB.HotPages(nil)
	if c.leave(); err != nil {
		return err
	}
	head, err := s.cfg.fetch(c.ctx, j.name, hot)
	if err == nil {
		err = c.enter(ctx)
	}
	if err != nil {
		return err
	}
	defer c.leave()
	err = c.rebase(c.ctx, head)
	s.examine(j.entry, c, err)
	return err
}

// examine drops a copy that an error has broken. The caller has its turn.
func (s *Copies) examine(e *entry, c *tenantCopy, err error) {
	if c.broken && e.copy.CompareAndSwap(c, nil) {
		s.dropped(c, err)
		e.retry.Store(int64(s.now() + retryPause))
		go c.discard()
	}
}

func (s *Copies) dropped(c *tenantCopy, err error) {
	reason := "error"
	switch {
	case errors.Is(err, pages.ErrCorrupt):
		s.cfg.Logger.Warn("dropped a standby's copy, which doesn't match its checksum", "tenant", c.name, "err", err)
	case errors.Is(err, ErrDiverged), errors.Is(err, replication.ErrOtherLog), errors.Is(err, replication.ErrNotYet):
		reason = "diverged"
	case errors.Is(err, pages.ErrFull), errors.Is(err, pages.ErrTooLarge):
		reason = "memory"
	}
	s.ends.WithLabelValues(reason).Inc()
}
