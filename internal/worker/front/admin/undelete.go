package admin

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/replay"
	"paddock/internal/worker/tenant/deleted"
	"paddock/internal/worker/tenant/history"
	"paddock/internal/worker/tenant/migrate"
	"paddock/internal/worker/tenant/provision"
	"paddock/internal/worker/tenant/settings"
	"paddock/internal/worker/tenant/tags"
)

// replayTime bounds the opening of a deleted tenant's history.
const replayTime = time.Minute

// Deleted returns a page of the tenants that can be brought back. One shows within seconds of its deletion.
func (t *Tenants) Deleted(ctx context.Context, after string) (api.DeletedList, error) {
	page, err := t.existing(ctx, storage.Query{Prefix: deleted.Prefix, After: after, Limit: maxPage, KeepUnreadable: true}, func(lease.Head) bool { return true })
	list := api.DeletedList{Tenants: []api.DeletedTenant{}, Next: page.Next}
	for _, e := range page.Entries {
		k, damage := deleted.Read(e.Name, e.Head)
		if e.Unreadable || damage != nil { // the status names it
			continue
		}
		if t.expired(k) && !hasTags(k) {
			continue
		}
		d, _ := settings.Describe(k.Name, k.Head) // as in [Tenants.List]
		list.Tenants = append(list.Tenants, api.DeletedTenant{
			Name: d.Name, ID: d.ID, TXID: d.TXID, SizeBytes: d.SizeBytes, Usage: d.Usage, Kind: d.Kind,
			DeletedAt: k.At.UTC(), KeptUntil: k.Until(t.keeping(k).Retention).UTC(), OnlyTags: t.expired(k),
		})
	}
	return list, err
}

// expired says whether a deleted tenant has outlived today's retention, though the janitor has yet to come.
func (t *Tenants) expired(k deleted.Tenant) bool {
	return k.Expired(t.Pages.Clock().Passed(), t.keeping(k).Span())
}

func (t *Tenants) keeping(k deleted.Tenant) cluster.Keeping { return t.sourceOf(k).Keeping }

// sourceOf keeps everything of a tenant whose head can't be read.
func (t *Tenants) sourceOf(k deleted.Tenant) history.Source {
	tagged, _ := history.OfDeleted(k, t.Record())
	return history.Source{Tenant: tagged, Cache: t.Pages}
}

func hasTags(k deleted.Tenant) bool {
	m, _ := pagefile.ParseManifest(k.Head.Manifest) // or else it has none that can be read
	return m.Tags.Table != pagefile.Block{}
}

// kept returns the deleted tenants that had the name, the latest last.
func (t *Tenants) kept(ctx context.Context, name string) ([]deleted.Tenant, error) {
	return read(ctx, func(ctx context.Context) ([]deleted.Tenant, error) {
		return deleted.Collect(ctx, t.Storage, name, t.Pages.Clock().Latest())
	})
}

// Undelete makes a new tenant with a deleted one's content. It has a new id, so that neither the old tokens
// nor a request that was in doubt at the deletion can reach it (E6).
func (t *Tenants) Undelete(ctx context.Context, name string, order api.Undelete) (made api.Tenant, err error) {
	defer t.outwaitCreation(ctx, &made)
	defer t.keepGroup(ctx, &made, &err)
	as := cmp.Or(order.As, name)
	if err := CheckName(as); err != nil {
		return api.Tenant{}, err
	}
	began := time.Now()
	kept, err := t.kept(ctx, name)
	if err != nil {
		return api.Tenant{}, err
	}
	if slices.ContainsFunc(kept, t.expired) { // the retention may have been raised
		if err := t.refresh(ctx); err != nil {
			return api.Tenant{}, err
		}
	}
	if order.AtTag != "" && order.ID == "" {
		tagged, err := t.tagOf(ctx, name, order.AtTag)
		if err != nil {
			return api.Tenant{}, err
		}
		order.ID = tagged.Head.Tenant.String()
	}
	kept = slices.DeleteFunc(kept, func(k deleted.Tenant) bool {
		return t.expired(k) && order.AtTag == "" || order.ID != "" && k.Head.Tenant.String() != order.ID
	})
	if len(kept) == 0 {
		return api.Tenant{}, api.Errorf(api.TenantNotFound, "no such deleted tenant %q is kept: `paddock tenant deleted` shows those that are", name)
	}
	old := kept[len(kept)-1]
	var keyBytes int64
	if as == name && !old.OnlyTags { // a failure will recur, and be explained, when the tenant is opened
		keyBytes, _ = read(ctx, func(ctx context.Context) (int64, error) { return replay.LegacySize(ctx, t.Pages, old.Name, old.Head) })
	}
	ctx, cancel := context.WithDeadline(ctx, began.Add(undeleteTime(old, order.Point)+provision.Allowance(keyBytes)))
	defer cancel()
	target, err := t.state(ctx, as)
	if err != nil {
		return api.Tenant{}, err
	}
	since := target.Promised
	if as == name && order.ID == "" {
		since = old.Head.Born // if a later tenant has been deleted since the listing, this one is no longer the latest
	}
	head, err := t.revive(ctx, old, as, since, order.Point, keyBytes)
	if outside, ok := errors.AsType[*history.RangeError](err); ok {
		return api.Tenant{}, api.Errorf(api.OutOfRange, "%v", outside)
	}
	if errors.Is(err, errErased) || errors.Is(err, storage.ErrNoFile) && errors.Is(t.checkKept(ctx, old), errErased) {
		return api.Tenant{}, api.Errorf(api.TenantNotFound, "the deleted tenant %q was purged, or its retention ended, before it could be brought back", name)
	}
	revived, err := t.created(ctx, as, head, err)
	if api.CodeOf(err) == api.AlreadyExists {
		err = api.Errorf(api.AlreadyExists, "there is a tenant named %s: bring the deleted one back under another name", as)
	}
	return t.examined(ctx, began, revived), err
}

var errErased = errors.New("the deleted tenant is no longer kept")

// checkKept refuses a tenant that was kept, unless it still is as it was.
func (t *Tenants) checkKept(ctx context.Context, k deleted.Tenant) error {
	record, err := t.state(ctx, k.Key())
	if now, _ := deleted.Read(k.Key(), record.Head); err == nil && (!record.Head.Exists() || now.OnlyTags && !now.Revived && !k.OnlyTags) {
		return errErased
	}
	return err
}

// reviveByID is for the import of a tenant's backup under its own name, which brings it back as an undelete would.
func (t *Tenants) reviveByID(ctx context.Context, name, id string) error {
	kept, err := read(ctx, func(ctx context.Context) ([]deleted.Tenant, error) { return deleted.Named(ctx, t.Storage, name) })
	if i := slices.IndexFunc(kept, func(k deleted.Tenant) bool { return k.Head.Tenant.String() == id }); i >= 0 {
		return deleted.Revive(ctx, t.Storage, kept[i])
	}
	if err != nil || len(kept) == 0 || !t.Record().MayHaveLost(name) {
		return err
	}
	fate, err := t.Fate(ctx, name)
	if err != nil || fate.Tenants[id] != "" {
		return err
	}
	for _, k := range kept { // storage has lost that tenant, and with it which of these it was undeleted from
		err = cmp.Or(err, deleted.Revive(ctx, t.Storage, k))
	}
	return err
}

// undeleteTime is what all of an undelete's waits share, those for its rivals too. Only the tenant's data adds to it.
func undeleteTime(old deleted.Tenant, at api.Point) time.Duration {
	wait := storageWait + provision.Allowance(old.Head.Size)
	if at != (api.Point{}) {
		wait += replayTime + provision.Allowance(maxImport) // it may have been of any size then
	}
	return wait
}

func (t *Tenants) revive(ctx context.Context, old deleted.Tenant, as string, since lease.Number, at api.Point, keyBytes int64) (lease.Head, error) {
	point, err := history.PointOf(at, old.Head.TXID)
	if err != nil {
		return lease.Head{}, err
	}
	opening, cancel := context.WithTimeout(ctx, replayTime)
	defer cancel()
	var past *pages.DB
	var place history.Place
	source := t.sourceOf(old)
	if point.Tag != "" {
		past, place, err = source.At(opening, point)
	} else {
		past, err = history.At(opening, t.Pages, old.Name, old.Head, point, replay.Forever)
	}
	if err != nil {
		return lease.Head{}, err
	}
	defer past.Close()
	content := past.Snapshot()
	defer content.Release()
	settings, err := t.settingsOfRevived(ctx, old, at, content.TXID())
	if err != nil {
		return lease.Head{}, err
	}
	legacy := provision.Legacy{Size: keyBytes}
	if place.TXID = content.TXID(); as == old.Name {
		if legacy.Open, err = source.Legacy(place); err != nil {
			return lease.Head{}, err
		}
	}
	return t.Provisioner.Fork(ctx, as, since, content, settings, legacy, func() error {
		return cmp.Or(deleted.Revive(ctx, t.Storage, old), t.checkKept(ctx, old))
	})
}

// settingsOfRevived keeps the group, the limits and the migrations taken. Content from the past is held, as a fork's is.
func (t *Tenants) settingsOfRevived(ctx context.Context, old deleted.Tenant, at api.Point, txid lease.TXID) ([]byte, error) {
	was, err := settings.Read(old.Head.Settings)
	if err != nil {
		return nil, err
	}
	if !was.Branch && (at != (api.Point{}) || was.Migration.AwaitsPlan(old.Head)) {
		record, err := read(ctx, t.Fleet.Records.Refresh)
		if err != nil {
			return nil, err
		}
		plan, err := migrate.PlanOf(record, was.Group)
		if err != nil {
			return nil, err
		}
		if at != (api.Point{}) {
			was.Migration = plan.Rewound(was.Migration, txid, api.HeldFork)
		} else {
			was.Migration = plan.ForCopy(was.Migration, old.Head)
		}
		was.Migration = plan.Revived(was.Migration)
	}
	return was.OfCopy(), nil
}

// Purge erases every tenant that has the name or had it. The deleted ones go first, so that an undelete
// that is under way either fails, or has made the tenant that goes next. It must be given the names of
// all their tags that are still to be kept.
func (t *Tenants) Purge(ctx context.Context, name string, named ...string) error {
	tagged, err := t.checkPurge(ctx, name, named)
	if err == nil && (tagged || len(named) > 0 || t.Record().MayHaveLost(name)) {
		err = t.waive(ctx, name, named, func(w *api.Waivers, now time.Time) { w.Endless = now })
	}
	if err != nil {
		return err
	}
	for found := false; ; found = true {
		kept, err := t.purgeKept(ctx, name, named)
		if err != nil {
			return err
		}
		found = found || kept
		missing := t.delete(ctx, name, api.Delete{Purge: true, Tags: named})
		if missing != nil && api.CodeOf(missing) != api.TenantNotFound {
			if found {
				return api.Errorf(api.OutcomeUnknown, "the name's deleted tenants are erased, but the one that has it may not be: %v", missing)
			}
			return missing
		}
		switch late, err := t.purgeKept(ctx, name, named); { // of a deletion that came meanwhile
		case err != nil:
			return unpurged(err)
		case !late && found:
			return nil
		case !late:
			return missing
		case missing == nil: // a tenant that has the name now may be a new one, which must stay
			if _, err := t.head(ctx, name); api.CodeOf(err) != api.TenantNotFound {
				return unpurged(cmp.Or(err, errors.New("one may have been brought back meanwhile")))
			}
			return nil
		}
	}
}

func (t *Tenants) refresh(ctx context.Context) error {
	if t.Refresh == nil {
		return nil
	}
	_, err := read(ctx, t.Refresh)
	return err
}

// checkPurge refuses a purge before it has erased any of the name's tenants. Each erasure looks again, since a hold or a tag may come meanwhile.
func (t *Tenants) checkPurge(ctx context.Context, name string, named []string) (tagged bool, _ error) {
	passed := t.Pages.Clock().Passed()
	if err := cmp.Or(t.checkConfirmed(ctx), t.checkUnheld(ctx, name)); err != nil {
		return false, err
	}
	kept, err := t.kept(ctx, name)
	if err != nil {
		return false, err
	}
	var sources []history.Source
	for _, k := range kept {
		sources = append(sources, t.sourceOf(k))
	}
	if head, err := t.head(ctx, name); err == nil {
		live, _ := tags.Of(name, head, t.Record()) // as in sourceOf
		sources = append(sources, history.Source{Tenant: live, Cache: t.Pages})
	}
	var all []tags.Tag
	for _, s := range sources {
		its, err := read(ctx, func(ctx context.Context) ([]tags.Tag, error) { return s.Outlines(ctx, passed) })
		if all = append(all, its...); err != nil {
			return false, err
		}
	}
	return len(all) > 0, tags.CheckPurge(all, named, passed)
}

// purgeKept says whether the name had deleted tenants. It ends their records, and only then fences any undelete that has seen one.
func (t *Tenants) purgeKept(ctx context.Context, name string, named []string) (bool, error) {
	kept, err := t.kept(ctx, name)
	if err = cmp.Or(err, call.CheckAwaited(ctx)); err != nil { // or they may include a later tenant
		return false, err
	}
	for _, k := range kept {
		ctx, cancel := context.WithTimeout(ctx, storageWait)
		err = errors.Join(err, deleted.Purge(ctx, t.Storage, k, func(k deleted.Tenant) error {
			permit, err := t.permit(ctx, k)
			if err != nil {
				return err
			}
			return history.CheckPurge(ctx, t.Pages, permit, named)
		}))
		cancel()
	}
	ctx, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	if err = errors.Join(err, deleted.Hasten(ctx, t.Storage, name)); err != nil {
		return false, unpurged(err)
	}
	return len(kept) > 0, nil
}

func unpurged(cause error) error {
	return api.Errorf(api.OutcomeUnknown, "the name's deleted tenants may not be erased: %v", cause)
}
