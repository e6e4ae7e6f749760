package admin

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/worker/past"
	"paddock/internal/worker/tenant/deleted"
	"paddock/internal/worker/tenant/history"
	"paddock/internal/worker/tenant/migrate"
	"paddock/internal/worker/tenant/tags"
)

// now returns a time that isn't before this moment, for what must last at least so long from it.
func (t *Tenants) now() (time.Time, error) {
	_, most := t.Pages.Clock().Between()
	if most.IsZero() {
		return most, api.Errorf(api.Unavailable, "no two machines agree on the time yet")
	}
	return most.UTC().Truncate(time.Microsecond), nil
}

// keepUntil returns the zero Time for 0 seconds.
func keepUntil(now time.Time, seconds int64) (time.Time, error) {
	switch {
	case seconds < 0 || seconds > maxTokenLife:
		return now, api.Errorf(api.BadRequest, "keep_s must be from 1 to %d, which is 100 years", maxTokenLife)
	case seconds == 0:
		return time.Time{}, nil
	}
	return now.Truncate(time.Second).Add(time.Duration(seconds+1) * time.Second), nil
}

func newTagID() cluster.TagID { return cluster.TagID(rand.Uint64() | 1) }

// TagKey returns the public key that checks tags' proofs.
func (t *Tenants) TagKey(context.Context) (api.TagKey, error) {
	return api.TagKey{PublicKey: t.Sealer.Key.Public().(ed25519.PublicKey)}, nil
}

func (t *Tenants) tagsOf(ctx context.Context, tenant string) ([]past.Tagged, error) {
	ctx, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	all, err := t.Past.Tags(ctx, tenant)
	if err != nil && api.CodeOf(err) == "" {
		err = noStorage(err)
	}
	return all, err
}

// Tags lists those of all the tenants that have or had a name. It wakes nobody.
func (t *Tenants) Tags(ctx context.Context, tenant string) (api.TagList, error) {
	all, err := t.tagsOf(ctx, tenant)
	list := api.TagList{Tags: []api.Tag{}}
	for _, one := range all {
		list.Tags = append(list.Tags, one.Describe(one.Tag))
	}
	return list, err
}

func (t *Tenants) tagOf(ctx context.Context, tenant, name string) (past.Tagged, error) {
	if err := api.CheckTagName(api.PlainTagName(name)); err != nil {
		return past.Tagged{}, err
	}
	all, err := t.tagsOf(ctx, tenant)
	if err != nil {
		return past.Tagged{}, err
	}
	found, err := past.Named(all, tenant, name)
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.OutOfRange {
		refusal.Code = api.NotFound
	}
	return found, err
}

// Tag describes the one that a read-only name stands for.
func (t *Tenants) Tag(ctx context.Context, tenant, name string) (api.Tag, error) {
	found, err := t.tagOf(ctx, tenant, name)
	return found.Describe(found.Tag), err
}

// CreateTag gives a tenant a tag of its own, and returns once that is sealed.
func (t *Tenants) CreateTag(ctx context.Context, tenant, name string, how api.CreateTag) (api.Tag, error) {
	taken, err := t.tagOf(ctx, tenant, name)
	order := history.Order{Do: history.Create, Name: name, ID: newTagID(), At: how.Point}
	if err != nil && api.CodeOf(err) != api.NotFound {
		return api.Tag{}, err
	}
	if err == nil && (taken.Tag.Sealed() || how.AtTXID == nil) { // for a pending one the order may say what the clocks can't
		return api.Tag{}, api.Errorf(api.AlreadyExists, "%s has a tag %s, and a tag never changes", tenant, name)
	}
	if err := t.checkPoint(ctx, tenant, how.Point); err != nil {
		return api.Tag{}, err
	}
	if order.Created, err = t.now(); err != nil {
		return api.Tag{}, err
	}
	if order.Until, err = keepUntil(order.Created, how.KeepS); err != nil {
		return api.Tag{}, err
	}
	return t.orderTag(ctx, tenant, taken, order)
}

// checkMayEnd refuses to give a tag its first end, unless the caller could as well delete it.
func checkMayEnd(name string, until time.Time, mayDelete bool) error {
	if until.IsZero() && !mayDelete {
		return api.Errorf(api.Forbidden, "the tag %s stays until it is deleted, so giving it an end needs the scope %q too", name, api.ScopeDelete)
	}
	return nil
}

// KeepTag puts off the end of a tenant's own tag.
func (t *Tenants) KeepTag(ctx context.Context, tenant, name string, how api.KeepTag, mayDelete bool) (api.Tag, error) {
	found, err := t.ownTag(ctx, tenant, name)
	if err = cmp.Or(err, checkMayEnd(name, found.Tag.Until, mayDelete)); err != nil {
		return api.Tag{}, err
	}
	until, err := t.longerUntil(how)
	if err != nil {
		return api.Tag{}, err
	}
	tag, err := t.orderTag(ctx, tenant, found, history.Order{Do: history.Keep, Name: name, ID: found.Tag.ID, Until: until})
	if err == nil {
		err = t.noteOrder(ctx, cluster.TenantOrder{Kind: cluster.KeepTag, Tenant: tenant, Tag: found.Tag.ID, Until: until})
	}
	return tag, err
}

func (t *Tenants) longerUntil(how api.KeepTag) (time.Time, error) {
	now, err := t.now()
	if err != nil {
		return now, err
	}
	return keepUntil(now, cmp.Or(how.KeepS, -1))
}

// DeleteTag removes a tenant's own tag. Only a purge removes one that is still to be kept.
func (t *Tenants) DeleteTag(ctx context.Context, tenant, name string, purge bool) error {
	if err := t.checkConfirmed(ctx); err != nil {
		return err
	}
	found, err := t.ownTag(ctx, tenant, name)
	if err == nil {
		err = cmp.Or(tags.CheckHold(found.Keeping), history.CheckRemoval(found.Tag, purge, t.Pages.Clock().Passed())) // before it wakes
	}
	if err != nil {
		return err
	}
	order := history.Order{Do: history.Delete, Name: name, ID: found.Tag.ID}
	if purge {
		order.Do = history.Purge
	}
	if err := t.waive(ctx, tenant, nil, func(w *api.Waivers, _ time.Time) {
		w.Removed = append(w.Removed, api.RemovedTag{ID: uint64(found.Tag.ID), Purged: purge})
	}); err != nil {
		return err
	}
	_, err = t.orderTag(ctx, tenant, found, order)
	return err
}

// ownTag refuses a tag that the cluster record has. A group's tag that the record has lost counts as the tenant's own.
func (t *Tenants) ownTag(ctx context.Context, tenant, name string) (past.Tagged, error) {
	found, err := t.tagOf(ctx, tenant, name)
	if err == nil && slices.ContainsFunc(found.Keeping.Tags, func(g cluster.GroupTag) bool { return g.ID == found.Tag.ID }) {
		err = api.Errorf(api.Conflict, "%s has the tag %s from its group, so it changes only for all: give --group %s", tenant, name, migrate.GroupName(found.Settings.Group))
	}
	return found, err
}

// orderTag has whoever may change a tenant's table carry out an order. of is the tag that it is about, if there is one.
func (t *Tenants) orderTag(ctx context.Context, tenant string, of past.Tagged, o history.Order) (tag api.Tag, err error) {
	if of.Deleted {
		return t.orderDeleted(ctx, deleted.Tenant{Name: tenant, Head: of.Head}.Key(), o)
	}
	var answer call.Answer
	if of.Head.Exists() {
		answer, err = t.sendTo(ctx, tenant, of.Head.Tenant, call.Tag, o)
	} else {
		answer, err = t.change(ctx, time.Now(), tenant, call.Tag, o)
	}
	if err == nil {
		err = json.Unmarshal(answer.Body, &tag)
	}
	return tag, err
}

func (t *Tenants) orderDeleted(ctx context.Context, key string, o history.Order) (tag api.Tag, refusal error) {
	_, err := storage.Update(ctx, t.Storage, key, func(_ lease.Number, head lease.Head) (_ lease.Head, err error) {
		c := history.Change{Order: o}
		kept, err := deleted.Read(key, head)
		if err == nil {
			c.Permit, err = t.permit(ctx, kept)
		}
		if err != nil {
			return head, err
		}
		if refusal = api.Errorf(api.TenantNotFound, "the deleted tenant is no longer kept"); head.Exists() {
			var out history.Outcome
			head, out, refusal = t.Sealer.ApplyDeleted(ctx, t.Storage, key, head, c)
			tag, head.SweepAt = out.Tag, lease.SweepNow
		}
		return head, nil
	})
	return tag, cmp.Or(err, refusal)
}

func describeGroupTag(group string, g cluster.GroupTag) api.Tag {
	return api.Tag{Name: g.Name, Group: migrate.GroupName(group), Time: g.Time, CreatedAt: g.Created, KeepUntil: g.Until}
}

// taggedGroup returns a group's stored name. A deleted group may still have tags, for its deleted tenants.
func (t *Tenants) taggedGroup(ctx context.Context, name string) (string, *cluster.Record, error) {
	record, err := read(ctx, t.Fleet.Records.Refresh)
	if err != nil || len(record.Tags[name]) > 0 {
		return name, record, err
	}
	group, err := t.findGroup(ctx, name)
	return group, record, err
}

// GroupTags lists a group's tags.
func (t *Tenants) GroupTags(ctx context.Context, name string) (api.TagList, error) {
	group, record, err := t.taggedGroup(ctx, name)
	list := api.TagList{Tags: []api.Tag{}}
	if err != nil {
		return list, err
	}
	for _, g := range record.Tags[group] {
		list.Tags = append(list.Tags, describeGroupTag(group, g))
	}
	return list, nil
}

// CreateGroupTag tags all of a group's tenants with one change of the cluster record.
//
// Whoever expires history first notes a time that has passed, and then reads the record. If that lacks the tag, the time was before the
// change, and so the history stays from one retention before the change. So the tag is safe if its time is within that once it is stored.
func (t *Tenants) CreateGroupTag(ctx context.Context, groupName, name string, how api.CreateTag) (api.Tag, error) {
	if how.AtTXID != nil || how.AtTag != "" {
		return api.Tag{}, api.Errorf(api.BadRequest, "each tenant has its own txids, so a group's tag takes only at_time")
	}
	if err := api.CheckTagName(name); err != nil {
		return api.Tag{}, err
	}
	group, err := t.findGroup(ctx, groupName)
	if err != nil {
		return api.Tag{}, err
	}
	tag, err := t.newGroupTag(ctx, name, how)
	if err != nil {
		return api.Tag{}, err
	}
	var stored *cluster.Record
	if err := t.Fleet.update(ctx, func(r *cluster.Record) error {
		stored = r
		switch taken := r.Tag(group, name); {
		case taken != nil && taken.ID == tag.ID:
			return nil
		case taken != nil:
			return api.Errorf(api.AlreadyExists, "the group has a tag %s, of %s, and a tag never changes", name, taken.Time.Format(time.RFC3339))
		case len(r.Tags[group]) >= tags.MaxTags:
			return api.Errorf(api.TooLarge, "the group has %d tags, which is the limit", tags.MaxTags)
		}
		r.AddTag(group, tag)
		return cmp.Or(t.checkWhole(r, group, tag.Time), r.CheckRoom())
	}); err != nil {
		return api.Tag{}, err
	}
	if late := t.checkWhole(stored, group, tag.Time); late != nil {
		return api.Tag{}, cmp.Or(t.Fleet.update(ctx, func(r *cluster.Record) error {
			r.EndTag(group, tag.ID)
			return nil
		}), late)
	}
	if err := history.AwaitSettled(ctx, t.Pages.Clock(), tag.Time); err != nil {
		return api.Tag{}, api.Errorf(api.OutcomeUnknown, "the tag is stored, but commits of the next few seconds may still be in it: %v", err)
	}
	return describeGroupTag(group, tag), nil
}

func (t *Tenants) newGroupTag(ctx context.Context, name string, how api.CreateTag) (tag cluster.GroupTag, err error) {
	if how.AtTime != nil {
		if err := (history.Point{Time: *how.AtTime}).Await(ctx, t.Pages.Clock()); err != nil {
			return tag, err
		}
	}
	if tag.Created, err = t.now(); err != nil {
		return tag, err
	}
	tag.ID, tag.Name, tag.Time = newTagID(), name, tag.Created.Add(history.Settling) // after any commit that has been acknowledged, by any clock
	if how.AtTime != nil {
		tag.Time = how.AtTime.UTC().Truncate(time.Microsecond)
	}
	tag.Until, err = keepUntil(tag.Created, how.KeepS)
	return tag, err
}

// checkWhole refuses a time whose history some of a group's tenants may no longer have.
func (t *Tenants) checkWhole(r *cluster.Record, group string, at time.Time) error {
	now, err := t.now()
	if since := r.HistorySince(group, now); err == nil && at.Before(since) {
		return api.Errorf(api.OutOfRange, "that time is outside the group's history, which runs from %s to now", since.Format(time.RFC3339Nano))
	}
	return err
}

// changeGroupTag calls change with a group's tag, in a record that is about to be stored.
func (t *Tenants) changeGroupTag(ctx context.Context, groupName, name string, change func(r *cluster.Record, group string, g *cluster.GroupTag) error) error {
	if err := api.CheckTagName(name); err != nil {
		return err
	}
	group, record, err := t.taggedGroup(ctx, groupName)
	if err != nil {
		return err
	}
	missing, meant := api.Errorf(api.NotFound, "the group %s has no tag %s", groupName, name), record.Tag(group, name)
	if meant == nil {
		return missing
	}
	return t.Fleet.update(ctx, func(r *cluster.Record) error {
		if g := r.Tag(group, name); g != nil && g.ID == meant.ID {
			return change(r, group, g)
		}
		return missing
	})
}

// KeepGroupTag puts off the end of a group's tag.
func (t *Tenants) KeepGroupTag(ctx context.Context, groupName, name string, how api.KeepTag, mayDelete bool) (tag api.Tag, _ error) {
	until, err := t.longerUntil(how)
	if err != nil {
		return tag, err
	}
	err = t.changeGroupTag(ctx, groupName, name, func(_ *cluster.Record, group string, g *cluster.GroupTag) error {
		refusal := cmp.Or(checkMayEnd(name, g.Until, mayDelete), history.CheckLonger(name, g.Until, until))
		g.Until = until
		tag = describeGroupTag(group, *g)
		return refusal
	})
	return tag, err
}

// DeleteGroupTag removes a group's tag from all its tenants, but for those under a legal hold, which keep it until that is lifted.
func (t *Tenants) DeleteGroupTag(ctx context.Context, groupName, name string, purge bool) error {
	held, err := t.surveyHeld(ctx)
	if err != nil {
		return err
	}
	tried := false
	err = t.changeGroupTag(ctx, groupName, name, func(r *cluster.Record, group string, g *cluster.GroupTag) error {
		refusal := cmp.Or(history.CheckRemoval(tags.OfGroup(*g), purge, t.Pages.Clock().Passed()), held.checkEnd(r, group, *g))
		tried = refusal == nil
		held.end(r, group, *g)
		return refusal
	})
	if tried && api.CodeOf(err) == api.NotFound { // the change has met its own result
		return nil
	}
	return err
}

// EndTags ends the groups' tags whose time has passed, and returns them.
func (t *Tenants) EndTags(ctx context.Context, passed time.Time) (ended []api.Tag, _ error) {
	over := func(r *cluster.Record, held *heldSurvey) (all map[string][]cluster.GroupTag) {
		all, ended = map[string][]cluster.GroupTag{}, nil
		for group, its := range r.Tags {
			for _, g := range its {
				if !g.Until.IsZero() && !g.Until.After(passed) && !r.Unconfirmed() && (held == nil || held.checkEnd(r, group, g) == nil) {
					all[group], ended = append(all[group], g), append(ended, describeGroupTag(group, g))
				}
			}
		}
		return all
	}
	if len(over(t.Record(), nil)) == 0 {
		return nil, nil
	}
	held, err := t.surveyHeld(ctx)
	if err != nil || len(over(t.Record(), held)) == 0 {
		return nil, err
	}
	err = t.Fleet.update(ctx, func(r *cluster.Record) error {
		for group, its := range over(r, held) {
			for _, g := range its {
				held.end(r, group, g)
			}
		}
		return nil
	})
	return ended, err
}

// checkPoint comes before a point goes to a tenant's writer, which knows only that tenant's tags. It refuses a name that a read
// wouldn't take for one of those. A name that means no tag is left to the writer, which may have the receipt of an earlier attempt.
func (t *Tenants) checkPoint(ctx context.Context, tenant string, at api.Point) error {
	if at.AtTag == "" {
		return nil
	}
	found, err := t.tagOf(ctx, tenant, at.AtTag)
	switch {
	case api.CodeOf(err) == api.NotFound:
		return nil
	case err == nil && found.Deleted:
		return api.Errorf(api.TenantNotFound, "%[1]s is the tag of a deleted tenant: to copy it, run `paddock tenant undelete %[1]s --as NAME`", at.Name(tenant))
	}
	return err
}
