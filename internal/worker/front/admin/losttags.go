package admin

import (
	"context"
	"maps"
	"slices"
	"time"

	"paddock/internal/base/parallel"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/worker/tenant/history"
	"paddock/internal/worker/tenant/tags"
)

// A group's tag that isn't sealed stands for a time. If a loss takes commits from before that, it would come to name other content.
// So the record says that such a tenant lacks the tag, before that tenant may go on.

// tagsAtRisk returns the groups' tags that each of some tenants has yet to seal, and that are later than its last checkpoint.
func (f *Fleet) tagsAtRisk(ctx context.Context, tenants []string) (map[string][]cluster.TagID, error) {
	record, err := read(ctx, f.Records.Refresh)
	if err != nil || len(record.Tags) == 0 {
		return nil, err
	}
	all, err := parallel.TryMap(ctx, maxAccepting, tenants, func(ctx context.Context, name string) (ids []cluster.TagID, _ error) {
		state, err := read(ctx, func(ctx context.Context) (storage.State, error) { return f.Storage.Read(ctx, name) })
		if err != nil || !state.Head.Exists() || state.Head.Cold() {
			return nil, err
		}
		t, _ := tags.Of(name, state.Head, record) // one whose head is damaged can't open
		for _, tag := range t.Tags(tags.Table{}, time.Time{}) {
			if t.Behind() && !tag.Lost && tag.Time.UnixMicro() >= t.Manifest.Latest.Time.Earliest {
				ids = append(ids, tag.ID)
			}
		}
		if len(ids) == 0 {
			return nil, nil
		}
		sealed, _ := history.Source{Tenant: t, Cache: f.Pages}.Outlines(ctx, time.Time{}) // a seal counts whatever the record says
		return slices.DeleteFunc(ids, func(id cluster.TagID) bool {
			return slices.ContainsFunc(sealed, func(tag tags.Tag) bool { return tag.ID == id && tag.Sealed() })
		}), nil
	})
	atRisk := map[string][]cluster.TagID{}
	for i := 0; i < len(all) && err == nil; i++ {
		if len(all[i]) > 0 {
			atRisk[tenants[i]] = all[i]
		}
	}
	return atRisk, err
}

// doubtTagsOfWaiting comes before any consent to a loss.
func (f *Fleet) doubtTagsOfWaiting(ctx context.Context, plan acceptance) error {
	atRisk, err := f.tagsAtRisk(ctx, slices.Collect(maps.Keys(plan.deciders)))
	if err != nil {
		return err
	}
	tenants := slices.Collect(maps.Keys(atRisk))
	replies, err := parallel.TryMap(ctx, maxAccepting, tenants, func(ctx context.Context, tenant string) (reply, error) {
		return f.askWithin(ctx, storageWait, plan.deciders[tenant], question{Record: f.Records.Current().Version, Open: tenant})
	})
	for i := 0; i < len(replies) && err == nil; i++ {
		if !replies[i].Waited {
			delete(atRisk, tenants[i])
		}
	}
	if err != nil || len(atRisk) == 0 {
		return err
	}
	return f.update(ctx, func(r *cluster.Record) error {
		r.NoteLacking(atRisk)
		return nil
	})
}

// tagsAtRiskWithout is [Fleet.tagsAtRisk] for the tenants whose last copies a worker may hold.
func (f *Fleet) tagsAtRiskWithout(ctx context.Context, worker string) (map[string][]cluster.TagID, error) {
	if len(f.Records.Current().Tags) == 0 {
		return nil, nil
	}
	var named []storage.Entry
	if _, err := eachLease(ctx, f.Storage, nil, func(e storage.Entry) {
		if e.Head.Rank(worker) >= 0 {
			named = append(named, e)
		}
	}); err != nil {
		return nil, err
	}
	tenants, err := f.lastCopies(ctx, worker, named)
	if err != nil {
		return nil, err
	}
	return f.tagsAtRisk(ctx, tenants)
}
