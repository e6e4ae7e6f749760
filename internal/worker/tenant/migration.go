package tenant

import (
	"context"
	"errors"
	"math"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/hrana"
	"paddock/internal/base/lease"
	"paddock/internal/base/pace"
	"paddock/internal/base/receipt"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/tenant/migrate"
)

const (
	// rolloutShare is how much of a worker's cores the migrations of its open tenants may use.
	rolloutShare = 0.25
	// turnWait is how long a rollout waits for one tenant's write turn before it goes on to the next
	// tenant. The migration keeps its place in the tenant's own queue.
	turnWait = 20 * time.Millisecond
	// sweptIdle is how soon a tenant that woke only to be migrated sleeps again.
	sweptIdle = time.Second
	// sightingWait is how long a report waits in all for its tenants' commits.
	sightingWait = time.Second
)

var errNoPlan = errors.New("the tenant's writer hasn't read the cluster's migrations from storage since it started")

// SetPlan implements [migrate.Local]. The next survey starts on the open tenants.
func (h *Host) SetPlan(plan *migrate.Plan) {
	for old := h.plan.Load(); plan.Revision > old.Revision && !h.plan.CompareAndSwap(old, plan); {
		old = h.plan.Load()
	}
}

// Migrating implements [migrate.Local].
func (h *Host) Migrating() (waiting int) {
	for _, t := range h.all() {
		if t.awaitsMigration() {
			waiting++
		}
	}
	return waiting
}

// Sightings implements [migrate.Local]. It leaves out a tenant whose log it has yet to read, as after a
// failover, and one whose progress may not be committed (C4).
func (h *Host) Sightings(ctx context.Context) map[string]migrate.Sighting {
	ctx, cancel := context.WithTimeout(ctx, sightingWait)
	defer cancel()
	sightings := map[string]migrate.Sighting{}
	for _, t := range h.all() {
		head := t.tenure.Head()
		at := h.Progress(head)
		sure := t.tenure.Last() == head.TXID
		if !sure && t.data.Load() != nil {
			logged := t.settings.Load().Migration
			sure = logged == at || t.tenure.Await(ctx, t.tenure.Last(), false) == nil
			at = logged
		}
		if sure {
			sightings[t.name] = migrate.Sighting{Lease: head.Lease, Progress: at}
		}
	}
	return sightings
}

// LastFailure implements [migrate.Local].
func (h *Host) LastFailure() *migrate.Step { return h.lastFailure.Load() }

// Progress implements [migrate.Local].
func (*Host) Progress(head lease.Head) migrate.Progress {
	s, _ := ReadSettings(head.Settings) // a tenant whose head can't be read counts as not migrated
	return s.Migration
}

func (t *tenant) awaitsMigration() bool {
	plan := t.host.plan.Load()
	if len(plan.Steps) == 0 || t.migrated.Load() == plan {
		return false
	}
	if t.data.Load() != nil {
		return true
	}
	// After a failover, don't open thousands of tenants just to confirm what their heads say.
	_, behind := plan.For(t.name).Next(t.host.Progress(t.tenure.Head()))
	return behind
}

// newRollout returns the queue in which open tenants migrate.
func newRollout(cores int) *queue {
	share := float64(cores) * rolloutShare
	return newQueue(pace.NewLane(pace.Limits{Floor: math.Ceil(share) / 4, Usual: share, Ceiling: share}, 0), (*tenant).migrateIfFree)
}

func (t *tenant) migrateIfFree() {
	if ended(t.tenure) || !t.awaitsMigration() {
		return
	}
	working, done := make(chan struct{}, 1), make(chan struct{})
	go func() {
		defer close(done)
		_ = t.migrate(t.host.ctx, working) // the next survey queues it again
	}()
	select {
	case <-working:
		<-done
	case <-done:
	case <-time.After(turnWait):
	}
}

// plan returns the plan in force, once this worker can trust it.
func (t *tenant) plan(ctx context.Context) (*migrate.Plan, error) {
	if planned := t.host.cfg.Planned; planned != nil {
		select {
		case <-planned:
		case <-ctx.Done():
			return nil, errNoPlan
		}
	}
	return t.host.plan.Load(), nil
}

// migrate brings the tenant up to the plan. A migration that fails is no error: the tenant stays as
// it was, and serves. If working isn't nil, it is signalled when it has the write turn.
func (t *tenant) migrate(ctx context.Context, working chan<- struct{}) error {
	for {
		plan, err := t.plan(ctx)
		if err != nil {
			return err
		}
		if len(plan.Steps) == 0 {
			t.migrated.Store(plan)
		}
		if t.migrated.Load() == plan {
			return nil
		}
		_, err = share(ctx, t, "migrate", func(ctx context.Context) (struct{}, error) {
			return struct{}{}, t.catchUp(ctx, working)
		})
		if err != nil {
			return err
		}
	}
}

func (t *tenant) catchUp(ctx context.Context, working chan<- struct{}) error {
	d, err := t.open(ctx)
	for done := false; !done && err == nil; {
		done, err = t.takeNext(ctx, d, working)
	}
	return err
}

// takeNext takes the tenant's next step, or finds that it has none to take.
func (t *tenant) takeNext(ctx context.Context, d *data, working chan<- struct{}) (done bool, _ error) {
	var step migrate.Step
	var from, to migrate.Progress
	err := t.update(ctx, d, func(s *engine.Script, plan *migrate.Plan, at migrate.Progress) (err error) {
		select {
		case working <- struct{}{}:
		default:
		}
		next, taking := plan.For(t.name).Next(at)
		if !taking {
			t.migrated.Store(plan) // within the write turn, so that a restore can't come between the look and the note
			done = true
			return nil
		}
		step, from = next, at
		to, err = plan.Advance(s, at)
		return err
	}, func(txid lease.TXID) error {
		if done {
			return nil
		}
		t.host.metrics.migrations.WithLabelValues("ok").Inc()
		return t.noteProgress(d, from, from.Took(to, txid))
	})
	failure, failed := errors.AsType[*hrana.Error](err)
	switch {
	case !failed:
		return done, err
	case step.Name != "":
		t.host.cfg.Logger.Warn("a migration failed", "tenant", t.name, "migration", step.Name, "err", failure)
		t.host.metrics.migrations.WithLabelValues("failed").Inc()
		t.host.lastFailure.Store(&step)
		return false, t.noteProgress(d, from, from.Fail(step, failure.Message))
	}
	// The tenant's own SQL has spoilt the list. It must still be able to mend that.
	plan, at := t.host.plan.Load(), t.settings.Load().Migration
	t.migrated.Store(plan)
	return true, t.noteProgress(d, at, plan.Unreadable(at, failure.Message))
}

// update takes the write turn, brings the tenant's progress and its list into agreement, and calls fn.
// All that they change is one record with no receipt, or nothing. If there is such a record, committed
// is called after it and still in the turn, unless it is nil.
func (t *tenant) update(ctx context.Context, d *data, fn func(*engine.Script, *migrate.Plan, migrate.Progress) error, committed func(lease.TXID) error) error {
	_, err := d.sql.Update(ctx, func(s *engine.Script) error {
		plan := t.host.plan.Load() // only now, since a step may be paused or amended while the turn is awaited
		known := t.settings.Load().Migration
		at, err := plan.Locate(s, known)
		if err == nil {
			err = t.noteProgress(d, known, at)
		}
		if err != nil {
			return err
		}
		return fn(s, plan, t.settings.Load().Migration)
	}, func(w *pages.Writer) (lease.TXID, error) {
		txid, err := t.commit(ctx, d, w, nil, nil)
		if err == nil && committed != nil {
			err = committed(txid)
		}
		return txid, err
	})
	return err
}

// locate is an update that does nothing more.
func (t *tenant) locate(ctx context.Context, d *data) error {
	return t.update(ctx, d, func(*engine.Script, *migrate.Plan, migrate.Progress) error { return nil }, nil)
}

// noteProgress logs a change of the tenant's progress, unless that is no longer from.
func (t *tenant) noteProgress(d *data, from, to migrate.Progress) error {
	if from == to {
		return nil
	}
	return t.appendSettings(d, receipt.Receipt{}, func(s *Settings) {
		if s.Migration == from {
			s.Migration = to
		}
	})
}

// rewind comes before the record of a restore, in its write turn. The tenant's SQL then waits until
// its list has been read again. If the restore fails after all, the list brings the level back.
func (t *tenant) rewind(d *data) error {
	t.migrated.Store(nil)
	for {
		at := t.settings.Load().Migration
		rewound := t.host.plan.Load().For(t.name).Rewound(at, api.HeldRestore)
		if at == rewound {
			return nil
		}
		if err := t.noteProgress(d, at, rewound); err != nil {
			return err
		}
	}
}

// completeList puts back what the tenant's own SQL has taken from its list of migrations, for a copy
// that will have nothing else to go by. It waits for the write turn only if something is missing.
func (t *tenant) completeList(ctx context.Context, d *data) error {
	at := t.settings.Load().Migration
	if at.Level == 0 {
		return nil
	}
	plan, err := t.plan(ctx)
	if err != nil {
		return err
	}
	var complete bool
	_, err = d.sql.View(ctx, func(s *engine.Script) (err error) {
		complete, err = plan.Complete(s, at)
		return err
	})
	if err == nil && !complete {
		err = t.locate(ctx, d)
	}
	if _, spoilt := errors.AsType[*hrana.Error](err); spoilt && ctx.Err() == nil {
		return nil // an import of the copy can't read the list either, and takes no migration
	}
	return err
}

// mayWrite refuses the SQL of an import whose schema nobody has vouched for. Its rows could be in the
// units of a migration that it has yet to take.
func (a *attempt) mayWrite() error {
	if a.Op.SQL() && a.t.settings.Load().Migration.Hold == api.HeldImport {
		return call.Refuse(api.Conflict, "the tenant was imported from a file that doesn't say which migrations it has; "+
			"it takes no write until `paddock migrate release %s --has NAME` names the last that it has, or %s", a.Tenant, api.HasNone)
	}
	return nil
}
