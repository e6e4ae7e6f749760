package tenant

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/hrana"
	"paddock/internal/base/lease"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/tenant/migrate"
)

const (
	// rolloutShare is how much of a worker's threads the migrations of its open tenants may use.
	rolloutShare = 0.25
	// A migration whose commit takes longer than promptCommit shows that the cores, the disks or the
	// network are short, for clients' commits too. Its job then rests strainedRest times its work.
	promptCommit = 4 * time.Millisecond
	strainedRest = 3
	// turnWait is how long a rollout waits for one tenant's write turn before it goes on to the next
	// tenant. The migration keeps its place in the tenant's own queue.
	turnWait = 20 * time.Millisecond
	// sweptIdle is how soon a tenant that woke only to be migrated sleeps again.
	sweptIdle = time.Second
)

var errNoPlan = errors.New("the tenant's writer hasn't read the cluster's migrations from storage since it started")

// SetPlan implements [migrate.Local]. The next survey starts on the open tenants.
func (h *Host) SetPlan(plan *migrate.Plan) {
	for old := h.plan.Load(); plan.Revision > old.Revision && !h.plan.CompareAndSwap(old, plan); {
		old = h.plan.Load()
	}
}

// Migrating implements [migrate.Local].
func (h *Host) Migrating() (waiting int, unpublished map[string]migrate.Progress) {
	unpublished = map[string]migrate.Progress{}
	for _, t := range h.all() {
		if t.awaitsMigration() {
			waiting++
		}
		if s := t.settings.Load(); s != nil && s.Migration != h.Progress(t.tenure.Head()) {
			unpublished[t.name] = s.Migration
		}
	}
	return waiting, unpublished
}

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
	_, behind := plan.Next(t.host.Progress(t.tenure.Head()))
	return behind
}

// newRollout returns the queue in which open tenants migrate.
func newRollout(threads int) *queue {
	width, rest := rolloutPace(threads)
	return newQueue(width, func(t *tenant) { t.migratePaced(rest) })
}

// rolloutPace returns the fewest jobs that can use a rollout's share of so many threads, and how long
// each must rest, as a multiple of its work, to use no more.
func rolloutPace(threads int) (width int, rest float64) {
	share := float64(threads) * rolloutShare
	return int(math.Ceil(share)), math.Ceil(share)/share - 1
}

func (t *tenant) migratePaced(rest float64) {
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
		start := time.Now()
		<-done
		worked, end := time.Since(start), time.Now()
		if !t.commitsPromptly() {
			rest = max(rest, strainedRest)
		}
		time.Sleep(min(time.Duration(rest*float64(worked)), time.Second) - time.Since(end))
	case <-done:
	case <-time.After(turnWait):
	}
}

func (t *tenant) commitsPromptly() bool {
	ctx, cancel := context.WithTimeout(t.host.ctx, promptCommit)
	defer cancel()
	return t.tenure.Await(ctx, t.tenure.Last(), false) == nil
}

// migrate brings the tenant up to the plan. A migration that fails is no error: the tenant stays as
// it was, and serves. If working isn't nil, it is signalled when it has the write turn.
func (t *tenant) migrate(ctx context.Context, working chan<- struct{}) error {
	if planned := t.host.cfg.Planned; planned != nil {
		select {
		case <-planned:
		case <-ctx.Done():
			return errNoPlan
		}
	}
	for {
		plan := t.host.plan.Load()
		if len(plan.Steps) == 0 {
			t.migrated.Store(plan)
		}
		if t.migrated.Load() == plan {
			return nil
		}
		_, err := share(ctx, t, "migrate", func(ctx context.Context) (struct{}, error) {
			return struct{}{}, t.catchUp(ctx, working)
		})
		if err != nil {
			return err
		}
	}
}

func (t *tenant) catchUp(ctx context.Context, working chan<- struct{}) error {
	d, err := t.open(ctx)
	if err != nil {
		return err
	}
	for done := false; !done; {
		var plan *migrate.Plan
		var at migrate.Progress
		var step migrate.Step
		var taking bool
		err := t.update(ctx, d, func(s *engine.Script) (err error) {
			select {
			case working <- struct{}{}:
			default:
			}
			plan = t.host.plan.Load() // only now, since a step may be paused or amended while the turn is awaited
			if at, err = plan.Locate(s, t.settings.Load().Migration); err != nil {
				return err
			}
			if step, taking = plan.Next(at); !taking {
				// Within the write turn, so that a restore can't come between the look and the note.
				t.configure(func(s *Settings) { s.Migration = at })
				t.migrated.Store(plan)
				done = true
				return nil
			}
			return plan.Advance(s, at)
		})
		failure, failed := errors.AsType[*hrana.Error](err)
		switch {
		case failed && taking:
			t.host.cfg.Logger.Warn("a migration failed", "tenant", t.name, "migration", step.Name, "err", failure)
			t.host.metrics.migrations.WithLabelValues("failed").Inc()
			t.configure(func(s *Settings) { s.Migration = at.Fail(step, failure.Message) })
		case failed: // the tenant's own SQL has spoilt the table; it must still be able to mend that
			t.configure(func(s *Settings) { s.Migration = plan.Unreadable(failure.Message) })
			t.migrated.Store(plan)
			return nil
		case err != nil:
			return err
		case taking:
			t.host.metrics.migrations.WithLabelValues("ok").Inc()
		}
	}
	return nil
}

// doubtMigrations makes SQL wait, and the head claim nothing, until the database has been asked again
// what it has taken. The caller has the write turn.
func (t *tenant) doubtMigrations() {
	if len(t.host.plan.Load().Steps) > 0 {
		t.migrated.Store(nil)
		t.configure(func(s *Settings) { s.Migration = migrate.Progress{} })
	}
}

// update commits all that fn does as one record with no receipt, or nothing.
func (t *tenant) update(ctx context.Context, d *data, fn func(*engine.Script) error) error {
	_, err := d.sql.Update(ctx, fn, func(w *pages.Writer) (lease.TXID, error) {
		return t.commit(ctx, d, w, nil, nil)
	})
	return err
}

// obey carries out a call.Migrate request.
func obey(ctx context.Context, a *attempt) (call.Answer, error) {
	t := a.t
	order, err := migrate.ReadOrder(a.Body)
	if err != nil {
		return call.Answer{}, call.Refuse(api.BadRequest, "%v", err)
	}
	var result api.MigrationResult
	if order.DryRun != "" {
		result, err = a.dryRun(ctx, order.DryRun)
	} else {
		if err = t.migrate(ctx, nil); err == nil && order.Skip != "" {
			err = t.skip(ctx, a.d, order.Skip)
		}
		result = t.migrationResult()
	}
	if err == nil {
		err = a.Confirm(ctx, t.tenure.Last())
	}
	if err != nil {
		return call.Answer{}, err
	}
	if !t.served.Load() {
		t.used.set(min(t.used.get(), t.host.now()+sweptIdle-t.host.cfg.IdleAfter))
	}
	body, err := json.Marshal(result)
	return call.Answer{Route: t.tenure.Route(), Body: body}, err
}

// skip notes a migration as taken without running it, and goes on with those after it.
func (t *tenant) skip(ctx context.Context, d *data, name string) error {
	err := t.update(ctx, d, func(s *engine.Script) error {
		t.migrated.Store(nil)
		return migrate.Step{Migration: api.Migration{Name: name}}.Take(s)
	})
	if failure, failed := errors.AsType[*hrana.Error](err); failed {
		return call.Refuse(api.Conflict, "noting the migration in libsql_migrations: %s", failure.Message)
	}
	if err != nil {
		return err
	}
	return t.migrate(ctx, nil)
}

func (t *tenant) migrationResult() api.MigrationResult {
	return t.host.plan.Load().Result(t.name, t.settings.Load().Migration)
}

// dryRun waits as a request's SQL does: for migrations, its turn and storage, no longer than its patience.
func (a *attempt) dryRun(ctx context.Context, sql string) (result api.MigrationResult, err error) {
	a.left = 0 // its work hasn't begun
	stall := &stallContext{caller: ctx, request: a}
	defer stall.end()
	stall.waiting(true)
	if err = a.t.migrate(stall, nil); err != nil {
		return result, err
	}
	if result = a.t.migrationResult(); result.Error != "" {
		return result, nil
	}
	_, err = a.d.sql.Update(pages.WithWait(stall, stall.waiting), func(s *engine.Script) error {
		stall.waiting(false)
		a.Begin()
		start := time.Now()
		err := s.Exec(sql)
		result.MS = time.Since(start).Seconds() * 1000
		return err
	}, nil)
	if failure, failed := errors.AsType[*hrana.Error](err); failed && stall.Err() == nil {
		result.Error, err = failure.Message, nil
	}
	return result, err
}
