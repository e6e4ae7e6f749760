package migrate

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/clock"
	"paddock/internal/base/lease"
	"paddock/internal/base/peer"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/worker/chore"
)

const (
	// storageWait bounds one use of storage, and the whole of a change.
	storageWait = 9 * time.Second
	// rolloutWait is how long a change waits for open tenants before it answers.
	rolloutWait = 5 * time.Second
	// pollTimeout is how long a worker may take to answer, apart from that.
	pollTimeout = 2 * time.Second
)

// Local is the tenants that this worker writes.
type Local interface {
	// SetPlan puts a plan in force for its group, unless a later one is.
	SetPlan(*Plan)
	// Migrating returns how many of a group's tenants wait for their turn.
	Migrating(group string) int
	// ProgressOfOpen returns the progress of the group's tenants for which it is sure without opening them.
	ProgressOfOpen(ctx context.Context, group string) map[string]OpenProgress
	// Failures returns, by [Plan.Key], the latest attempt of each step that has failed on one of its tenants.
	Failures() map[string]uint64
	// DeletedStuck says whether it has deleted a stuck tenant of the group since the last call.
	DeletedStuck(group string) bool
	// Inspect returns the progress that a look at a head's stored tables gives a new tenant.
	Inspect(ctx context.Context, name string, head lease.Head, plan *Plan) (Progress, error)
	// Foresee is [Plan.Foresee] on a head's stored tables.
	Foresee(ctx context.Context, name string, head lease.Head, plan *Plan) (Preview, error)
	// Progress returns what a head mirrors.
	Progress(lease.Head) Progress
	// Held is [Plan.Held] for a head's tenant.
	Held(lease.Head) api.Hold
	// WritesRefused is [Plan.Remedy] for a head's tenant, or "" if its migrations let it write.
	WritesRefused(name string, head lease.Head) string
	// Membership returns which plan a head's tenant follows.
	Membership(lease.Head) Membership
}

// Config is what a Fleet needs.
type Config struct {
	Local   Local
	Clock   *clock.Clock
	Peers   *peer.Transport
	Records *cluster.Records
	View    func() *cluster.View
	Storage storage.Storage
	Router  call.Server // reaches any tenant
	Sweeper func() bool // true on about one worker at a time
	Crew    *chore.Crew // shares a sweep's work
	Logger  *slog.Logger
	// CheckRecord returns once the record is [cluster.Record.Unconfirmed] if it may have gone back.
	CheckRecord func(context.Context) error
}

// A Fleet is one worker's share in running one group's migrations everywhere.
type Fleet struct {
	Config
	group    string
	named    bool // the user has said which group
	sweeping *sweepChores
}

// New returns the default group's fleet, which from now on keeps all of cfg.Local's plans current.
func New(cfg Config) *Fleet {
	f := &Fleet{Config: cfg}
	f.sweeping = f.defineSweep()
	var last *cluster.Record
	f.Records.OnChange(func(r *cluster.Record) {
		for _, group := range groupsOf(r) {
			if last != nil && samePlan(last, r, group) {
				continue
			}
			if _, err := f.in(group).adopt(r); err != nil {
				f.Logger.Error("migrations are on hold on this worker", "group", GroupName(group), "err", err)
			}
		}
		last = r
	})
	f.Peers.Handle(peer.Migrate, f.answerPoll)
	return f
}

func (f *Fleet) adopt(r *cluster.Record) (*Plan, error) {
	plan, err := PlanOf(r, f.group)
	if err == nil {
		f.Local.SetPlan(plan)
	}
	return plan, err
}

func freshRecord(ctx context.Context, records *cluster.Records) (*cluster.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	r, err := records.Refresh(ctx)
	if err != nil {
		return nil, api.Errorf(api.Unavailable, "reading the cluster record: %v", err)
	}
	return r, nil
}

func (f *Fleet) freshPlan(ctx context.Context) (*Plan, error) {
	r, err := freshRecord(ctx, f.Records)
	if err != nil {
		return nil, err
	}
	return f.adopt(r)
}

// store edits the plan in storage, and returns the result.
func (f *Fleet) store(ctx context.Context, edit func(*Plan) error) (plan *Plan, _ error) {
	ctx, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	_, err := f.Records.Update(ctx, func(r *cluster.Record) (err error) {
		if !hasGroup(r, f.group) { // it was deleted after this worker last read the record
			return noGroup(f.group)
		}
		if plan, err = PlanOf(r, f.group); err != nil {
			return err
		}
		plan.expect(plan.promised())
		before := slices.Clone(plan.Steps)
		if err := edit(plan); err != nil {
			return err
		}
		if r.Unconfirmed() && !plan.Halted && plan.releasesMoreThan(before) {
			return api.Errorf(api.Conflict, "nothing was changed, since %s", api.WhyUnconfirmed)
		}
		plan.date(before, f.Clock.Now())
		plan.Revision++
		plan.storeIn(r)
		if len(plan.Steps) > len(before) { // a pause, or the mending of a migration, can't wait for room
			return cmp.Or(plan.check(), checkRoom(r), r.CheckRoom())
		}
		return cmp.Or(plan.check(), checkRoom(r))
	})
	return plan, err
}

// change edits the plan, and returns once the workers have it, so that no tenant opens without it.
func (f *Fleet) change(ctx context.Context, edit func(*Plan) error) (api.Rollout, error) {
	updating, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	f.tryCheck(updating)
	plan, err := f.store(updating, edit)
	if err != nil {
		return api.Rollout{}, err
	}
	workers, err := f.workers(updating)
	if err != nil {
		return api.Rollout{}, api.Errorf(api.OutcomeUnknown, "the change is stored, but no worker has confirmed it, so send it again: %v", err)
	}
	return f.rollOut(updating, workers, plan), nil
}

// workers returns all that may serve a tenant with an older plan than the one stored before the call.
// They come from storage, since the view may lack some.
func (f *Fleet) workers(ctx context.Context) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	return f.Records.Workers(ctx)
}

// A poll makes a worker learn of a revision, and asks how its tenants are doing.
type poll struct {
	Group    string        `json:"group,omitempty"`
	Revision uint64        `json:"revision"`
	Wait     time.Duration `json:"wait"` // for its open tenants
	Details  bool          `json:"details"`
}

type report struct {
	Waiting        int                     `json:"waiting"`
	ProgressOfOpen map[string]OpenProgress `json:"sightings"`
}

// poll asks those of the workers that the view has as up, and sums their reports. The others count as
// silent: one that is unknown or listed as down may only be cut off, and still serve its tenants.
func (f *Fleet) poll(ctx context.Context, workers []string, p poll) (rollout api.Rollout, open map[string]OpenProgress) {
	p.Group = f.group
	deadline, limited := ctx.Deadline()
	if limited {
		p.Wait = max(0, min(p.Wait, time.Until(deadline)-pollTimeout))
	}
	ctx, cancel := context.WithTimeout(ctx, p.Wait+pollTimeout)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	var down []string
	open = map[string]OpenProgress{}
	for _, name := range workers {
		worker, known := f.View().Member(name)
		if !known || !worker.Up() {
			down = append(down, name)
			continue
		}
		asking.Go(func() {
			var r report
			reply, err := f.Peers.Call(ctx, worker.Name, peer.Migrate, encode(p))
			if err == nil {
				err = decode(reply, "a report on migrations", &r)
			}
			mu.Lock()
			defer mu.Unlock()
			rollout.OpenWaiting += r.Waiting
			if err != nil {
				rollout.Silent = append(rollout.Silent, worker.Name)
			}
			for tenant, seen := range r.ProgressOfOpen {
				if seen.Lease > open[tenant].Lease { // a superseded writer may not know it yet
					open[tenant] = seen
				}
			}
		})
	}
	asking.Wait()
	rollout.Silent = append(rollout.Silent, down...)
	slices.Sort(rollout.Silent)
	return rollout, open
}

func (f *Fleet) answerPoll(req *peer.Request) error {
	var p poll
	if err := decode(req.Body, "a poll on migrations", &p); err != nil {
		return err
	}
	f = f.in(p.Group)
	plan, err := f.adopt(f.Records.Current())
	if err == nil && plan.Revision < p.Revision {
		_, err = f.freshPlan(req.Context())
	}
	if err != nil {
		return err
	}
	var r report
	for deadline := time.Now().Add(p.Wait); ; time.Sleep(50 * time.Millisecond) {
		r.Waiting = f.Local.Migrating(f.group)
		if r.Waiting == 0 || time.Now().After(deadline) {
			break
		}
	}
	if p.Details {
		r.ProgressOfOpen = f.Local.ProgressOfOpen(req.Context(), f.group)
	}
	return req.Reply(encode(r))
}
