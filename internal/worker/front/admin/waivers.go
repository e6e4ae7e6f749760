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
		if give != nil {
			give(&w, now)
		}
		head.Settings, err = json.Marshal(w)
		return head, err
	})
	if err != nil {
		return noStorage(err)
	}
	return nil
}

// Fate tells a backup what has become of the tenants that have had a name.
func (t *Tenants) Fate(ctx context.Context, name string) (api.Fate, error) {
	if err := cmp.Or(CheckName(name), t.verify(ctx)); err != nil {
		return api.Fate{}, err
	}
	return read(ctx, func(ctx context.Context) (fate api.Fate, _ error) {
		fate.Tenants, fate.MayHaveLost = map[string]string{}, t.Record().MayHaveLost(name)
		state, err := t.Storage.Read(ctx, name) // first, since the record is made before the tombstone goes
		if err != nil {
			return fate, err
		}
		if id := state.Head.Tenant; id != (lease.TenantID{}) {
			fate.Tenants[id.String()] = api.FateDeleted
		}
		for e, err := range storage.Scan(ctx, t.Storage, deleted.Prefix+name+".") {
			if err != nil {
				return fate, err
			}
			if k, err := deleted.Read(e.Name, e.Head); err != nil || k.Revived {
				fate.Tenants[e.Head.Tenant.String()] = api.FateRevived
			} else {
				fate.Tenants[e.Head.Tenant.String()] = api.FateDeleted
			}
		}
		if state.Head.Exists() {
			fate.Tenants[state.Head.Tenant.String()] = api.FateAlive
		}
		if state, err = t.Storage.Read(ctx, storage.WaiversPrefix+name); err == nil && t.Record().LegalHolds[name] == nil {
			fate.Waivers, _ = readWaivers(state.Head) // as in waive
		}
		return fate, err
	})
}
