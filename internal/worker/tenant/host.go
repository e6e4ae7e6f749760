// Package tenant runs the tenants that this worker writes. It joins a lease (package replication),
// a database's pages (package pages), SQLite (package engine) and receipts, and looks after each
// tenant from its first request until it goes cold or moves away.
//
// An open tenant has no goroutine and no timer. One loop surveys them all, and queues the work.
package tenant

import (
	"cmp"
	"context"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"paddock/internal/base/call"
	"paddock/internal/base/pace"
	"paddock/internal/base/placement"
	"paddock/internal/base/slowlog"
	"paddock/internal/base/threads"
	"paddock/internal/worker/admit"
	"paddock/internal/worker/replication"
	"paddock/internal/worker/standby"
	"paddock/internal/worker/tenant/stash"
)

// How many tenants may at once be opened, and be checkpointed or put to sleep. Both mostly wait for
// storage. Each tenant takes one place however many requests it has, so quiet ones wait no longer
// than hot ones.
const (
	openWidth = 128
	saveWidth = 32
)

// Checkpoints give way to clients, but not for long: what they leave in the log makes a failover longer.
var choreLimits = pace.Limits{Floor: 0.25, Usual: 0.5, Ceiling: saveWidth}

const chorePatience = 2 * time.Second

// A Host is the [call.Starter] of the tenants that this worker writes. It is safe for concurrent use.
type Host struct {
	cfg        Config
	replicator *replication.Replicator
	standbys   *standby.Copies
	ctx        context.Context // of work that goes on when its caller gives up
	cancel     context.CancelFunc
	surveying  sync.WaitGroup
	started    time.Time
	metrics    *metrics
	slow       *slowlog.Log

	receipts, madeReceipts *admit.Pool // of clients' keys, and of workers'
	keys                   *stash.Stash

	reading           *pace.Gate // of tenants' data
	keysAhead         *pace.Gate // see [data.readKeysAhead]
	cramped           semaphore  // held by a migration that has been refused room, while it tries again
	arrivals          *arrivals
	chores, migrating *queue
	sleeps, tidying   *queue
	sealing           *queue
	handovers         handovers
	relief            relief
	successors        sync.Map // tenant's name → *lease.Route, during a handover and for a moment after
	cursors           call.Renewals

	fleet    atomic.Pointer[[]replication.Worker]
	zones    atomic.Pointer[placement.Zones]
	groups   sync.Map // name → *group
	load     atomic.Pointer[Load]
	dueBytes atomic.Int64 // of log that make a tenant's checkpoint due, whatever its age

	crowding

	mu       sync.RWMutex
	tenants  map[string]*tenant
	failures map[string]uint64 // see [Host.Failures]
	opened   broadcasts        // for those who follow cold tenants
}

// New returns a host. Give its methods Opened, Stopped and Hurry to a replicator, and that to Attach.
func New(cfg Config) *Host {
	cfg.IdleAfter = cmp.Or(cfg.IdleAfter, 2*time.Minute)
	cfg.CheckpointAfter = cmp.Or(cfg.CheckpointAfter, 10*time.Minute)
	cfg.ReceiptMemory = cmp.Or(cfg.ReceiptMemory, 256<<20)
	cfg.CopyMemory = cmp.Or(cfg.CopyMemory, 256<<20)
	h := &Host{
		receipts:  admit.NewPool("writer's memory for the answers that are kept for repeats", cfg.ReceiptMemory),
		keys:      stash.New(cmp.Or(cfg.TempDir, os.TempDir()), cfg.ReceiptMemory),
		cfg:       cfg,
		slow:      slowlog.New(cfg.Logger, "slow request at its writer"),
		started:   time.Now(),
		reading:   pace.NewGate(pace.Config{Limits: pace.Fixed(openWidth)}),
		keysAhead: pace.NewGate(pace.Config{Limits: pace.Fixed(readAheadWidth)}),
		arrivals:  newArrivals(threads.Cores()),
		cramped:   make(semaphore, 1),
		chores:    newQueue(pace.NewGate(pace.Config{Limits: choreLimits, Overdue: chorePatience}), (*tenant).tend),
		tidying:   newQueue(pace.NewGate(pace.Config{Limits: choreLimits, Span: tidyPause, Overdue: tidyPatience}), (*tenant).tend),
		sealing:   newQueue(pace.NewGate(pace.Config{Limits: sealLimits, Overdue: tidyPatience}), (*tenant).tendTags),
		sleeps:    newSleeps(threads.Cores()),
		migrating: newRollout(threads.Cores()),
		tenants:   map[string]*tenant{},
		failures:  map[string]uint64{},
	}
	h.ctx, h.cancel = context.WithCancel(context.Background())
	h.SetFleet(nil)
	h.load.Store(new(Load))
	h.dueBytes.Store(backlogBytes)
	h.metrics = newMetrics(cfg.Metrics, h.Load)
	h.madeReceipts = admit.NewPool("writer's memory for the answers to its latest writes", madeShare*cfg.ReceiptMemory)
	admit.Report(cfg.Metrics, "receipts", h.receipts)
	admit.Report(cfg.Metrics, "recent_answers", h.madeReceipts)
	admit.Report(cfg.Metrics, "key_index", h.keys.Memory)
	admit.Report(cfg.Metrics, "checkpoints", h.chores)
	admit.Report(cfg.Metrics, "sleeps", h.sleeps)
	admit.Report(cfg.Metrics, "wakes", h.arrivals.wakes)
	admit.Report(cfg.Metrics, "failovers", h.arrivals.failovers)
	admit.Report(cfg.Metrics, "migrations", h.migrating)
	return h
}

// Attach must come before the first request.
func (h *Host) Attach(r *replication.Replicator) {
	h.replicator = r
	h.standbys = h.newStandbys()
	go h.standbys.Run(h.ctx)
	h.surveying.Go(h.surveyLoop)
}

// Close drops every tenant as it is. To hand them over, call [Host.Drain] first.
func (h *Host) Close() {
	h.cancel()
	for _, t := range h.all() {
		h.Stopped(t.tenure)
	}
	h.surveying.Wait()
}

// SetFleet gives the workers that are known.
func (h *Host) SetFleet(workers []replication.Worker) {
	h.fleet.Store(&workers)
	h.zones.Store(new(placement.ZonesOf(workers)))
}

// Opened takes in a new tenure. Its data is opened only when something needs it.
func (h *Host) Opened(tenure *replication.Tenure) {
	t := newTenant(h, tenure)
	h.arrivals.slept.Delete(t.name)
	h.handovers.add(t.name, tenure.Route())
	h.mu.Lock()
	defer h.mu.Unlock()
	if old := h.tenants[t.name]; old != nil {
		go old.close()
	}
	h.tenants[t.name] = t
	h.opened.of(t.name).ring()
}

// Stopped frees all that belongs to a tenure that has ended.
func (h *Host) Stopped(tenure *replication.Tenure) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if t := h.tenants[tenure.Tenant()]; t != nil && t.tenure == tenure {
		h.noteDeparture(t)
		delete(h.tenants, t.name)
		go t.close()
	}
}

// Hurry has the tenure checkpointed before those that are merely due.
func (h *Host) Hurry(tenure *replication.Tenure) {
	if t := h.lookup(tenure.Tenant()); t != nil {
		t.saver.hurry()
	}
}

func (h *Host) lookup(name string) *tenant {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.tenants[name]
}

func (h *Host) all() []*tenant {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return slices.AppendSeq(make([]*tenant, 0, len(h.tenants)), maps.Values(h.tenants))
}

// now is the host's monotonic clock. It is never 0.
func (h *Host) now() time.Duration { return time.Since(h.started) + 1 }

// A moment is a reading of [Host.now] that goroutines share, or 0.
type moment struct{ atomic.Int64 }

func (m *moment) get() time.Duration   { return time.Duration(m.Load()) }
func (m *moment) set(at time.Duration) { m.Store(int64(at)) }

// lower moves a moment that is set to an earlier time.
func (m *moment) lower(to time.Duration) {
	for old := m.Load(); old > int64(to) && !m.CompareAndSwap(old, int64(to)); {
		old = m.Load()
	}
}

func ended(tenure *replication.Tenure) bool {
	select {
	case <-tenure.Done():
		return true
	default:
		return false
	}
}
