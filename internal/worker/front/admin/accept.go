package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/worker/replication"
)

// maxAccepting is how many tenants are taken over at once.
const maxAccepting = 64

// Replicas is what the administration needs of this worker's share of the lease protocol.
type Replicas interface {
	Status() replication.Status
	// Missing returns those of the replicas that this worker doesn't hold, each with whether it counts as lost.
	Missing([]lease.ReplicaID) (map[lease.ReplicaID]bool, error)
	// Revive begins to open a tenant.
	Revive(tenant string)
	// AcceptLoss opens a tenant with what is left of it, and says whether it waited.
	AcceptLoss(ctx context.Context, tenant string) (waited bool, _ error)
}

// AcceptLoss lets tenants that wait go on. The consent isn't stored, so it covers no later loss.
func (f *Fleet) AcceptLoss(ctx context.Context, _ string, which api.AcceptLoss) (api.AcceptedLoss, error) {
	if which.Stores {
		return f.acceptLossOfStores(ctx, which)
	}
	accepted := api.AcceptedLoss{Tenants: []string{}}
	plan, err := f.clearTheWay(ctx, which)
	if err != nil {
		return accepted, err
	}
	var (
		mu    sync.Mutex
		group errgroup.Group
	)
	group.SetLimit(maxAccepting)
	for tenant, worker := range plan.deciders {
		group.Go(func() error {
			r, err := f.askWithin(ctx, storageWait, worker, question{Record: f.Records.Current().Version, AcceptLoss: tenant})
			if err != nil {
				return fmt.Errorf("%s couldn't open %s: %w", worker, tenant, err)
			}
			mu.Lock()
			defer mu.Unlock()
			if r.Waited {
				accepted.Tenants = append(accepted.Tenants, tenant)
			}
			return nil
		})
	}
	err = cmp.Or(group.Wait(), plan.stuck)
	slices.Sort(accepted.Tenants)
	if err != nil { // it may have applied even to a tenant that isn't open yet
		return accepted, api.Errorf(api.OutcomeUnknown, "the loss was accepted for %s, and perhaps for more, but %v. "+
			"Start a worker under each name that is down, or `paddock node remove` it, and try again", count(len(accepted.Tenants), "tenant"), err)
	}
	return accepted, nil
}

// An acceptance is what a call of [Fleet.AcceptLoss] has to do.
type acceptance struct {
	// deciders has, for each tenant that may be waiting, the worker that would take it over: one that
	// knows it to wait, or else the first that runs under a member's name.
	deciders map[string]string
	replaced directories // the present ones of the workers whose former ones are given up
	stuck    error       // about a tenant that no consent can open
}

// clearTheWay ends the processes on former directories, which a takeover without them couldn't fence.
// As they end one by one, the rest take over from them, so only a plan made afterwards holds.
func (f *Fleet) clearTheWay(ctx context.Context, which api.AcceptLoss) (acceptance, error) {
	for ousted := (directories{}); ; {
		plan, err := f.planAcceptance(ctx, which)
		maps.DeleteFunc(plan.replaced, func(worker string, _ lease.DirectoryID) bool { _, done := ousted[worker]; return done })
		if err == nil && len(plan.replaced) > 0 {
			maps.Copy(ousted, plan.replaced)
			if err = f.Records.Oust(ctx, plan.replaced); err == nil {
				continue
			}
		}
		if err != nil && len(ousted) > 0 {
			err = api.Errorf(api.OutcomeUnknown, "no loss was accepted, though workers on former directories may have been stopped: %v", err)
		}
		return plan, err
	}
}

func (f *Fleet) planAcceptance(ctx context.Context, which api.AcceptLoss) (acceptance, error) {
	plan := acceptance{deciders: map[string]string{}, replaced: directories{}}
	if which.All == (len(which.Tenants) > 0) {
		return plan, api.Errorf(api.BadRequest, `give either "tenants" or "all"`)
	}
	workers, err := f.currentRoll(ctx)
	if err != nil {
		return plan, err
	}
	running := map[string]bool{}
	for _, r := range f.askAll(ctx, question{Waiting: true}) {
		running[r.From] = true
		for _, tenant := range r.Waiting {
			if which.All || slices.Contains(which.Tenants, tenant) {
				plan.deciders[tenant] = r.From
			}
		}
	}
	consider := func(e storage.Entry) {
		if awaited := workers.awaited(e.Head); len(awaited) > 0 {
			plan.stuck = fmt.Errorf("%s can't be opened while these of its workers are down: %s", e.Name, names(nodesOf(awaited)))
			delete(plan.deciders, e.Name)
			return
		}
		if workers.hasLostTwo(e.Head) {
			for _, m := range workers.replaced(e.Head) {
				plan.replaced[m.Node] = workers.directories[m.Node]
			}
		}
		i := slices.IndexFunc(e.Head.Members, func(m lease.Member) bool { return running[m.Node] })
		if i >= 0 && plan.deciders[e.Name] == "" {
			plan.deciders[e.Name] = e.Head.Members[i].Node
		}
	}
	if which.All {
		err := scan(ctx, f.Storage, "", consider)
		return plan, err
	}
	for _, tenant := range which.Tenants {
		if err := CheckName(tenant); err != nil {
			return plan, err
		}
		state, err := read(ctx, func(ctx context.Context) (storage.State, error) { return f.Storage.Read(ctx, tenant) })
		if err != nil {
			return plan, err
		}
		if !state.Head.Exists() && plan.deciders[tenant] == "" {
			return plan, api.Errorf(api.TenantNotFound, "there is no tenant %s", tenant)
		}
		consider(storage.Entry{Name: tenant, Head: state.Head})
	}
	return plan, nil
}
