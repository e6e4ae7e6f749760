package admin

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"
	"unicode/utf8"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/base/level"
	"paddock/internal/base/parallel"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/worker/tenant/history"
	"paddock/internal/worker/tenant/settings"
	"paddock/internal/worker/tenant/tags"
)

// Every worker has all legal holds in its cluster record.
const maxHolds, maxReason = 5000, 200

// LegalHolds lists them all.
func (t *Tenants) LegalHolds(ctx context.Context) (api.LegalHoldList, error) {
	record, err := read(ctx, t.Fleet.Records.Refresh)
	list := api.LegalHoldList{Holds: []api.LegalHold{}}
	if err != nil {
		return list, err
	}
	for _, name := range slices.Sorted(maps.Keys(record.LegalHolds)) {
		list.Holds = append(list.Holds, *record.LegalHolds[name])
	}
	return list, nil
}

// PlaceHold puts a name under a legal hold, or changes the reason of the one that it has. Once it has returned, nothing
// more is destroyed of any tenant that has or had the name. It wakes nobody.
func (t *Tenants) PlaceHold(ctx context.Context, name string, how api.PlaceLegalHold) (api.LegalHold, error) {
	hold := api.LegalHold{Tenant: name, Reason: strings.TrimSpace(how.Reason)}
	if n := utf8.RuneCountInString(hold.Reason); n == 0 || n > maxReason || strings.ContainsFunc(hold.Reason, unicode.IsControl) {
		return hold, api.Errorf(api.BadRequest, "a legal hold needs a reason, of one line and up to %d characters", maxReason)
	}
	var err error
	if hold.Since, err = t.now(); err == nil {
		err = t.checkAnyKept(ctx, name)
	}
	if err != nil {
		return hold, err
	}
	if err := t.Fleet.store(ctx, func(r *cluster.Record) error {
		if earlier := r.LegalHolds[name]; earlier != nil {
			hold.Since = earlier.Since
		} else if len(r.LegalHolds) >= maxHolds {
			return api.Errorf(api.TooLarge, "the cluster has %d legal holds, which is the limit", maxHolds)
		}
		r.PlaceHold(hold)
		return r.CheckRoomForHold()
	}); err != nil {
		return hold, err
	}
	unconfirmed := t.Fleet.Confirm(ctx) // which is no reason to let an eraser finish
	if err := t.fenceErasers(ctx, name); err != nil {
		return hold, api.Errorf(api.OutcomeUnknown, "the hold is stored, but a deletion or an expiry that had begun may still finish, so place it again: %v", errors.Join(err, unconfirmed))
	}
	if err := t.checkAnyKept(ctx, name); api.CodeOf(err) == api.TenantNotFound {
		return hold, api.Errorf(api.TenantNotFound, "the hold is stored, but %s was erased just before it", name)
	}
	return hold, unconfirmed
}

// checkAnyKept refuses a name that has neither a live nor a deleted tenant.
func (t *Tenants) checkAnyKept(ctx context.Context, name string) error {
	_, err := t.head(ctx, name)
	if api.CodeOf(err) != api.TenantNotFound {
		return err
	}
	if kept, unread := t.kept(ctx, name); unread != nil || len(kept) > 0 {
		return unread
	}
	return err
}

var errOpen = errors.New("the tenant is open")

// fenceErasers returns once all who may have read the cluster record before the call can no longer publish for a name. Each
// reads it after claiming a head, or as an open tenant's only checkpoint or deletion. So a new claim or a checkpoint will do.
func (t *Tenants) fenceErasers(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, flushWait)
	defer cancel()
	for {
		before, err := t.sure(ctx, name)
		if err == nil && !before.Cold() {
			_, err = t.flushed(ctx, name)
		} else if err == nil {
			err = t.reclaim(ctx, name)
		}
		if err == nil || api.CodeOf(err) == api.TenantNotFound {
			break
		} else if !errors.Is(err, errOpen) {
			return err
		}
	}
	kept, err := t.kept(ctx, name)
	for _, k := range kept {
		err = cmp.Or(err, t.reclaim(ctx, k.Key()))
	}
	return err
}

// reclaim publishes a head that has no members again, under a new lease.
func (t *Tenants) reclaim(ctx context.Context, name string) error {
	check := func(head lease.Head) error {
		if !head.Cold() {
			return errOpen
		}
		return nil
	}
	_, err := storage.UpdateUnless(ctx, t.Storage, name, func(state storage.State) (bool, error) { return false, check(state.Head) },
		func(_ lease.Number, head lease.Head) (lease.Head, error) { return head, check(head) })
	return err
}

// LiftHold ends a name's legal hold. What that has kept beyond its time then goes.
func (t *Tenants) LiftHold(ctx context.Context, name string) error {
	state, err := t.state(ctx, name)
	if err != nil {
		return err
	}
	found := false
	if err := t.Fleet.update(ctx, func(r *cluster.Record) error {
		if found = found || r.LegalHolds[name] != nil; !found {
			return api.Errorf(api.NotFound, "%s is under no legal hold", name)
		}
		r.LiftHold(name)
		return nil
	}); err != nil {
		return err
	}
	if its, _ := settings.Read(state.Head.Settings); state.Head.Exists() && its.Expires != 0 {
		ctx, cancel := context.WithTimeout(ctx, storageWait)
		defer cancel()
		_ = history.Remind(ctx, t.Storage, name, max(its.Expires, t.Pages.Clock().Now().Unix())) // or else the last reminder comes within a day
	}
	return nil
}

// ShowHeld is [Tenants.Show] with the tenant's legal hold.
func (t *Tenants) ShowHeld(ctx context.Context, name string) (api.Tenant, error) {
	shown, err := t.Show(ctx, name)
	shown.LegalHold = t.Record().LegalHolds[name]
	return shown, err
}

// checkUnheld refuses a name that has a legal hold. It may miss one that this worker hasn't heard of.
func (t *Tenants) checkUnheld(ctx context.Context, name string) error {
	if t.Record().LegalHolds[name] == nil {
		return nil
	}
	record, err := read(ctx, t.Fleet.Records.Refresh)
	if err != nil {
		return err
	}
	return tags.CheckHold(cluster.Keeping{Hold: record.LegalHolds[name]})
}

// A heldSurvey says which groups' tags the tenants under a legal hold have yet to seal. Until they have, only the
// cluster record has those, so they must not end.
type heldSurvey struct {
	record  *cluster.Record // with the holds and the tags that were looked at
	pending map[cluster.TagID]string
	// unread has why some names' heads can't be read. Those may be in any group, so the record spares them each tag that ends.
	unread map[string]error
}

// maxSpared bounds the tags that the record has for all such names together.
const maxSpared = 1000

// surveyHeld needs no key. A table that is damaged counts as having sealed nothing, and so holds up only its own group's tags.
func (t *Tenants) surveyHeld(ctx context.Context) (*heldSurvey, error) {
	if err := t.checkConfirmed(ctx); err != nil {
		return nil, err
	}
	const atOnce = 16
	s := &heldSurvey{t.Record(), map[cluster.TagID]string{}, map[string]error{}}
	var mu sync.Mutex
	return s, parallel.Try(ctx, atOnce, slices.Collect(maps.Keys(s.record.LegalHolds)), func(ctx context.Context, name string) error {
		pending, err := read(ctx, func(ctx context.Context) ([]tags.Tag, error) { return t.pendingOf(ctx, name) })
		mu.Lock()
		defer mu.Unlock()
		if err != nil && api.CodeOf(err) != api.TenantNotFound {
			s.unread[name] = err
		}
		for _, tag := range pending {
			s.pending[tag.ID] = name
		}
		return ctx.Err()
	})
}

// pendingOf returns the groups' tags that some tenant of a name may have yet to seal.
func (t *Tenants) pendingOf(ctx context.Context, name string) (pending []tags.Tag, _ error) {
	sources, err := t.Past.Sources(ctx, name, lease.TenantID{})
	for i := 0; i < len(sources) && err == nil; i++ {
		var its []tags.Tag
		if sources[i].Behind() {
			its, err = sources[i].Outlines(ctx, time.Time{})
		}
		pending = append(pending, slices.DeleteFunc(its, func(tag tags.Tag) bool { return !tag.Group || tag.Sealed() || tag.Lost })...)
	}
	return pending, err
}

// checkEnd refuses to end a tag in a record that is about to be stored, if a held tenant might lose it.
func (s *heldSurvey) checkEnd(r *cluster.Record, group string, g cluster.GroupTag) error {
	if name, pending := s.pending[g.ID]; pending {
		return api.Errorf(api.Kept, "%s is under a legal hold, and must keep the tag: try again once `paddock tag show %[1]s@%s` says that it is sealed", name, g.Name)
	}
	spared := len(s.unread)
	for _, groups := range r.SparedTags {
		for _, its := range groups {
			spared += len(its)
		}
	}
	for name, err := range s.unread {
		if spared > maxSpared || !level.Has(level.Fifth) {
			return api.Errorf(api.Kept, "%s is under a legal hold, and may have to keep the tag, but can't be read: %v", name, err)
		}
	}
	seen := s.record.Tag(group, g.Name)
	for name := range r.LegalHolds {
		if s.record.LegalHolds[name] == nil || seen == nil || seen.ID != g.ID {
			return api.Errorf(api.Kept, "the tag or the legal hold of %s has only just been made: try again", name)
		}
	}
	return nil
}

// end ends a tag that has passed checkEnd.
func (s *heldSurvey) end(r *cluster.Record, group string, g cluster.GroupTag) {
	for name := range s.unread {
		if r.LegalHolds[name] != nil {
			r.SpareTag(name, group, g)
		}
	}
	r.EndTag(group, g.ID)
}
