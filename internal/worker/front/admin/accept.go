package admin

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

// maxAccepting is how many tenants are taken over at once.
const maxAccepting = 64

// Replicas is what the administration needs of this worker's share of the lease protocol.
type Replicas interface {
	// Waiting returns the tenants that this worker knows to wait.
	Waiting() []string
	// AcceptLoss opens a tenant with what is left of it, and says whether it waited.
	AcceptLoss(ctx context.Context, tenant string) (waited bool, _ error)
}

// AcceptLoss lets tenants that wait go on. The consent isn't stored, so it covers no later loss.
func (f *Fleet) AcceptLoss(ctx context.Context, _ string, which api.AcceptLoss) (api.AcceptedLoss, error) {
	accepted := api.AcceptedLoss{Tenants: []string{}}
	deciders, err := f.deciders(ctx, which)
	if err != nil {
		return accepted, err
	}
	var (
		mu    sync.Mutex
		group errgroup.Group
	)
	group.SetLimit(maxAccepting)
	for tenant, worker := range deciders {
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
	err = group.Wait()
	slices.Sort(accepted.Tenants)
	if err != nil { // it may have applied even to a tenant that isn't open yet
		return accepted, api.Errorf(api.OutcomeUnknown, "the loss was accepted for %s, and perhaps for more, but %v. "+
			"Start a worker under each name that is down, or `paddock node remove` it, and try again", count(len(accepted.Tenants), "tenant"), err)
	}
	return accepted, nil
}

// deciders returns, for each tenant that may be waiting, the worker that would take it over: one that
// knows it to wait, or else the first that runs under a member's name.
func (f *Fleet) deciders(ctx context.Context, which api.AcceptLoss) (map[string]string, error) {
	if which.All == (len(which.Tenants) > 0) {
		return nil, api.Errorf(api.BadRequest, `give either "tenants" or "all"`)
	}
	deciders, running := map[string]string{}, map[string]bool{}
	for _, r := range f.askAll(ctx, question{Waiting: true}) {
		running[r.From] = true
		for _, tenant := range r.Waiting {
			if which.All || slices.Contains(which.Tenants, tenant) {
				deciders[tenant] = r.From
			}
		}
	}
	consider := func(e storage.Entry) {
		i := slices.IndexFunc(e.Head.Members, func(m lease.Member) bool { return running[m.Node] })
		if i >= 0 && deciders[e.Name] == "" {
			deciders[e.Name] = e.Head.Members[i].Node
		}
	}
	if which.All {
		return deciders, scan(ctx, f.Storage, "", consider)
	}
	for _, tenant := range which.Tenants {
		if err := CheckName(tenant); err != nil {
			return nil, err
		}
		state, err := read(ctx, func(ctx context.Context) (storage.State, error) { return f.Storage.Read(ctx, tenant) })
		if err != nil {
			return nil, err
		}
		if !state.Head.Exists() && deciders[tenant] == "" {
			return nil, api.Errorf(api.TenantNotFound, "there is no tenant %s", tenant)
		}
		consider(storage.Entry{Name: tenant, Head: state.Head})
	}
	return deciders, nil
}
