package admin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/crypt"
	"paddock/internal/base/lease"
	"paddock/internal/base/parallel"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/worker/keys"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/tenant/deleted"
)

// shredTime is how long the stores take to erase a head's earlier versions, and workers to drop a key.
const shredTime = time.Minute

// tombstoneWait is how long the slowest store is given to show that it has a shred.
const tombstoneWait = 2 * time.Second

// Shred purges every tenant that has the name or had it, and destroys their keys. So no copy of them can be read, in any backup.
// Run again, it finishes what was cut short.
func (t *Tenants) Shred(ctx context.Context, name string, how api.Shred) (done api.Shredded, _ error) {
	if err := t.checkShred(ctx, name); err != nil {
		return done, err
	}
	if !how.LeftBehind {
		if err := t.checkNoneLeftBehind(ctx, name); err != nil {
			return done, err
		}
	}
	if err := t.Purge(ctx, name, how.Tags...); err != nil && api.CodeOf(err) != api.TenantNotFound {
		return done, err
	}
	doomed, err := t.doomedKeys(ctx, name)
	if err == nil && how.LeftBehind {
		err = t.waive(ctx, name, nil, func(w *api.Waivers, now time.Time) { w.All = now })
	}
	done.Tenant = name
	for i := 0; i < len(doomed) && err == nil; i++ {
		shredding, cancel := context.WithTimeout(ctx, storageWait)
		_, err = t.Fleet.Ring.Shred(shredding, doomed[i])
		cancel()
		done.Keys, done.PlainBefore = done.Keys+1, done.PlainBefore || doomed[i].Converted
	}
	err = cmp.Or(t.noteKeyChange(ctx, name), err)
	if err == nil {
		err = t.noteOrder(ctx, cluster.TenantOrder{Kind: cluster.Shred, Tenant: name})
	}
	if err == nil {
		done.Forks, err = t.forksOf(ctx, name)
	}
	if err == nil {
		err = t.reportShred(ctx, &done, doomed)
	}
	if err != nil {
		return done, api.Errorf(api.OutcomeUnknown, "%s is purged, but its keys may not all be destroyed, so shred it again: %v", name, err)
	}
	return done, nil
}

// keysOf returns all of a name's records, or fails. The caller has refreshed the cluster record.
func (t *Tenants) keysOf(ctx context.Context, name string) ([]keys.Record, error) {
	if t.Record().Copying() { // no listing has those that are yet to be copied
		return nil, api.Errorf(api.Conflict, "a backup is being restored, and may yet bring keys of %s: try again once the restore has finished", name)
	}
	return read(ctx, func(ctx context.Context) (all []keys.Record, _ error) {
		for record, err := range keys.Scan(ctx, t.Storage, keys.PrefixOf(name)) {
			if err != nil {
				return nil, err
			}
			all = append(all, record)
		}
		return all, nil
	})
}

func isKey(r keys.Record) bool { return r.ID() != crypt.KeyID{} }

// checkShred refuses to purge a tenant whose backups would stay readable.
func (t *Tenants) checkShred(ctx context.Context, name string) error {
	if err := t.refresh(ctx); err != nil {
		return err
	}
	records, err := t.keysOf(ctx, name)
	if err != nil {
		return err
	}
	if waivers := storage.WaiversPrefix + name; t.unreadable(ctx, waivers) {
		return api.Errorf(api.Conflict, "the head %s is damaged, so backups would keep the keys of %s: put back a sound copy of it in storage, or delete it", waivers, name)
	}
	switch head, err := t.head(ctx, name); {
	case err == nil:
		if m, err := pages.ManifestOf(name, head); err != nil || m.Encrypted() { // a damaged tenant can be shredded
			return nil //nolint:nilerr // see above
		}
	case api.CodeOf(err) != api.TenantNotFound:
		return err
	case slices.ContainsFunc(records, isKey):
		return nil
	default:
		if err := t.checkAnyKept(ctx, name); err != nil {
			return err
		}
	}
	return api.Errorf(api.Conflict, "%[1]s isn't encrypted, so it has no key to destroy: `paddock tenant delete %[1]s --purge` erases it from the cluster, but not from backups", name)
}

// checkNoneLeftBehind refuses to destroy the key of a tenant that the cluster doesn't have. A restore brings
// all keys, but not every tenant that has one, and storage that has gone back leaves keys in their backup. No purge would ask about those tenants' tags.
func (t *Tenants) checkNoneLeftBehind(ctx context.Context, name string) error {
	if err := t.checkUnheld(ctx, name); err != nil { // which no flag overrides
		return err
	}
	if slices.ContainsFunc(t.Record().KeyBackups, func(b api.KeyBackup) bool { return slices.Contains(b.Lost.Tenants, name) }) {
		return api.Errorf(api.Kept, "storage has lost an earlier %[1]s, whose key and tags only the backup has: "+
			"see them with `paddock backup tags PLACE %[1]s`, and add --left-behind to erase those too", name)
	}
	if !t.Record().FromBackup() {
		return nil
	}
	records, err := t.keysOf(ctx, name)
	if err != nil {
		return err
	}
	state, err := t.state(ctx, name)
	if err != nil {
		return err
	}
	kept, err := t.kept(ctx, name)
	if err != nil {
		return err
	}
	hasAllTags := func(head lease.Head) bool {
		m, _ := pagefile.ParseManifest(head.Manifest) // or else it may be from before the restore
		return !time.UnixMicro(m.Began()).Before(t.Record().TagsLeftBefore)
	}
	for _, r := range records {
		live := state.Head.Exists() && state.Head.Tenant == r.Tenant && hasAllTags(state.Head)
		if r.Live() && !live && !slices.ContainsFunc(kept, func(k deleted.Tenant) bool { return k.Head.Tenant == r.Tenant && hasAllTags(k.Head) }) {
			return api.Errorf(api.Kept, "this cluster was restored, and has a key of %[1]s whose tags may be only in the old backup: "+
				"see them with `paddock backup tags OLD-PLACE %[1]s`, and add --left-behind to erase those too", name)
		}
	}
	return nil
}

// doomedKeys lists a name's keys, and then claims the name. That stops any creation whose key was listed, unless it has
// published its head. It spares the keys of such a tenant, even one that has been deleted since.
func (t *Tenants) doomedKeys(ctx context.Context, name string) ([]keys.Record, error) {
	records, err := t.keysOf(ctx, name)
	if err != nil {
		return nil, err
	}
	claiming, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	exists := func(state storage.State) (bool, error) { return state.Head.Exists(), nil }
	head, err := storage.UpdateUnless(claiming, t.Storage, name, exists, func(_ lease.Number, head lease.Head) (lease.Head, error) {
		if !head.Cold() {
			return head, errOpen
		}
		head.Deleted = !head.Exists()
		return head, nil
	})
	if err != nil {
		return nil, err
	}
	if head.Exists() {
		return nil, api.Errorf(api.Conflict, "another tenant has got the name meanwhile, and a second shred would erase that one too")
	}
	kept, err := t.kept(ctx, name)
	if err == nil {
		err = cmp.Or(t.verify(ctx), t.checkUnheld(ctx, name), call.CheckAwaited(ctx))
	}
	return slices.DeleteFunc(records, func(r keys.Record) bool {
		return !isKey(r) || slices.ContainsFunc(kept, func(k deleted.Tenant) bool { return k.Head.Tenant == r.Tenant || r.Damage != nil })
	}), err
}

// forksOf returns the names that have a key which was made for a fork of a tenant, or for a fork of such a fork.
func (t *Tenants) forksOf(ctx context.Context, name string) (forks []string, _ error) {
	seen := map[string]bool{name: true}
	for queue := []string{name}; len(queue) > 0; queue = queue[1:] {
		records, err := t.keysOf(ctx, queue[0])
		if err != nil {
			return nil, err
		}
		if queue[0] != name && slices.ContainsFunc(records, func(r keys.Record) bool { return r.Live() && seen[r.From] }) {
			forks = append(forks, queue[0])
		}
		for _, r := range records {
			if fork := r.Fork(); fork != "" && !seen[fork] {
				seen[fork], queue = true, append(queue, fork)
			}
		}
	}
	slices.Sort(forks)
	return forks, nil
}

// reportShred says who may still have a key, and until when.
func (t *Tenants) reportShred(ctx context.Context, done *api.Shredded, doomed []keys.Record) (err error) {
	listing, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	if done.Silent, err = t.Fleet.announceToAll(listing); err != nil {
		return err
	}
	for _, m := range t.Fleet.Node.View().Members {
		if m.Role == cluster.Store && !m.Up() {
			done.Silent = append(done.Silent, m.Name)
		}
	}
	if t.Fleet.Stores != nil {
		asking, cancel := context.WithTimeout(ctx, tombstoneWait)
		defer cancel()
		lacking, _ := parallel.TryMap(ctx, parallel.All, doomed, func(_ context.Context, r keys.Record) ([]string, error) { // none fails
			return t.Fleet.Stores.WithoutTombstone(asking, r.Name), nil
		})
		done.Silent = slices.Compact(slices.Sorted(slices.Values(append(done.Silent, slices.Concat(lacking...)...))))
	}
	wait, known := shredTime, len(done.Silent) == 0
	done.KeyBackups = keyBackups(t.Record())
	for _, b := range done.KeyBackups {
		if !b.Current {
			wait, known = max(wait, time.Duration(b.EveryS)*time.Second), known && b.EveryS > 0
		}
	}
	if known {
		done.CompleteAt = t.Pages.Clock().Now().Add(wait).UTC().Truncate(time.Second)
	}
	return nil
}
