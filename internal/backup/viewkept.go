package backup

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"math"
	"slices"

	"paddock/internal/base/lease"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/restore"
	"paddock/internal/worker/tenant/deleted"
)

// This file gives the restore of a cluster the deleted tenants that are kept.

// viewedKept has all of them in memory, since their index isn't in the order of their names. The zero value has none.
type viewedKept struct {
	names  []string
	byName map[string][]entry // the earliest first
}

func (v *View) loadKept(ctx context.Context) (kept viewedKept, _ error) {
	kept.byName = map[string][]entry{}
	for e, err := range v.snapshot.Kept.entries(ctx, v.place) {
		if err != nil {
			return viewedKept{}, err
		}
		e.Name = deleted.NameIn(e.Name)
		kept.byName[e.Name] = append(kept.byName[e.Name], e)
	}
	kept.names = slices.Sorted(maps.Keys(kept.byName))
	return kept, nil
}

// before returns a lease after all that wrote a deleted tenant's files.
func (e entry) before() lease.Number {
	last := e.head.Born
	for _, f := range e.Files {
		last = max(last, pagefile.WrittenBy(f.Name))
	}
	return last + 1
}

// restorable returns those of a name that can be put beneath it, with the live tenant if there is one. Files are told apart by
// their leases, and a tenant of a history that storage has lost may have used the same ones.
func (k viewedKept) restorable(name string, live entry) (all []entry) {
	next := cmp.Or(live.head.Born, math.MaxUint64)
	for _, e := range slices.Backward(k.byName[name]) {
		if e.before() <= next {
			all, next = slices.Insert(all, 0, e), e.head.Born
		}
	}
	return all
}

// withKept returns all that the backup has of a name, given its live tenant, which may be none.
func (v *View) withKept(ctx context.Context, name string, live entry) (f restore.Found, _ error) {
	f = restore.Found{Name: name, Head: lease.Head{Deleted: true}}
	if live.Name != "" {
		f = v.found(live)
	}
	for _, e := range v.kept.restorable(name, live) {
		e, err := v.redirected(ctx, e)
		if err != nil {
			return f, err
		}
		k := v.found(e)
		k.Lagging, k.Deletion = nil, &restore.Deletion{At: e.DeletedAt, OnlyTags: e.OnlyTags, Revived: e.Revived, Before: e.before()}
		f.Kept = append(f.Kept, k)
	}
	return f, nil
}

// amongKept yields the names that follow one, with their live tenants from all, and their deleted ones.
func (v *View) amongKept(ctx context.Context, after string, all iter.Seq2[entry, error]) iter.Seq2[restore.Found, error] {
	return func(yield func(restore.Found, error) bool) {
		first, _ := slices.BinarySearch(v.kept.names, after+"\x00")
		names := v.kept.names[first:]
		give := func(name string, live entry) bool {
			f, err := v.withKept(ctx, name, live)
			return yield(f, v.explain(err)) && err == nil
		}
		for e, err := range all {
			if err == nil {
				e, err = v.redirected(ctx, e)
			}
			if err != nil {
				yield(v.found(e), v.explain(err))
				return
			}
			for ; len(names) > 0 && names[0] <= e.Name; names = names[1:] {
				if names[0] < e.Name && !give(names[0], entry{}) {
					return
				}
			}
			if !give(e.Name, e) {
				return
			}
		}
		for ; len(names) > 0 && give(names[0], entry{}); names = names[1:] {
			continue
		}
	}
}
