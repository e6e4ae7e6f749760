package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"paddock/api"
	"paddock/internal/cluster"
	"paddock/internal/worker/tenant/deleted"
	"paddock/internal/worker/tenant/history"
	"paddock/internal/worker/tenant/migrate"
	"paddock/internal/worker/tenant/tags"
)

// This file has what every call that destroys something goes by.

func (t *Tenants) verify(ctx context.Context) error {
	if t.Verify == nil {
		return t.refresh(ctx)
	}
	_, err := read(ctx, func(ctx context.Context) (any, error) { return nil, t.Verify(ctx) })
	return err
}

// permit is for a deleted tenant whose record has been claimed.
func (t *Tenants) permit(ctx context.Context, k deleted.Tenant) (tags.Permit, error) {
	return tags.Authority{Passed: t.Pages.Clock().Passed, Reread: t.verify, Record: t.Record}.Permit(ctx, func(r *cluster.Record) (tags.Tenant, error) {
		return history.OfDeleted(k, r)
	})
}

// waiveTags lets backups give up the tags that a purge names, which they would otherwise take for lost.
func (t *Tenants) waiveTags(ctx context.Context, name string, named []string) error {
	named = slices.DeleteFunc(slices.Clone(named), func(tag string) bool { return api.CheckTagName(tag) != nil })
	if len(named) == 0 || !t.Record().MayHaveLost(name) {
		return nil
	}
	return t.waive(ctx, cluster.Waiver{Tenant: name, Tags: named[:min(len(named), tags.MaxTags)]})
}

func (t *Tenants) waive(ctx context.Context, w cluster.Waiver) (err error) {
	if w.At, err = t.now(); err != nil {
		return err
	}
	return t.Fleet.update(ctx, func(r *cluster.Record) error {
		r.Waive(w)
		return tags.CheckHold(cluster.Keeping{Hold: r.LegalHolds[w.Tenant]})
	})
}

// unconfirmed is only a hint, since a cluster may have been so for years, and a roll waits until no problem is left.
func (s survey) unconfirmed() []api.Problem {
	if !s.record.Unconfirmed() {
		return nil
	}
	return []api.Problem{{
		What: "The cluster's settings may have gone back with storage, so no history, tag, deleted tenant or snapshot expires.",
		Do:   "Repeat any legal hold, tag, longer retention, order to encrypt or shred that they lack, and then run `paddock migrate confirm`.",
	}}
}

// judgeKeeping names what storage has lost or damaged of the orders to keep and to erase.
func (s survey) judgeKeeping(f *findings) {
	var lost []string
	for _, tag := range s.record.LostTags {
		lost = append(lost, fmt.Sprintf("%s of %s", tag.Name, migrate.GroupName(tag.Group)))
	}
	if len(lost) > 0 {
		f.note("Read them from a backup, or make them again if the tenants still have their commits of then.", "Groups' tags that were lost when storage went back: %s.", names(lost))
	}
	if undone := s.record.UndoneShreds; len(undone) > 0 {
		f.note("Shred each again, if the cluster has it.", "Tenants whose shreds were undone when storage went back: %s.", names(undone))
	}
	damaged := map[string]string{}
	for _, load := range s.loads {
		maps.Copy(damaged, load.Damaged)
	}
	if tenants := slices.Sorted(maps.Keys(damaged)); len(tenants) > 0 {
		f.note("Put back each one's head in storage from a sound copy, or bring the tenant back from a backup.",
			"Nothing expires of these tenants, since their heads are damaged: %s (%s).", names(tenants), damaged[tenants[0]])
	}
}
