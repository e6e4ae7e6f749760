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
	"paddock/internal/cluster"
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
	// OpenWaiting opens a tenant, and says whether it waited. Only with consent does such a one go on.
	OpenWaiting(ctx context.Context, tenant string, consent bool) (waited bool, _ error)
}

// AcceptLoss lets tenants that wait go on. The consent isn't stored, so it covers no later loss.
func (f *Fleet) AcceptLoss(ctx context.Context, _ string, which api.AcceptLoss) (api.AcceptedLoss, error) {
	if which.Stores {
		return f.acceptLossOfStores(ctx, which)
	}
	accepted, cleared := api.AcceptedLoss{Tenants: []string{}}, map[string]lease.Number{}
	// A takeover with consent fences no process on a former directory, so those must end first. As they end
	// one by one, the rest take over from them, so only a plan made afterwards holds.
	for first := true; ; first = false {
		plan, err := f.planAcceptance(ctx, which)
		if err == nil && first {
			err = f.update(ctx, func(r *cluster.Record) error { r.AcceptLoss(which.Tenants...); return nil })
		}
		if err != nil && len(cleared)+len(accepted.Tenants) == 0 {
			return accepted, err
		}
		if err == nil {
			err = f.doubtTagsOfWaiting(ctx, plan)
		}
		var due map[string]lease.Number
		if err == nil {
			due, err = f.openPlanned(ctx, plan, cleared, &accepted)
		}
		if len(due) > 0 {
			if failure := f.Records.Oust(ctx, due); failure != nil {
				code := api.Unavailable
				if len(accepted.Tenants) > 0 {
					code = api.OutcomeUnknown
				}
				return accepted, api.Errorf(code, "the loss was accepted for %s, and workers on former directories may have been stopped, but %v", count(len(accepted.Tenants), "tenant"), failure)
			}
			maps.Copy(cleared, due)
			continue
		}
		if err = cmp.Or(err, plan.stuck); err != nil { // it may have applied even to a tenant that isn't open yet
			return accepted, api.Errorf(api.OutcomeUnknown, "the loss was accepted for %s, and perhaps for more, but %v. "+
				"Start a worker under each name that is down, or `paddock node remove` it, and try again", count(len(accepted.Tenants), "tenant"), err)
		}
		if len(plan.unreadable) > 0 {
			return accepted, api.Errorf(api.OutcomeUnknown, "the loss was accepted for %s, and no other waits, except perhaps those whose heads can't be read: %s. "+
				"Bring those back, and try again", count(len(accepted.Tenants), "tenant"), names(plan.unreadable))
		}
		return accepted, nil
	}
}

// noteLoss has the embedded replicas of all tenants start afresh. If stores were given up, the record may have gone back too.
func (f *Fleet) noteLoss(ctx context.Context, givenUp []string) error {
	return f.update(ctx, func(r *cluster.Record) error {
		if len(givenUp) > 0 {
			r.NoteOldCopy()
		} else {
			r.NoteLoss()
		}
		return nil
	})
}

// An acceptance is what a call of [Fleet.AcceptLoss] has to do.
type acceptance struct {
	// deciders has, for each tenant that may be waiting, the worker that would take it over: one that
	// knows it to wait, or else the first that runs under a member's name.
	deciders map[string]string
	members  map[string][]string     // by tenant
	starts   map[string]lease.Number // see [startsToSpare]
	stuck    error                   // about a tenant that no consent can open

	unreadable []string
}

// openPlanned gives consent for the tenants whose members' former starts have all been ended, and only tries the others.
// It returns the members that are still to be cleared for those that wait, each with its present start.
func (f *Fleet) openPlanned(ctx context.Context, plan acceptance, cleared map[string]lease.Number, accepted *api.AcceptedLoss) (due map[string]lease.Number, _ error) {
	var (
		mu    sync.Mutex
		group errgroup.Group
	)
	due = map[string]lease.Number{}
	group.SetLimit(maxAccepting)
	for tenant, worker := range plan.deciders {
		group.Go(func() error {
			uncleared := slices.DeleteFunc(plan.members[tenant], func(member string) bool { _, done := cleared[member]; return done })
			r, err := f.askWithin(ctx, storageWait, worker, question{Record: f.Records.Current().Version, Open: tenant, AcceptLoss: len(uncleared) == 0})
			if err != nil {
				return fmt.Errorf("%s couldn't open %s: %w", worker, tenant, err)
			}
			mu.Lock()
			defer mu.Unlock()
			if r.Waited && len(uncleared) == 0 {
				accepted.Tenants = append(accepted.Tenants, tenant)
			} else if r.Waited {
				return plan.toClear(uncleared, due)
			}
			return nil
		})
	}
	err := group.Wait()
	slices.Sort(accepted.Tenants)
	return due, err
}

// startsToSpare returns the start of each worker that has answered and has enrolled, and 0 for each that was removed.
func startsToSpare(replies []reply, removed []string) map[string]lease.Number {
	starts := map[string]lease.Number{}
	for _, r := range replies {
		if r.Start != 0 {
			starts[r.From] = r.Start
		}
	}
	for _, worker := range removed {
		starts[worker] = 0
	}
	return starts
}

// toClear adds workers to due. To bar one whose present start isn't known would end that too.
func (a acceptance) toClear(workers []string, due map[string]lease.Number) error {
	if i := slices.IndexFunc(workers, func(worker string) bool { _, runs := a.starts[worker]; return !runs }); i >= 0 {
		return fmt.Errorf("%s gave no answer, or hasn't reached storage since it started", workers[i])
	}
	for _, worker := range workers {
		due[worker] = a.starts[worker]
	}
	return nil
}

func (f *Fleet) planAcceptance(ctx context.Context, which api.AcceptLoss) (acceptance, error) {
	plan := acceptance{deciders: map[string]string{}, members: map[string][]string{}}
	if which.All == (len(which.Tenants) > 0) {
		return plan, api.Errorf(api.BadRequest, `give either "tenants" or "all"`)
	}
	workers, err := f.currentMembers(ctx)
	if err != nil {
		return plan, err
	}
	running, replies := map[string]bool{}, f.askAll(ctx, question{Waiting: true})
	plan.starts = startsToSpare(replies, workers.record.Removed)
	for _, r := range replies {
		running[r.From] = true
		for _, tenant := range r.Waiting {
			if which.All || slices.Contains(which.Tenants, tenant) {
				plan.deciders[tenant] = r.From
			}
		}
	}
	workers = workers.among(running)
	consider := func(e storage.Entry) {
		if awaited := workers.awaited(e.Head); len(awaited) > 0 {
			plan.stuck = fmt.Errorf("%s can't be opened while these of its workers are down or starting: %s", e.Name, names(nodesOf(awaited)))
			delete(plan.deciders, e.Name)
			return
		}
		if !e.Head.Cold() {
			plan.members[e.Name] = nodesOf(e.Head.Members)
		}
		i := slices.IndexFunc(e.Head.Members, func(m lease.Member) bool { return running[m.Node] })
		if i >= 0 && plan.deciders[e.Name] == "" {
			plan.deciders[e.Name] = e.Head.Members[i].Node
		}
	}
	if which.All {
		plan.unreadable, err = eachLease(ctx, f.Storage, nil, consider)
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
