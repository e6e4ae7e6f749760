package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/parallel"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/worker/keys"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/restore"
	"paddock/internal/worker/tenant/deleted"
	"paddock/internal/worker/tenant/tags"
)

// This file makes the record that a restored cluster adopts.

// keptSlack covers a deletion that followers had seen before its record was made.
const keptSlack = 10 * time.Second

// A restoration is what a restore adds to its snapshot, and what it can't bring back.
type restoration struct {
	record *cluster.Record
	// leftBehind counts the deleted tenants that stay in the place.
	leftBehind int
	// shredded has the tenants that were plain in the snapshot, and have been shredded since.
	shredded []string
}

// restoration returns what a new cluster is to adopt. A group's tag stays only as far as the copies can stand for it,
// since it would otherwise name other content than it did. later is the last record that the place knows.
func (v *View) restoration(ctx context.Context, later *cluster.Record, without []string) (r restoration, err error) {
	s := v.snapshot
	if r.record, err = recordOf(s.Cluster); err != nil {
		return r, fmt.Errorf("the backup's cluster record can't be read: %w", err)
	}
	var missed []entry
	for _, name := range s.Missed {
		e, err := v.find(ctx, s, name)
		if err != nil && !errors.Is(err, errNotListed) && !ruined(err) {
			return r, err
		}
		e.Name = name
		missed = append(missed, e)
	}
	kept, gaps := s.datedKept(), lacks{record: r.record, seen: map[lease.TenantID]bool{}, counts: map[cluster.TagID]int{}, unknown: len(s.Unkept)}
	if r.leftBehind, err = v.countLeftBehind(ctx, &gaps, kept.KeptAt, without); err != nil { // which must not keep the live tenants from coming back
		gaps.unknown++
	}
	for group, its := range r.record.Tags {
		its = slices.DeleteFunc(its, func(g cluster.GroupTag) bool {
			if !s.follows(g) {
				r.record.NoteLostTag(group, g)
			}
			return !s.follows(g)
		})
		for i, g := range its {
			its[i].LeftBehind += gaps.counts[g.ID] + gaps.unknown
			if _, known := slices.BinarySearch(kept.KeptFor, g.ID); !known && g.Time.Before(kept.KeptAt) { // nothing then kept those that were deleted in between
				its[i].LeftBehind = max(its[i].LeftBehind, 1)
			}
			for _, e := range missed {
				if !storage.IsTemplate(e.Name) && !s.reaches(e, g) {
					its[i].Lacking = append(its[i].Lacking, e.Name)
				}
			}
			its[i].Lacking = slices.Compact(slices.Sorted(slices.Values(its[i].Lacking)))
		}
		if r.record.Tags[group] = its; len(its) == 0 {
			delete(r.record.Tags, group)
		}
	}
	r.record.FollowKeysOf(later)
	r.record.Uphold(later, time.Now())
	return r, nil
}

// lacks counts the tenants that each group's tag covers, and that a restore doesn't bring back.
type lacks struct {
	record  *cluster.Record
	seen    map[lease.TenantID]bool
	counts  map[cluster.TagID]int
	unknown int // nothing says which tags those have
}

func (l *lacks) add(e entry, deletedAt time.Time) {
	if l.seen[e.head.Tenant] {
		return
	}
	t, err := tags.Of(e.Name, e.head, l.record)
	if t.DeletedAt, l.seen[e.head.Tenant] = deletedAt, true; err != nil {
		l.unknown++
	}
	for _, tag := range t.Tags(tags.Table{}, time.Time{}) {
		l.counts[tag.ID]++
	}
}

// countLeftBehind returns how many of the deleted tenants that are kept stay in the place.
func (v *View) countLeftBehind(ctx context.Context, l *lacks, keptAt time.Time, without []string) (left int, _ error) {
	live := func(name string) (entry, error) {
		e, err := v.find(ctx, v.snapshot, name)
		if errors.Is(err, errNotListed) {
			err = nil
		}
		return e, err
	}
	kept, err := v.loadKept(ctx)
	if err != nil {
		return v.snapshot.KeptTenants(), err
	}
	for _, name := range kept.names {
		is, err := live(name)
		if err != nil {
			return left, err
		}
		for _, e := range v.kept.restorable(name, is) {
			l.seen[e.head.Tenant] = !slices.Contains(without, name)
		}
		for _, e := range kept.byName[name] {
			if e.head.Tenant != is.head.Tenant && !l.seen[e.head.Tenant] {
				l.add(e, e.DeletedAt)
				left++
			}
		}
	}
	for _, name := range without {
		if restore.IsStretch(name) || storage.IsTemplate(name) {
			l.unknown++
		} else if is, err := live(name); err != nil {
			return left, err
		} else if is.Name != "" {
			l.add(is, time.Time{})
		}
	}
	if len(v.snapshot.Tips) == 0 {
		return left, nil
	}
	// Followers have only set aside those that were deleted after the listing.
	asides, unread := Asides(ctx, v.place)
	for _, aside := range slices.Backward(asides) {
		for i := 0; i < len(aside.Aside) && aside.Time.After(keptAt.Add(-keptSlack)); i++ {
			e, err := aside.find(ctx, v.place, aside.Aside[i])
			if err != nil {
				return left, err
			}
			if is, err := live(e.Name); err != nil {
				return left, err
			} else if is.head.Tenant != e.head.Tenant {
				l.add(e, aside.Time)
			}
		}
	}
	return left, unread
}

// lastState returns the latest that can be read from the place. An earlier snapshot may have been chosen because later ones are damaged.
func lastState(ctx context.Context, place Place, chosen *Snapshot) (*Snapshot, error) {
	found, err := surveyPlace(ctx, place)
	if err == nil && found.newest.ID > chosen.ID {
		return found.newest, nil
	}
	if !ruined(err) {
		return chosen, err
	}
	ids, err := IDs(ctx, place)
	for i := len(ids) - 1; i >= 0 && ids[i] > chosen.ID; i-- {
		if s, err := loadSnapshot(ctx, place, snapshotKey(ids[i])); !ruined(err) {
			return s, err
		}
	}
	return chosen, err
}

// lacksTagsOf says whether a later state has a tag that is still to be kept, of an encrypted tenant that the view has without it. In doubt it does.
func (v *View) lacksTagsOf(ctx context.Context, later *Snapshot, record *cluster.Record) bool {
	for _, all := range []iter.Seq2[entry, error]{later.Kept.entries(ctx, v.place), later.tenants(ctx, v.place)} {
		for is, err := range all {
			if err != nil {
				return true
			}
			if m := is.manifest(); !m.Encrypted() || m.Tags.Table == (pagefile.Block{}) {
				continue
			}
			name := deleted.NameIn(is.Name)
			live, err := v.find(ctx, v.snapshot, name)
			if err != nil && !errors.Is(err, errNotListed) {
				return true
			}
			copies := append(slices.Clip(v.kept.byName[name]), live)
			i := slices.IndexFunc(copies, func(e entry) bool { return e.head.Tenant == is.head.Tenant })
			if i < 0 || copies[i].manifest().Tags.Table == is.manifest().Tags.Table { // a shred asks about the key of a tenant that the cluster lacks
				continue
			}
			if lost, err := (tagJudge{v.place, record, later.Time}).lost(ctx, copies[i], is, func(tag tags.Tag) bool { return endless(tag) || !tag.Sealed() && !deleted.IsKey(is.Name) }); err != nil || len(lost) > 0 {
				return true
			}
		}
	}
	return false
}

// upholdKeys finds the tenants that are plain in the snapshot, and have got a master key of their own since, or have been shredded.
// Those orders exist only as keys, whose place keeps no history. They go by name, since an undelete gives a tenant a new id.
func (v *View) upholdKeys(ctx context.Context, keyed Place, without []string, r *restoration) error {
	viewed, err := viewKeys(ctx, keyed, nil, without)
	if err = cmp.Or(err, viewed.absent); err != nil || viewed.place.Place == nil {
		return err
	}
	byTenant := map[string][]string{}
	for name, err := range viewed.place.names(ctx, "", viewed.shredded) {
		if err != nil {
			return err
		}
		if key := (keys.Record{Name: name}); key.Fork() == "" {
			byTenant[key.TenantName()] = append(byTenant[key.TenantName()], name)
		}
	}
	copies := map[string][]entry{} // of the names that have keys and a plain copy, the earliest first
	add := func(name string, all []entry) {
		if byTenant[name] != nil && slices.ContainsFunc(all, func(e entry) bool { return !e.manifest().Encrypted() }) {
			copies[name] = all
		}
	}
	for name, all := range v.kept.byName {
		add(name, all)
	}
	for e, err := range v.tenants(ctx, v.snapshot, "") {
		if ruined(err) { // the workers report that
			break
		} else if err != nil {
			return err
		}
		add(e.Name, append(slices.Clip(v.kept.byName[e.Name]), entry{row{Name: e.Name}, e.head}))
	}
	var mu sync.Mutex
	return parallel.Each(namesAtOnce, slices.Sorted(maps.Keys(copies)), func(name string) error {
		var found []keys.Record
		for _, record := range byTenant[name] {
			key, err := viewed.place.find(ctx, record)
			if err != nil && !destroyed(err) { // likewise
				return err
			}
			found = append(found, key)
		}
		mu.Lock()
		defer mu.Unlock()
		r.upholdKeysOf(name, copies[name][len(copies[name])-1], found)
		return nil
	})
}

// upholdKeysOf takes a name's latest copy, and the keys of all its tenants.
func (r *restoration) upholdKeysOf(name string, last entry, all []keys.Record) {
	m := last.manifest()
	all = slices.DeleteFunc(all, func(key keys.Record) bool {
		return key.Tenant != last.head.Tenant && !key.At.After(time.UnixMicro(m.Began()))
	})
	if slices.ContainsFunc(all, func(key keys.Record) bool { return key.Shredded }) {
		r.shredded = append(r.shredded, name)
		return
	}
	if m.Encrypted() || !last.DeletedAt.IsZero() {
		return
	}
	order := cluster.OwnKey{Tenant: last.head.Tenant.String()}
	for _, key := range all {
		if its := key.Tenant == last.head.Tenant; key.Own && (its || key.Converted && order.KMS == "") {
			order.KMS, order.Namesakes = key.KMS, !its
		}
	}
	if order.KMS != "" {
		r.record.AwaitKey(name, order)
	}
}
