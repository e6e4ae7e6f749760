package tenant

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/base/parallel"
	"paddock/internal/worker/tenant/migrate"
	"paddock/internal/worker/tenant/settings"
)

// A group is what this worker's tenants of one group share.
type group struct {
	plan         atomic.Pointer[migrate.Plan]
	checked      atomic.Pointer[migrate.Plan] // the only one from which a tenant may take a step; see [Host.checkPlan]
	checking     singleflight.Group
	handingOver  moment      // until when a tenant that left before its migration may be between writers
	stuckDeleted atomic.Bool // see [Host.DeletedStuck]
}

// noPlan is the plan that branches follow.
var noPlan = new(migrate.Plan)

// group returns the group of that name. Its plan is empty until this worker has heard of it.
func (h *Host) group(name string) *group {
	known, ok := h.groups.Load(name)
	if !ok {
		g := new(group)
		g.plan.Store(&migrate.Plan{Group: name})
		known, _ = h.groups.LoadOrStore(name, g)
	}
	return known.(*group)
}

// Plan returns a group's migrations and limits, as far as this worker knows them.
func (h *Host) Plan(group string) *migrate.Plan { return h.group(group).plan.Load() }

// followers returns the tenants that take a group's migrations.
func (h *Host) followers(group string) []*tenant {
	return slices.DeleteFunc(h.all(), func(t *tenant) bool { return t.member != migrate.Membership{Group: group} })
}

// SetPlan implements [migrate.Local]. The next survey starts on the open tenants.
func (h *Host) SetPlan(plan *migrate.Plan) {
	g := h.group(plan.Group)
	old := g.plan.Load()
	for plan.Supersedes(old) && !g.plan.CompareAndSwap(old, plan) {
		old = g.plan.Load()
	}
	if plan.Limits == old.Limits {
		return
	}
	for _, t := range h.all() {
		if t.group == g {
			t.renewLimits()
		}
	}
}

// checkPlan lets tenants take steps from a plan. If storage may have gone back, an unconfirmed one has superseded it first.
func (h *Host) checkPlan(ctx context.Context, g *group, plan *migrate.Plan) error {
	_, err := parallel.Share(ctx, &g.checking, fmt.Sprintf("%p", plan), func() (any, error) {
		ctx, cancel := context.WithTimeout(h.ctx, checkWait)
		defer cancel()
		if err := h.cfg.Plans.Check(ctx); err != nil {
			return nil, fmt.Errorf("%w: %v", errUnchecked, err) //nolint:errorlint // it says nothing about the tenant's own storage
		}
		g.checked.Store(plan)
		return nil, nil
	})
	return err
}

// Membership implements [migrate.Local].
func (*Host) Membership(head lease.Head) migrate.Membership {
	s, _ := settings.Read(head.Settings) // a tenant whose head can't be read doesn't open
	return s.Membership
}

// currentPlan returns the plan that the tenant follows, as far as this worker knows it.
func (t *tenant) currentPlan() *migrate.Plan {
	if t.member.Branch {
		return noPlan
	}
	return t.group.plan.Load()
}

// defaults returns the limits that the tenant has where it has none of its own.
func (t *tenant) defaults() *api.Limits { return &t.group.plan.Load().Limits }

func (t *tenant) renewLimits() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if d := t.data.Load(); d != nil {
		d.sql.SetLimits(t.settings.Load().EngineLimits(*t.defaults()))
	}
}
