package oldcopy

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"paddock/internal/base/lease"
	"paddock/internal/base/peer"
	"paddock/internal/base/statefile"
	"paddock/internal/storage"
	"paddock/internal/storage/oldcopy/watermark"
)

const (
	readTimeout = 5 * time.Second
	// briefWait is for a worker or a later group that must hold up nothing else if it is down.
	briefWait = 500 * time.Millisecond
)

// A Cluster is what a guard needs of its worker's place in the cluster.
type Cluster interface {
	// Identify begins each check. It fails with a [*WrongStorage] unless storage is the cluster's. After it, GivenUp knows.
	Identify() error
	// Passed ends each check that succeeds.
	Passed()
	// CachedRecord returns the mark and the era of the cluster record on the worker's disk, if there is one.
	CachedRecord() (_ watermark.Mark, era string)
	// GivenUp returns the eras whose losses the operator has accepted.
	GivenUp() (eras []string, known bool)
	Topology() *watermark.Topology
	// Enrolment returns the name of a worker's own head.
	Enrolment(worker string) string
	// RenewalDue says whether the worker's term needs a read of its enrolment.
	RenewalDue() bool
	// BeginRenewal comes before any such read, and finish is given what that has found.
	BeginRenewal() (finish func(context.Context, lease.Head))
}

// Config ties a Guard to one worker.
type Config struct {
	Worker  string
	Storage storage.Storage
	Cluster Cluster
	Peers   *peer.Transport
	Dir     string   // for the guard's files
	Caches  []string // the paths at which the worker keeps copies of what it has read from storage
	Logger  *slog.Logger
}

// A Guard is safe for concurrent use.
type Guard struct {
	cfg    Config
	ctx    context.Context // ends as the worker stops
	groups grouped

	marks      *watermark.Set
	enrolments enrolments
	record     watermark.Mark // of the cached cluster record, which may be later than any mark of an idle worker
	era        string         // of that record
	amnesiac   atomic.Bool
	state      statefile.Saver // of the file "mark"
	frontier   frontier

	written chan struct{} // a head has changed since the last round of the watch
	clocks  sync.Map      // by worker: at least how far its clock is ahead of this one's
	flights singleflight.Group
	proofs  sync.Map // of *rounds, by group

	passed    atomic.Bool // some check has, since the start
	confirmed atomic.Bool // a check has passed, and no call has met the wrong storage since
	wrong     atomic.Pointer[WrongStorage]

	mu        sync.Mutex // held while wrong changes, and its listeners are told
	listeners []func()
}

// WrongStorage is an error that says why storage isn't this worker's.
type WrongStorage struct {
	Why     string
	Missing watermark.Mark // if other workers should look for it too
}

func (e *WrongStorage) Error() string { return e.Why }
func (e *WrongStorage) Unwrap() error { return storage.ErrWrongStorage }

func lacks(m watermark.Mark) *WrongStorage {
	return &WrongStorage{watermark.Missing{Mark: m}.Error(), m}
}

// Open takes over what the worker's last start left on its disk, and answers other workers at once. It makes no call to storage.
func Open(ctx context.Context, cfg Config) (*Guard, error) {
	g := &Guard{cfg: cfg, ctx: ctx, groups: oneGroup{}, written: make(chan struct{}, 1)}
	if groups, ok := cfg.Storage.(grouped); ok {
		g.groups = groups
	}
	if err := g.load(); err != nil {
		return nil, err
	}
	g.record, g.era = cfg.Cluster.CachedRecord()
	cfg.Peers.Handle(peer.Mark, g.answer)
	return g, nil
}

// Run watches storage and spreads marks until the guard's context ends. It then leaves a mark that covers all that the worker wrote.
func (g *Guard) Run() {
	var spreading sync.WaitGroup
	spreading.Go(g.spread)
	g.watch()
	spreading.Wait()
}

// Confirmed says whether storage has passed its latest check.
func (g *Guard) Confirmed() bool { return g.confirmed.Load() }

// Wrong returns an error, which says why, from when storage is found to be wrong until it is right again.
func (g *Guard) Wrong() error {
	if wrong := g.wrong.Load(); wrong != nil {
		return wrong
	}
	return nil
}

// Reason returns the text of [Guard.Wrong], or "".
func (g *Guard) Reason() string {
	if wrong := g.wrong.Load(); wrong != nil {
		return wrong.Why
	}
	return ""
}

// OnChange calls notify now, and then whenever [Guard.Wrong] changes.
func (g *Guard) OnChange(notify func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.listeners = append(g.listeners, notify)
	notify()
}

// confirm runs one check for all the calls that wait.
func (g *Guard) confirm(ctx context.Context) error {
	select {
	case result := <-g.flights.DoChan("", func() (any, error) { return nil, g.judge(g.check()) }):
		return result.Err
	case <-ctx.Done():
		return fmt.Errorf("storage gave no answer about its identity: %w", ctx.Err())
	}
}

// check asks neighbours until it first passes, since the worker's own marks may be older than the copy.
func (g *Guard) check() error {
	if err := g.cfg.Cluster.Identify(); err != nil {
		return err
	}
	asked := watermark.MaxNeighbours
	if g.passed.Load() {
		asked = 0
	}
	ctx, cancel := context.WithTimeout(g.ctx, briefWait+readTimeout)
	defer cancel()
	enrolments, replies := g.askNeighbours(ctx, asked)
	record := make(chan error, 1)
	go func() { record <- g.checkRecord(ctx) }()
	_, err := g.checkEnrolments(ctx, enrolments)
	if err := gravest(err, <-record); err != nil {
		return err
	}
	if err := g.checkFrontiers(replies); err != nil {
		return err
	}
	g.marks.Doubt(g.marks.Borrow(replies, true)...)
	if err := g.checkDoubted(); err != nil {
		return err
	}
	g.cfg.Cluster.Passed()
	g.passed.Store(true)
	g.confirmed.Store(true)
	return nil
}

// checkRecord holds storage to the cached record. A worker never takes an earlier one, so it would go on by that of a lost history.
func (g *Guard) checkRecord(ctx context.Context) error {
	if g.record.Version.Lease == 0 {
		return nil
	}
	err := g.read(ctx, g.record)
	if wrong, old := errors.AsType[*WrongStorage](err); old && wrong.Missing == g.record {
		// With no mark, since others who heard of it would stop too, on storage that the operator has accepted.
		return &WrongStorage{Why: "the storage is an old copy: this worker has a later cluster record. If you mean to go on with the copy, " +
			"delete cluster/mark in this worker's directory, and restart it"}
	}
	return err
}

// checkDoubted passes a later group that is down. Its marks stay in doubt, and hold up only its own calls.
func (g *Guard) checkDoubted() error {
	doubted := g.marks.InDoubt()
	if len(doubted) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(g.ctx, readTimeout)
	defer cancel()
	if err := g.groups.ReadMap(ctx); err != nil {
		return err
	}
	return g.seekBriefly(ctx, doubted)
}

// judge takes a check's result, and returns it. Storage that doesn't answer leaves the verdict as it was.
func (g *Guard) judge(result error) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	wrong, _ := errors.AsType[*WrongStorage](result)
	switch old := g.wrong.Load(); {
	case wrong != nil && old == nil:
		g.cfg.Logger.Error("serving nothing, and keeping the log, until storage is right: check --storage, or that the stores have their directories", "why", wrong.Why)
	case result == nil && old != nil:
		g.cfg.Logger.Info("storage is right again")
	default:
		return result
	}
	g.wrong.Store(wrong)
	for _, notify := range g.listeners {
		notify()
	}
	return result
}
