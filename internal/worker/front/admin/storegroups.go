package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"paddock/api"
	"paddock/internal/base/voting"
	"paddock/internal/cluster"
	"paddock/internal/store"
)

var errNoStores = api.Errorf(api.Conflict, "this cluster keeps its data in S3, and has no stores")

// StoreGroups lists the groups of stores, with their shares of the tenants.
func (f *Fleet) StoreGroups(ctx context.Context) (api.StoreGroupList, error) {
	if f.Stores == nil {
		return api.StoreGroupList{}, errNoStores
	}
	stores, err := f.Stores.Status(ctx)
	return api.StoreGroupList{Groups: describeGroups(stores)}, err
}

// byGroup splits the stores' statuses, which are in order of group.
func byGroup(stores []store.NodeStatus) (groups [][]store.NodeStatus) {
	for i, node := range stores {
		if i == 0 || node.Group != stores[i-1].Group {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], node)
	}
	return groups
}

func describeGroups(stores []store.NodeStatus) (all []api.StoreGroupInfo) {
	for _, group := range byGroup(stores) {
		first := group[0]
		g := api.StoreGroupInfo{Stores: storeNames(group), State: api.GroupServing, Weight: first.Weight, Slots: first.Slots, TargetSlots: first.Share}
		erasing, heard := false, false
		for i, node := range group {
			if node.State == store.Down {
				continue
			}
			if erasing = erasing || first.Group > 0 && !node.Vacated; i < voting.Holding {
				if g.UsedBytes = max(g.UsedBytes, node.Used); !heard || node.Free < g.FreeBytes {
					g.FreeBytes, heard = node.Free, true
				}
			}
		}
		switch moving := g.Slots != g.TargetSlots || first.Owed > 0; {
		case g.Weight == 0 && (moving || erasing):
			g.State = api.GroupDraining
		case g.Weight == 0:
			g.State = api.GroupDrained
		case moving:
			g.State = api.GroupMoving
		}
		all = append(all, g)
	}
	return all
}

// judgeMoves tells how far the slots are from where they belong.
func (s survey) judgeMoves(f *findings) {
	owed, even := 0, true
	for _, group := range byGroup(s.stores) {
		owed, even = owed+group[0].Owed, even && group[0].Weight == store.DefaultWeight
	}
	const progress = "Wait. `paddock store-group list` shows each group's share."
	for _, g := range describeGroups(s.stores) {
		if g.State == api.GroupDraining && owed > 0 {
			f.note(progress, "The group of %s is being drained, and has %s left.", names(g.Stores), count(max(g.Slots-g.TargetSlots, 0), "slot"))
		}
	}
	switch {
	case owed > 0 && even:
		f.note(progress, "Groups of stores have %s still to fetch.", count(owed, "slot"))
	case owed > 0:
		f.note(progress, "Groups of stores have %s still to fetch, to match their weights.", count(owed, "slot"))
	}
}

// storeGroup finds the group that has a store.
func (f *Fleet) storeGroup(ctx context.Context, name string) ([]store.NodeStatus, error) {
	if f.Stores == nil {
		return nil, errNoStores
	}
	if _, err := read(ctx, func(ctx context.Context) (any, error) { return nil, f.Stores.ReadMap(ctx) }); err != nil {
		return nil, err
	}
	stores, err := f.Stores.Status(ctx)
	if err != nil {
		return nil, err
	}
	for _, group := range byGroup(stores) {
		if slices.Contains(storeNames(group), name) {
			return group, nil
		}
	}
	return nil, api.Errorf(api.NodeNotFound, "no group has a store named %.100q: `paddock store-group list` shows them all", name)
}

// changeGroup bounds a change of the map, and explains its refusal.
func changeGroup(ctx context.Context, group []store.NodeStatus, what string, change func(ctx context.Context, number int) error) error {
	ctx, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	err := change(ctx, group[0].Group)
	if refusal, refused := errors.AsType[store.Refusal](err); refused {
		return api.Errorf(api.Conflict, "the group of %s can't be %s: %v", names(storeNames(group)), what, refusal)
	}
	return err
}

func (f *Fleet) weigh(ctx context.Context, name, what string, weight int) error {
	group, err := f.storeGroup(ctx, name)
	if err != nil {
		return err
	}
	return changeGroup(ctx, group, what, func(ctx context.Context, number int) error { return f.Stores.WeighGroup(ctx, number, weight) })
}

// WeighStores gives the group of a store a share of the tenants, in proportion to a weight.
func (f *Fleet) WeighStores(ctx context.Context, name string, to api.StoreGroupWeight) (api.StoreGroupWeight, error) {
	if to.Weight < 1 || to.Weight > store.MaxWeight {
		return to, api.Errorf(api.BadRequest, "a weight is from 1 to %d. To give a group no tenants, drain it", store.MaxWeight)
	}
	return to, f.weigh(ctx, name, fmt.Sprint("given the weight ", to.Weight), to.Weight)
}

// DrainStores has the other groups fetch all the tenants of a store's group.
func (f *Fleet) DrainStores(ctx context.Context, name string) error {
	return f.weigh(ctx, name, "drained", 0)
}

// UndrainStores gives the group of a store its former weight.
func (f *Fleet) UndrainStores(ctx context.Context, name string) error {
	return f.weigh(ctx, name, "undrained", store.FormerWeight)
}

// RemoveStores takes the drained group of a store out of the cluster, and its stores off the list of nodes.
func (f *Fleet) RemoveStores(ctx context.Context, name string) error {
	group, err := f.storeGroup(ctx, name)
	stores := storeNames(group)
	if api.CodeOf(err) == api.NodeNotFound { // an earlier attempt may have got half way
		if stores = f.Stores.RemovedGroup(name); stores != nil {
			err = nil
		}
	} else if err == nil {
		err = changeGroup(ctx, group, "removed", f.Stores.RemoveGroup)
	}
	if err != nil {
		return err
	}
	return f.update(ctx, func(r *cluster.Record) error {
		for _, name := range stores {
			if !slices.Contains(r.Removed, name) {
				r.Removed = append(r.Removed, name)
			}
		}
		return nil
	})
}
