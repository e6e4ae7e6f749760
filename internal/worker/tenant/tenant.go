package tenant

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/base/pace"
	"paddock/internal/base/parallel"
	"paddock/internal/base/prefetch"
	"paddock/internal/base/receipt"
	"paddock/internal/base/stack"
	"paddock/internal/storage"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/keys"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/record"
	"paddock/internal/worker/replay"
	"paddock/internal/worker/replication"
	"paddock/internal/worker/tenant/lifecycle"
	"paddock/internal/worker/tenant/migrate"
	"paddock/internal/worker/tenant/settings"
)

// workTimeout bounds one opening, checkpoint, move or sleep. It is only there to free what a lost
// call would hold for ever: work that is cut short and begun again might never finish.
const workTimeout = 10 * time.Minute

// Settings are what a tenant has beside its data.
type Settings = settings.Settings

// A tenant is what this worker holds for one tenure.
type tenant struct {
	host   *Host
	tenure *replication.Tenure
	name   string
	id     lease.TenantID
	born   lease.Number
	member migrate.Membership
	group  *group
	memory prefetch.List

	flights singleflight.Group
	life    life

	mu        sync.Mutex // orders changes to the next three
	inherited api.Usage
	data      atomic.Pointer[data]     // nil until it is needed
	settings  atomic.Pointer[Settings] // set with data; in force, but perhaps not published yet

	saver    saver
	tagging  tagging
	keying   keying
	notifier notifier
	activity
	outage   outage
	appended broadcast                    // for the readers of its commits
	migrated atomic.Pointer[migrate.Plan] // the plan that it was last brought up to
	planned  atomic.Bool                  // the worker's plan has been found recent in this tenure
	pin      atomic.Uint64                // for its first write to log: see [migrate.Progress.Pinned]
	// catchingUp is set from when an operator lets a tenant that was behind go on, until it has no step left to take.
	catchingUp atomic.Bool
}

// data is a tenant's database, opened. All that adds to its log goes through it: see append.go.
type data struct {
	t         *tenant
	state     *replay.State // only jobs that may publish use it (J2)
	db        *pages.DB     // the state's
	book      *receipt.Book // likewise
	sql       *engine.Database
	keysDue   moment // for [data.readKeysAhead]
	opened    time.Time
	adopted   bool // it was this worker's copy
	dating    dating
	appending sync.Mutex // keeps the log, the book, the pages and the settings in one order

	// Guarded by appending.
	receipts receiptClaims // the book's memory
	closed   bool
}

func newTenant(h *Host, tenure *replication.Tenure) *tenant {
	head := tenure.Head()
	t := &tenant{
		host: h, tenure: tenure, name: tenure.Tenant(), id: head.Tenant, born: head.Born,
	}
	t.life.Free = func() { go t.free() }
	t.member = h.Membership(head)
	t.group = h.group(t.member.Group)
	t.saver.t, t.saver.limit = t, jitter[int64](checkpointBytes)
	t.tagging.turn = make(semaphore, 1)
	t.notifier.t, t.notifier.openedAt = t, head.TXID
	t.used.set(h.now())
	h.tap(tenure)
	if tenure.Last() > head.TXID {
		t.saver.changed(0)
		t.saver.undated.Store(true)
	}
	return t
}

// share runs work, unless the same work is running already, and waits for it until ctx ends. The
// work goes on regardless, with its first caller's rank.
func share[T any](ctx context.Context, t *tenant, name string, work func(context.Context) (T, error)) (T, error) {
	rank := pace.RankOf(ctx)
	return parallel.Share(ctx, &t.flights, name, func() (T, error) {
		stack.Grow()
		visit := t.life.work()
		defer visit.Exit()
		return work(pace.WithRank(t.host.ctx, rank))
	})
}

// open returns the tenant's data. The first caller starts to open it.
func (t *tenant) open(ctx context.Context) (*data, error) {
	if d := t.data.Load(); d != nil {
		return d, nil
	}
	return share(ctx, t, "open", func(ctx context.Context) (*data, error) {
		if d := t.data.Load(); d != nil {
			return d, nil
		}
		start := time.Now()
		ctx, cancel := context.WithTimeout(ctx, workTimeout)
		defer cancel()
		turn, err := t.host.reading.Await(ctx, pace.Work{Rank: pace.RankOf(ctx)})
		if err != nil {
			return nil, err
		}
		defer turn.Leave()
		err = t.do(ctx, lifecycle.Load, func() error { return t.read(ctx) })
		t.host.metrics.opens.observe(start, err)
		if keys.Lacking(err) && !t.noteKeyless(err) {
			return nil, err // and it has been logged
		}
		if err != nil && !ended(t.tenure) {
			t.host.cfg.Logger.Warn("can't open a tenant", "tenant", t.name, "err", err)
		}
		return t.data.Load(), err
	})
}

// read opens the checkpoint, and replays the log after it.
func (t *tenant) read(ctx context.Context) error {
	if err := t.fetchKey(ctx); err != nil {
		return err
	}
	d := &data{t: t, opened: time.Now(), receipts: receiptClaims{t.host.receipts.Claim(t.name), t.host.madeReceipts.Claim(t.name)}}
	state, warm, err := t.replay(ctx, replay.Source{
		Name: t.name, Head: t.tenure.Head(), Log: t.log(),
		Lease: func() lease.Number { return t.tenure.Head().Lease }, Renew: t.tenure.Renew,
		Keeper: t.host.keys.For(t.name), Early: t.saver.prepareEarly,
		Crowded: func(bytes int) bool { return bytes >= worthSaving && d.receipts.unsaved.Share(steps(bytes)) != nil },
	})
	if err != nil {
		d.releaseReceipts()
		return err
	}
	d.state, d.db, d.book = state, state.DB, state.Book
	d.recountReceipts()
	if state.HasSavedReceipts() {
		d.keysDue.set(t.host.now() + readAheadAfter)
	}
	t.saver.unsaved.Add(state.Replayed)
	t.inherit(state.Settings.Usage)
	settings := state.Settings
	settings.Usage = api.Usage{}
	if err := t.tenure.AwaitClaim(ctx); err != nil {
		d.releaseReceipts()
		d.db.Close()
		return err
	}
	t.auditInherited(state.SchemaChanges)
	t.mu.Lock()
	defer t.mu.Unlock()
	d.sql = t.host.cfg.Engine.Open(t.name, t.id, d.db, settings.EngineLimits(*t.defaults()))
	if d.adopted = warm != nil; d.adopted {
		d.sql.Inherit(warm)
	}
	t.settings.Store(&settings)
	t.data.Store(d)
	t.giveKey(d)
	return nil
}

// examine reacts to an error that may say something about the whole tenant.
func (t *tenant) examine(err error) {
	if errors.Is(err, storage.ErrStale) {
		t.tenure.Doubt()
	}
	if errors.Is(err, pages.ErrFull) {
		t.saver.hurry()
	}
	if d := t.data.Load(); d != nil && d.db.Err() != nil && !ended(t.tenure) {
		t.host.cfg.Logger.Error("a tenant's pages are damaged here, so it will be opened afresh", "tenant", t.name, "err", d.db.Err())
		t.tenure.Stop()
	}
}

func (t *tenant) log() record.Log { return t.tenure.Records }
