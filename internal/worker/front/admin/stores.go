package admin

import (
	"context"
	"maps"
	"slices"

	"paddock/api"
	"paddock/internal/base/voting"
	"paddock/internal/store"
)

// judgeStoresInNeed finds the stores that won't get well by waiting, and returns those that it has explained.
func (s survey) judgeStoresInNeed(f *findings) (explained map[string]bool) {
	explained = map[string]bool{}
	waiting := map[int][]string{}
	for _, node := range s.stores {
		if len(node.Awaited) > 0 {
			waiting[node.Group] = node.Awaited
		}
		if node.Remedy != "" {
			f.risk(node.Remedy, "Store %s: %s.", node.Name, node.Detail)
		}
	}
	for _, group := range slices.Sorted(maps.Keys(waiting)) {
		harm := "serves nothing"
		if voting.Bears(s.storesOf(group), waiting[group]) {
			harm = "has none to spare"
		}
		f.risk("Start them on their own directories: check the mounts. If those are gone for good, "+
			"`paddock accept-loss --stores` goes on with what is left, which may lack confirmed writes.",
			"A group of stores %s, since these have come back without their data: %s.", harm, names(waiting[group]))
	}
	for _, node := range s.stores {
		explained[node.Name] = node.Remedy != "" || waiting[node.Group] != nil
	}
	return explained
}

func (s survey) storesOf(group int) []string {
	return storeNames(slices.DeleteFunc(slices.Clone(s.stores), func(node store.NodeStatus) bool { return node.Group != group }))
}

// judgeStoresDown names the stores that are down, and says if a group can't serve without them.
func (s survey) judgeStoresDown(f *findings) {
	down := slices.DeleteFunc(slices.Clone(s.stores), func(node store.NodeStatus) bool { return node.State != api.NodeDown })
	if len(down) == 0 {
		return
	}
	if slices.ContainsFunc(down, func(node store.NodeStatus) bool { return !voting.Bears(s.storesOf(node.Group), storeNames(down)) }) {
		f.risk("Start each again, on its own directory.",
			"Stores that are down: %s. A group has too few left, so its tenants can't open, fail over or read what isn't cached.", names(storeNames(down)))
	} else {
		f.risk("Start each again, or start a replacement under the same name with an empty directory.", "Stores that are down: %s.", names(storeNames(down)))
	}
}

func (f *Fleet) acceptLossOfStores(ctx context.Context, which api.AcceptLoss) (accepted api.AcceptedLoss, err error) {
	accepted.Tenants = []string{}
	switch {
	case which.All || len(which.Tenants) > 0:
		return accepted, api.Errorf(api.BadRequest, `give "stores" alone`)
	case f.Stores == nil:
		return accepted, api.Errorf(api.Conflict, "this cluster keeps its data in S3, and has no stores")
	}
	f.Node.GatherEndings(ctx)
	if _, err := f.ringBy(ctx, f.latestAmongWorkers); err != nil { // this worker may have missed a revocation, and storage is away
		return accepted, err
	}
	asking, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	if accepted.Stores, err = f.Stores.AcceptLoss(asking); err == nil {
		err = f.noteLoss(ctx, accepted.Stores)
	}
	if err != nil {
		return accepted, api.Errorf(api.OutcomeUnknown, "the loss may have been accepted, but %v. Look at the status, and try again", err)
	}
	return accepted, nil
}
