package admin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"paddock/api"
)

const (
	topSpan      = time.Second
	maxHandovers = 20
	cancelWait   = 5 * time.Second // for a cancelled write's receipt
)

// A Host knows the tenants that this worker writes.
type Host interface {
	Handovers(tenant string) []api.Handover
	Top(ctx context.Context, span time.Duration) []api.TopTenant
	Activity(ctx context.Context, tenant string, cancel api.Cancel) (_ api.Activity, lasts bool)
}

// Top watches every worker for a second.
func (f *Fleet) Top(ctx context.Context) (api.Top, error) {
	top := api.Top{Seconds: topSpan.Seconds(), Tenants: []api.TopTenant{}}
	replies := f.askAll(ctx, question{Top: topSpan})
	for _, m := range f.Node.View().Workers() {
		if i := slices.IndexFunc(replies, func(r reply) bool { return r.From == m.Name }); i >= 0 {
			top.Tenants = append(top.Tenants, replies[i].Top...)
		} else {
			top.Silent = append(top.Silent, m.Name)
		}
	}
	slices.SortFunc(top.Tenants, api.TopOrders["cpu"])
	return top, nil
}

// Activity returns what a tenant is running, and its slowest statements. It wakes nothing.
func (t *Tenants) Activity(ctx context.Context, name string) (api.Activity, error) {
	return t.watch(ctx, name, api.Cancel{})
}

// Cancel interrupts requests and rolls back transactions that [Tenants.Activity] lists.
func (t *Tenants) Cancel(ctx context.Context, name string, what api.Cancel) (api.Activity, error) {
	if what.All == (what.ID != "") {
		return api.Activity{}, api.Errorf(api.BadRequest, `give either "id" or "all": true`)
	}
	return t.watch(ctx, name, what)
}

func (t *Tenants) watch(ctx context.Context, name string, cancel api.Cancel) (api.Activity, error) {
	all := api.Activity{Running: []api.Running{}, Slowest: []api.SlowStatement{}}
	head, err := t.head(ctx, name)
	if err != nil || head.Cold() {
		return all, err
	}
	writer, wait := head.Route().Writer, askWait
	if cancel != (api.Cancel{}) {
		wait += cancelWait
	}
	r, err := t.Fleet.askWithin(ctx, wait, writer, question{Watch: name, Cancel: cancel})
	if err != nil {
		return all, api.Errorf(api.Unavailable, "its writer, %s, doesn't answer: %v", writer, err)
	}
	if r.MayRerun {
		return all, api.Errorf(api.OutcomeUnknown, "a write was told to stop, but %s hasn't recorded that, so it may be sent again: look at the tenant's activity and its data", writer)
	}
	all.Running, all.Slowest = append(all.Running, r.Activity.Running...), append(all.Slowest, r.Activity.Slowest...)
	slices.SortFunc(all.Running, func(a, b api.Running) int { return cmp.Compare(b.Seconds, a.Seconds) })
	return all, nil
}

// Handovers returns a tenant's latest changes of writer, as far as the running workers remember.
func (t *Tenants) Handovers(ctx context.Context, name string) (api.HandoverList, error) {
	all := []api.Handover{}
	state, err := t.state(ctx, name)
	if err != nil || !state.Head.Exists() {
		return api.HandoverList{Handovers: all}, err
	}
	for _, r := range t.Fleet.askAll(ctx, question{Tenant: name}) {
		all = append(all, r.Handovers...)
	}
	all = slices.DeleteFunc(all, func(h api.Handover) bool { return h.Lease < uint64(state.Head.Born) }) // an earlier tenant's of the name
	slices.SortFunc(all, func(a, b api.Handover) int { return cmp.Compare(b.Lease, a.Lease) })
	return api.HandoverList{Handovers: all[:min(len(all), maxHandovers)]}, nil
}
