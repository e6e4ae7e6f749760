package migrate

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"paddock/api"
	"paddock/internal/base/ctxtime"
	"paddock/internal/cluster"
	"paddock/internal/storage"
)

// No write covers both a tenant's head and the cluster record. So a deletion marks the group, then lists the heads, and removes
// the group only if its mark is still there. A creation stores its head, then reads the record, and takes away any mark.
// At least one of them sees the other. A mark that is left behind does no harm. If a creation's worker dies before
// it reads the record, whoever next opens or lists the tenant does that for it.

// DeleteGroup removes a group that has no migration and no tenant. With migrations, the count of a tenant that is
// undeleted later would pass for one of a later namesake.
func (f *Fleet) DeleteGroup(ctx context.Context, name string) error {
	f, err := f.Of(ctx, name)
	if err != nil {
		return err
	}
	var mark uint64
	if err := f.whileDeletable(ctx, func(r *cluster.Record, _ *Plan) error {
		if r.Deleting == nil {
			r.Deleting = map[string]uint64{}
		}
		mark = cmp.Or(r.Deleting[f.group], rand.Uint64()|1)
		r.Deleting[f.group] = mark
		return nil
	}); err != nil {
		return err
	}
	ctxtime.Sleep(ctx, cluster.RecentFor) // until every creation sees the mark
	for e, err := range storage.Scan(ctx, f.Storage, "") {
		if err != nil {
			return api.Errorf(api.Unavailable, "listing tenants: %v", err)
		}
		if f.Local.Membership(e.Head).Group == f.group {
			return api.Errorf(api.Conflict, "the group %s has tenants, such as %s: delete those first", name, e.Name)
		}
	}
	return f.whileDeletable(ctx, func(r *cluster.Record, plan *Plan) error {
		if hasGroup(r, f.group) && r.Deleting[f.group] != mark {
			return api.Errorf(api.Conflict, "the group %s has just got a tenant: delete that first", name)
		}
		r.SpentRevision = max(r.SpentRevision, plan.Revision)
		retire(r, f.group)
		delete(r.Deleting, f.group)
		return ctx.Err() // which may have cut the sleep short
	})
}

// retire removes a group, and remembers its plan among those of the latest deleted groups.
func retire(r *cluster.Record, group string) {
	if hasGroup(r, group) {
		r.Retired = slices.DeleteFunc(r.Retired, func(g cluster.RetiredGroup) bool { return g.Name == group })
		r.Retired = append(r.Retired[max(0, len(r.Retired)+1-maxGroups):], cluster.RetiredGroup{Name: group, Plan: r.Groups[group]})
		delete(r.Groups, group)
	}
}

func retiredPlan(r *cluster.Record, group string) []byte {
	for _, g := range r.Retired {
		if g.Name == group {
			return g.Plan
		}
	}
	return nil
}

func (f *Fleet) whileDeletable(ctx context.Context, change func(*cluster.Record, *Plan) error) error {
	if f.group == "" {
		return api.Errorf(api.Conflict, "the default group can't be deleted")
	}
	ctx, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	_, err := f.Records.Update(ctx, func(r *cluster.Record) error {
		plan, err := PlanOf(r, f.group)
		switch {
		case err != nil:
			return err
		case len(plan.Steps) > 0:
			return api.Errorf(api.Conflict, "the group %s can't be deleted, since it has migrations, which deleted tenants and backups may count on", f.group)
		}
		return change(r, plan)
	})
	return err
}

// keeping lets one of a crowd of creations take a mark away for all.
var keeping sync.Mutex

// ReviveGroup is [Fleet.KeepGroup] for a tenant that was made earlier. It does nothing unless this worker knows that the group was deleted.
func (f *Fleet) ReviveGroup(ctx context.Context, name string) error {
	if f == nil || storedName(name) == "" {
		return nil
	}
	if r := f.Records.Current(); hasGroup(r, name) || retiredPlan(r, name) == nil {
		return nil
	}
	return f.KeepGroup(ctx, name)
}

// KeepGroup comes after a tenant's first head is stored, and calls off a deletion of its group. If one has finished,
// as it may have during a long import, it makes the group again as it was. A nil fleet has no groups.
func (f *Fleet) KeepGroup(ctx context.Context, name string) error {
	group := storedName(name)
	if f == nil || group == "" || hasSteps(f.Records.Current().Groups[group]) { // so it stays, and the record needn't be in reach
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), storageWait) // the tenant exists, even if its client has gone
	defer cancel()
	safe := func(r *cluster.Record) bool { return hasGroup(r, group) && r.Deleting[group] == 0 }
	if r, err := f.Records.Recent(ctx); err != nil || safe(r) {
		return err
	}
	keeping.Lock()
	defer keeping.Unlock()
	if r, err := f.Records.Refresh(ctx); err != nil || safe(r) {
		return err
	}
	_, err := f.Records.Update(ctx, func(r *cluster.Record) error {
		if delete(r.Deleting, group); hasGroup(r, group) {
			return nil
		}
		plan, err := ReadPlan(retiredPlan(r, group))
		plan.Group, plan.Revision = group, r.SpentRevision+1
		plan.storeIn(r)
		return cmp.Or(err, checkRoom(r))
	})
	return err
}
