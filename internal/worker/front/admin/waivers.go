package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/worker/tenant/deleted"
	"paddock/internal/worker/tenant/tags"
)

// Once storage has lost something, a backup may have the last copy of a tag or a key. That the cluster lacks those then proves
// nothing, so the backup destroys them only on the operator's word. Each name's are the settings of a head of its own, as JSON.
// They are stored whether or not there has been a loss, since one may come before the backup's next run.

// maxWaived bounds one name's tags. The earliest make room, so a backup that has missed them only keeps more.
const maxWaived = 4 * tags.MaxTags

func readWaivers(head lease.Head) (w api.Waivers, _ error) {
	if len(head.Settings) == 0 {
		return w, nil
	}
	return w, json.Unmarshal(head.Settings, &w)
}

// waive comes before the erasure that it allows.
func (t *Tenants) waive(ctx context.Context, name string, named []string, give func(*api.Waivers, time.Time)) error {
	now, err := t.now()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	_, err = storage.Update(ctx, t.Storage, storage.WaiversPrefix+name, func(_ lease.Number, head lease.Head) (_ lease.Head, err error) {
		w, _ := readWaivers(head) // whatever damage has taken is only kept
		if w.Tags == nil {
			w.Tags = map[string]time.Time{}
		}
		for _, tag := range named {
			if api.CheckTagName(tag) == nil {
				w.Tags[tag] = now
			}
		}
		byAge := slices.SortedFunc(maps.Keys(w.Tags), func(a, b string) int { return w.Tags[a].Compare(w.Tags[b]) })
		for _, tag := range byAge[:max(len(byAge)-maxWaived, 0)] {
			delete(w.Tags, tag)
		}
		give(&w, now)
		w.Removed = w.Removed[max(len(w.Removed)-maxWaived, 0):]
		head.Settings, err = json.Marshal(w)
		return head, err
	})
	if err != nil && !t.unreadable(ctx, storage.WaiversPrefix+name) { // without its waivers, a backup only keeps more
		return noStorage(err)
	}
	return nil
}

// unreadable follows a call about a head that has failed, and tells that head's own damage from an outage.
func (t *Tenants) unreadable(ctx context.Context, name string) bool {
	page, err := t.Storage.List(ctx, storage.Query{Names: []string{name}, Limit: 1, KeepUnreadable: true})
	return err == nil && len(page.Entries) > 0 && page.Entries[0].Unreadable
}

// readIfSound returns no head in place of one that is unreadable.
func (t *Tenants) readIfSound(ctx context.Context, name string) (lease.Head, error) {
	state, err := t.Storage.Read(ctx, name)
	if err != nil && t.unreadable(ctx, name) {
		return lease.Head{}, nil
	}
	return state.Head, err
}

// Fate tells a backup what has become of the tenants that have had a name. A head that is unreadable accounts for none, so the backup keeps those.
func (t *Tenants) Fate(ctx context.Context, name string) (api.Fate, error) {
	if err := cmp.Or(CheckName(name), t.verify(ctx)); err != nil {
		return api.Fate{}, err
	}
	return read(ctx, func(ctx context.Context) (fate api.Fate, _ error) {
		fate.Tenants, fate.MayHaveLost = map[string]string{}, t.Record().MayHaveLost(name)
		head, err := t.readIfSound(ctx, name) // first, since the record is made before the tombstone goes
		if err != nil {
			return fate, err
		}
		switch id := head.Tenant.String(); { // any other tombstone would hide that the record is lost
		case deleted.Pending(head):
			fate.Tenants[id] = api.FateDeleted
		case deleted.Purged(head):
			fate.Tenants[id] = api.FateEnded
		}
		for page, err := range storage.Pages(ctx, t.Storage, storage.Query{Prefix: deleted.Prefix + name + ".", Limit: maxPage, KeepUnreadable: true}) {
			if err != nil {
				return fate, err
			}
			for _, e := range page.Entries {
				if id, its := e.Head.Tenant, fateIn(e); id != (lease.TenantID{}) && (its == api.FateRevived || cmp.Or(fate.Tenants[id.String()], api.FateEnded) == api.FateEnded) {
					fate.Tenants[id.String()] = its
				}
			}
		}
		if head.Exists() {
			fate.Tenants[head.Tenant.String()] = api.FateAlive
		}
		if head, err = t.readIfSound(ctx, storage.WaiversPrefix+name); err == nil && t.Record().LegalHolds[name] == nil {
			fate.Waivers, _ = readWaivers(head) // as in waive
		}
		return fate, err
	})
}

// fateIn goes by a deleted tenant's record, which may have ended. In doubt it keeps the most.
func fateIn(record storage.Entry) string {
	switch k, err := deleted.Read(record.Name, record.Head); {
	case err != nil || k.Revived:
		return api.FateRevived
	case k.OnlyTags || !record.Head.Exists():
		return api.FateEnded
	}
	return api.FateDeleted
}
