package tenant

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/pace"
	"paddock/internal/base/receipt"
	"paddock/internal/base/sqlcall"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/tenant/migrate"
	"paddock/internal/worker/tenant/settings"
)

const (
	// rolloutShare is how much of a worker's cores the migrations of its open tenants may use.
	rolloutShare = 0.25
	// turnWait is how long a rollout waits for one tenant's write turn before it goes on to the next
	// tenant. The migration keeps its place in the tenant's own queue.
	turnWait = 20 * time.Millisecond
	// sweptIdle is how soon a tenant that woke only to be migrated sleeps again.
	sweptIdle = time.Second
	// progressWait is how long a report waits in all for its tenants' commits.
	progressWait = time.Second
	// planAge is how old a plan a tenure may begin with. It is below the 10 s for which `migrate add` waits for a
	// silent worker: whatever that worker opens earlier, the command finds open.
	planAge = 9 * time.Second
	// checkWait bounds one check of a plan, which many tenants may share.
	checkWait = 9 * time.Second
)

var (
	errNoPlan     = errors.New("the tenant's writer hasn't read the cluster's migrations from storage since it started")
	errUnchecked  = errors.New("the tenant's writer has yet to make sure that the migrations aren't from an old copy of storage")
	errCatchingUp = errors.New("the tenant takes no such request until it has taken its migrations")
)

// Migrating implements [migrate.Local].
func (h *Host) Migrating(group string) (waiting int) {
	for _, t := range h.followers(group) {
		if t.awaitsMigration() {
			waiting++
		}
	}
	if h.now() < h.group(group).handingOver.get() {
		return max(waiting, 1)
	}
	return waiting
}

// ProgressOfOpen implements [migrate.Local]. It leaves out a tenant whose log it has yet to read, as after a
// failover, and one whose progress may not be committed (C4).
func (h *Host) ProgressOfOpen(ctx context.Context, group string) map[string]migrate.OpenProgress {
	ctx, cancel := context.WithTimeout(ctx, progressWait)
	defer cancel()
	open := map[string]migrate.OpenProgress{}
	for _, t := range h.followers(group) {
		head := t.tenure.Head()
		at := h.Progress(head)
		sure := t.tenure.Last() == head.TXID
		if !sure && t.data.Load() != nil {
			logged := t.settings.Load().Migration
			sure = logged == at || t.tenure.Await(ctx, t.tenure.Last(), false) == nil
			at = logged
		}
		if sure {
			open[t.name] = migrate.OpenProgress{Lease: head.Lease, Progress: at}
		}
	}
	return open
}

// Failures implements [migrate.Local].
func (h *Host) Failures() map[string]uint64 {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return maps.Clone(h.failures)
}

func (h *Host) noteFailure(plan *migrate.Plan, step migrate.Step) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.failures[plan.Key(step)] = max(h.failures[plan.Key(step)], step.Attempt)
}

// DeletedStuck implements [migrate.Local].
func (h *Host) DeletedStuck(group string) bool { return h.group(group).stuckDeleted.Swap(false) }

// stuck says whether the tenant's next step has failed, as far as can be told without opening it.
func (t *tenant) stuck() bool {
	at := t.host.Progress(t.tenure.Head())
	if s := t.settings.Load(); s != nil {
		at = s.Migration
	}
	return t.currentPlan().Failed(at)
}

// Progress implements [migrate.Local].
func (*Host) Progress(head lease.Head) migrate.Progress {
	s, _ := settings.Read(head.Settings) // a tenant whose head can't be read counts as not migrated
	return s.Migration
}

// Held implements [migrate.Local].
func (h *Host) Held(head lease.Head) api.Hold {
	s, _ := settings.Read(head.Settings) // as above
	return h.group(s.Group).plan.Load().Held(s.Migration)
}

// WritesRefused implements [migrate.Local].
func (h *Host) WritesRefused(name string, head lease.Head) string {
	s, _ := settings.Read(head.Settings) // as above
	if plan := h.group(s.Group).plan.Load(); !s.Branch && plan.Result(name, s.Migration).RefusesWrites {
		return plan.Remedy(name, s.Migration)
	}
	return ""
}

func (t *tenant) awaitsMigration() bool {
	plan := t.currentPlan()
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
	return newQueue(pace.NewGate(pace.Config{Limits: pace.Limits{Floor: math.Ceil(share) / 4, Usual: share, Ceiling: share}}), (*tenant).migrateIfFree)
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
	plans := t.host.cfg.Plans
	select {
	case <-plans.Planned():
	case <-ctx.Done():
		return nil, errNoPlan
	}
	if !t.planned.Load() {
		since := t.tenure.Claimed().Add(-planAge)
		if t.member.Group != "" && t.group.plan.Load().Revision == 0 { // this worker has yet to hear of the group
			since = time.Now()
		}
		err := plans.Replan(ctx, since)
		if err == nil {
			err = plans.Revive(ctx, t.member.Group)
		}
		if err != nil {
			return nil, fmt.Errorf("%w: %v", errOldPlan, err) //nolint:errorlint // it says nothing about the tenant's own storage
		}
		t.planned.Store(true)
	}
	return t.currentPlan(), nil
}

// migrate brings the tenant up to the plan. A migration that fails is no error: the tenant stays as
// it was, and answers reads. If working isn't nil, it is signalled when it has the write turn.
func (t *tenant) migrate(ctx context.Context, working chan<- struct{}) error {
	for {
		plan, err := t.plan(ctx)
		if err != nil {
			return err
		}
		if t.hasTaken(plan) {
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

// hasTaken says whether the tenant is known to be up to a plan, with no look at its pages.
func (t *tenant) hasTaken(plan *migrate.Plan) bool {
	if s := t.settings.Load(); len(plan.Steps) == 0 && s != nil && !s.Migration.Unpinned() {
		t.migrated.Store(plan)
	}
	return t.migrated.Load() == plan
}

func (t *tenant) catchUp(ctx context.Context, working chan<- struct{}) error {
	d, err := t.open(ctx)
	for done := false; !done && err == nil; {
		done, err = t.takeNextWithRoom(ctx, d, working)
		err = t.repairIfStale(ctx, err)
	}
	if err != nil && ctx.Err() == nil && !ended(t.tenure) {
		t.host.cfg.Logger.Warn("can't bring a tenant up to its migrations; will try again", "tenant", t.name, "err", t.private(err))
	}
	return err
}

// takeNext takes the tenant's next step, or finds that it has none to take. On its last try, a full disk fails the step.
func (t *tenant) takeNext(ctx context.Context, d *data, working chan<- struct{}, lastTry bool) (done bool, _ error) {
	var plan *migrate.Plan
	var at migrate.Progress
	var step migrate.Step
	var due bool
	_, err := d.sql.Update(ctx, func(s *engine.Script) (err error) {
		select {
		case working <- struct{}{}:
		default:
		}
		plan = t.currentPlan() // only now, since a step may be paused or amended while the turn is awaited
		if _, expected := plan.For(t.name).Next(t.settings.Load().Migration); !expected {
			s.OnlyLooks()
		}
		at, err = t.look(d, s, plan)
		step, due = plan.For(t.name).Next(at)
		if _, spoilt := errors.AsType[*sqlcall.Error](err); !due && (err == nil || spoilt) {
			if plan.Failed(at) {
				t.host.noteFailure(plan, plan.Steps[at.Level]) // an earlier writer may have died before it could
			}
			relisting := plan.Relist(queryOf(s), at)
			pin, err := at.Pin(queryOf(s))
			if err != nil {
				return err
			}
			t.noteCaughtUp(plan, pin)
			return relisting
		} else if err != nil {
			return err
		}
		if t.group.checked.Load() != plan { // first, since an old copy may lack the step's promise too
			return errUnchecked
		}
		if err := t.serveMeanwhile(ctx, queryOf(s), at); err != nil {
			return err
		}
		if err := advance(s, plan, at); err != nil || s.Changed() {
			return err
		}
		return t.noteProgress(d, plan.Took(at)(t.tenure.Last()+1)) // it was listed already, and changed no page
	}, func(w *pages.Writer) (lease.TXID, error) {
		if !due {
			return d.commit(ctx, w, nil, nil, 0)
		}
		txid, err := d.commitProgress(ctx, w, nil, receipt.Receipt{}, plan.Took(at))
		if err != nil {
			return txid, err
		}
		t.host.metrics.migrations.WithLabelValues("ok").Inc()
		// Another look could find nothing to do, unless that was the first step, before which no tool's rows are pinned.
		if done = at.Level > 0 && at.Level+1 == len(plan.Steps) && plan == t.currentPlan(); done {
			t.noteCaughtUp(plan, 0)
		}
		return txid, nil
	})
	if errors.Is(err, errUnchecked) { // which takes storage, so not in the write turn
		return false, t.host.checkPlan(ctx, t.group, plan)
	}
	err = ownFailure(err, lastTry)
	failure, failed := errors.AsType[*sqlcall.Error](err)
	switch {
	case err != nil && (!failed || plan == nil):
		return false, err
	case !due: // even if its own SQL has spoilt the list, since it must be able to mend that
		return true, nil
	case failed:
		t.host.cfg.Logger.Warn("a migration failed", "tenant", t.name, "migration", step.Name, "err", t.private(failure))
		why := failure.Message
		if d.db.Key() != nil {
			why = cmp.Or(failure.Extended, failure.Code) + ": " + hiddenFailure
		}
		t.host.metrics.migrations.WithLabelValues("failed").Inc()
		return false, t.inTurn(ctx, d, func(*engine.Script, *migrate.Plan) error {
			if t.settings.Load().Migration != at { // a restore or an order came between
				return nil
			}
			return t.noteProgress(d, at.Fail(step, why))
		})
	}
	return done, nil
}

// advance runs a tenant's next step.
func advance(s *engine.Script, plan *migrate.Plan, at migrate.Progress) error {
	exec := s.ExecLeniently
	if plan.Steps[at.Level].Strict {
		exec = s.Exec
	}
	return plan.Advance(queryOf(s), exec, at)
}

// noteCaughtUp needs the write turn, so that a restore can't come between the look and the note.
func (t *tenant) noteCaughtUp(plan *migrate.Plan, pin uint64) {
	t.pin.Store(pin)
	t.catchingUp.Store(false)
	t.migrated.Store(plan)
}

func queryOf(s *engine.Script) migrate.Query {
	return func(sql string) ([][]any, error) { return s.Query(sql) }
}

// inTurn calls fn in the write turn, with the plan of that moment, and keeps no change to the database.
func (t *tenant) inTurn(ctx context.Context, d *data, fn func(*engine.Script, *migrate.Plan) error) error {
	_, err := d.sql.Update(ctx, func(s *engine.Script) error { return fn(s, t.currentPlan()) }, nil)
	return err
}

// look notes what the tenant's tables add to its progress, and returns that. It needs the write turn.
func (t *tenant) look(d *data, s *engine.Script, plan *migrate.Plan) (migrate.Progress, error) {
	at, err := plan.Look(queryOf(s), t.settings.Load().Migration, t.tenure.Head())
	if err == nil {
		err = t.noteProgress(d, at)
	}
	return t.settings.Load().Migration, err
}

// noteProgress logs the tenant's progress, if that is news. It needs the write turn, as every change to the progress does.
func (t *tenant) noteProgress(d *data, at migrate.Progress) error {
	if at == t.settings.Load().Migration && at.Dated() {
		return nil
	}
	if plan := t.currentPlan(); plan.Behind(t.name, t.settings.Load().Migration) && !plan.Behind(t.name, at) {
		t.catchingUp.Store(true) // this worker's plan may not say that its steps were promised
		t.lookAgain()
	}
	return d.appendSettings(receipt.Receipt{}, func(s *Settings) { s.Migration = at.Since(t.tenure.Last() + 1) })
}

// lookAgain has the tenant brought up to the plan once more. It goes on serving, as in a rollout.
func (t *tenant) lookAgain() {
	if t.migrated.Load() != nil {
		t.migrated.Store(new(migrate.Plan))
	}
}

// mayWrite refuses an application's SQL on a tenant that is [migrate.Plan.Behind]. It judges the commit, so it makes no
// difference when the transaction began. The admin token may still repair a tenant whose migrations are known.
func (a *attempt) mayWrite() error {
	if !a.Op.SQL() && a.Op != call.Query {
		return nil
	}
	plan, at := a.t.currentPlan(), a.t.settings.Load().Migration
	if a.t.catchingUp.Load() {
		return errCatchingUp
	}
	if !plan.Behind(a.Tenant, at) {
		return nil
	}
	if _, due := plan.For(a.Tenant).Next(at); due {
		return errCatchingUp
	}
	if a.mayRepair() && !at.Frozen() {
		return nil
	}
	if plan.Unsettled(at) {
		return errCatchingUp
	}
	return call.Refuse(api.Conflict, "%s", plan.Remedy(a.Tenant, at))
}

func (a *attempt) mayRepair() bool {
	kind := a.Grant.Source.Kind
	return a.Grant.Admin && kind != call.NamedToken && kind != call.IssuedToken
}

// mayRun refuses even an application's reads on a tenant that [migrate.Plan.AwaitsConfirmation], and until it has caught up afterwards.
// That may be every cold one, with rows in the old units. A transaction may still end until the tenant has been found waiting: a baton
// may be of one that is long gone. A request that has committed gets its answer.
func (a *attempt) mayRun(ctx context.Context) error {
	plan, last := a.t.currentPlan(), cmp.Or(a.t.migrated.Load(), noPlan)
	if !plan.Unconfirmed && !last.Unconfirmed || a.mayRepair() {
		return nil
	}
	at := a.t.settings.Load().Migration
	waits := plan.AwaitsConfirmation(a.Tenant, at)
	if !last.AwaitsConfirmation(a.Tenant, at) && (!waits || a.SQL.InTransaction()) {
		return nil
	}
	refusal := errCatchingUp
	if waits {
		refusal = call.Refuse(api.Conflict, "%s", plan.Remedy(a.Tenant, at))
	}
	if _, committed, err := a.d.book.Find(ctx, a.Key, a.d.state.Now()); committed || err != nil {
		return err
	}
	return refusal
}
