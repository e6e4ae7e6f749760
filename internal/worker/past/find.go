// Package past serves read-only names, such as acme@2026-12. It works on any worker, takes no lease, and wakes no tenant.
//
// A [Finder] turns a name into a [Moment], from storage and, for the last few commits of an open tenant, its writer's log.
// A [Server] keeps the moments that are in use open, and runs clients' SQL on them.
package past

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/timing"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/worker/convert"
	"paddock/internal/worker/feed/commits"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/record"
	"paddock/internal/worker/tenant/deleted"
	"paddock/internal/worker/tenant/history"
	"paddock/internal/worker/tenant/migrate"
	"paddock/internal/worker/tenant/tags"
)

// Records is the part of [cluster.Records] that this package needs.
type Records interface {
	Current() *cluster.Record
	Refresh(context.Context) (*cluster.Record, error)
}

// A Finder is safe for concurrent use.
type Finder struct {
	Pages     *pages.Cache
	Storage   storage.Storage
	Records   Records
	Converter convert.Converter
	// Tail is [commits.History.Whole].
	Tail func(ctx context.Context, name string) (*commits.Tail, error)
	// Plan returns a group's migrations.
	Plan func(group string) *migrate.Plan
}

// A Moment is one content that a tenant has had.
type Moment struct {
	history.Source
	history.Place
}

// Open returns its pages, read-only. The caller closes them.
func (m Moment) Open(ctx context.Context) (*pages.DB, error) { return m.Source.Open(ctx, m.Place) }

func noTenant(name string) error {
	return api.Errorf(api.TenantNotFound, "there is no tenant %q", name)
}

// live returns the tenant that has a name, with only what is committed. known, unless it is the zero Head, is a settled one.
func (f *Finder) live(ctx context.Context, name string, known lease.Head) (s history.Source, err error) {
	if known.Lease == 0 {
		if known, err = storage.SettledHead(ctx, f.Storage, name); errors.Is(err, storage.ErrUnsettled) {
			return f.whole(ctx, name)
		} else if err != nil {
			return s, err
		}
	}
	if s.Cache, s.Head = f.Pages, known; known.Exists() {
		s.Tenant, err = tags.Of(name, known, f.Records.Current())
	}
	return s, err
}

// whole is live with every commit so far.
func (f *Finder) whole(ctx context.Context, name string) (s history.Source, _ error) {
	tail, err := f.Tail(ctx, name)
	if err != nil {
		return s, err
	}
	s.Cache = f.Pages
	s.Tenant, err = tags.Of(name, tail.Head, f.Records.Current())
	for _, r := range tail.Records {
		s.Records = append(s.Records, r.Bytes)
		if decoded, _ := record.Outline(r.Bytes); decoded.Settings != nil { // the tail has been through that
			s.Settings = *decoded.Settings
		}
	}
	return s, err
}

// namesakes returns the deleted tenants that had the name of a head, the latest first.
func (f *Finder) namesakes(ctx context.Context, name string, head lease.Head) (all []history.Source, _ error) {
	if head.Lease == 0 || head.Exists() && head.Born == 1 {
		return nil, nil
	}
	kept, err := deleted.Collect(ctx, f.Storage, name, f.Pages.Clock().Latest())
	for _, k := range slices.Backward(kept) {
		if k.Head.Tenant == head.Tenant && head.Exists() { // it has been deleted meanwhile, or storage has gone back
			continue
		}
		t, unread := history.OfDeleted(k, f.Records.Current())
		all, err = append(all, history.Source{Tenant: t, Cache: f.Pages}), cmp.Or(err, unread)
	}
	return all, err
}

// A Tagged is one tag of one tenant.
type Tagged struct {
	history.Source
	Tag tags.Tag
}

// Tags returns the tags of all the tenants that have or had a name, the earliest first. It misses no tag from before the call.
func (f *Finder) Tags(ctx context.Context, name string) ([]Tagged, error) {
	if _, err := f.Records.Refresh(ctx); err != nil {
		return nil, err
	}
	return f.tags(ctx, name, lease.TenantID{})
}

// Sources returns the tenants that have or had a name, the latest first. It leaves out all but the live one if it is given an id.
func (f *Finder) Sources(ctx context.Context, name string, only lease.TenantID) (sources []history.Source, _ error) {
	live, err := f.live(ctx, name, lease.Head{})
	if err == nil && only == (lease.TenantID{}) {
		sources, err = f.namesakes(ctx, name, live.Head)
	}
	if live.Head.Exists() && (only == lease.TenantID{} || only == live.Head.Tenant) {
		sources = slices.Insert(sources, 0, live) // if storage has gone back, two may seem to have been there at a group's tag
	}
	if err != nil || len(sources) == 0 {
		return nil, cmp.Or(err, noTenant(name))
	}
	return sources, nil
}

func (f *Finder) tags(ctx context.Context, name string, only lease.TenantID) (all []Tagged, _ error) {
	sources, err := f.Sources(ctx, name, only)
	if err != nil {
		return nil, err
	}
	for _, s := range sources {
		its, err := s.AllTags(ctx)
		if err != nil {
			return nil, err
		}
		for _, tag := range its {
			all = append(all, Tagged{s, tag})
		}
	}
	slices.SortStableFunc(all, func(a, b Tagged) int { return a.Tag.Time.Compare(b.Tag.Time) })
	return all, nil
}

// Named returns the one of a name's tags that another name stands for.
func Named(all []Tagged, tenant, name string) (Tagged, error) {
	return tags.Resolve(all, tenant, name, func(t Tagged) (tags.Tenant, tags.Tag) { return t.Tenant, t.Tag })
}

// Find returns the moment of a read-only name. Only a tag reaches a deleted tenant, and none does if an id is given.
func (f *Finder) Find(ctx context.Context, name string, at api.Point, only lease.TenantID) (Moment, error) {
	point, err := history.PointOf(at, 0)
	switch {
	case err != nil:
		return Moment{}, err
	case point.Tag != "":
		return f.findTag(ctx, name, point.Tag, only)
	case point.TXID == nil:
		if err := point.Await(ctx, f.Pages.Clock()); err != nil {
			return Moment{}, err
		}
		if err := history.AwaitSettled(ctx, f.Pages.Clock(), point.Time); err != nil {
			return Moment{}, err
		}
	}
	s, err := f.live(ctx, name, lease.Head{})
	for asked := false; ; asked = true {
		if err != nil || !s.Head.Exists() || only != (lease.TenantID{}) && only != s.Head.Tenant {
			return Moment{}, cmp.Or(err, noTenant(name))
		}
		if complete := asked || s.Head.Cold(); complete || !s.Beyond(point) {
			if place, err := s.Locate(ctx, point); complete || api.CodeOf(err) != api.OutOfRange { // a refusal names the last commit too
				return Moment{s, place}, err
			}
		}
		s, err = f.whole(ctx, name)
	}
}

func (f *Finder) findTag(ctx context.Context, name, tag string, only lease.TenantID) (Moment, error) {
	for refreshed := false; ; {
		passed := f.Pages.Clock().Passed()
		all, err := f.tags(ctx, name, only)
		if err != nil {
			return Moment{}, err
		}
		t, err := Named(all, name, tag)
		switch {
		case err != nil && !refreshed: // this worker may not have heard of it yet
			_, err = f.Records.Refresh(ctx)
			refreshed = true
		case err == nil && (t.Tag.Sealed() || !t.Tag.Time.Add(history.Settling).After(passed)):
			return f.locate(ctx, t)
		case err == nil:
			err = history.AwaitSettled(ctx, f.Pages.Clock(), t.Tag.Time)
		}
		if err != nil {
			return Moment{}, err
		}
	}
}

var errChanged = errors.New("the tenant or its tag was removed while that was being looked for")

// locate takes a tag that is sealed, or whose time had settled before its tenant's head was read.
func (f *Finder) locate(ctx context.Context, t Tagged) (Moment, error) {
	if !t.Tag.Sealed() && !t.Head.Cold() && t.Beyond(history.Point{Time: t.Tag.Time}) {
		s, err := f.whole(ctx, t.Name)
		if api.CodeOf(err) == api.TenantNotFound || err == nil && s.Head.Tenant != t.Head.Tenant {
			err = errChanged
		}
		if err != nil {
			return Moment{}, err
		}
		var found bool
		if t, found, err = tagOf(ctx, s, t.Tag.ID); !found {
			return Moment{}, cmp.Or(err, errChanged)
		}
	}
	place, err := t.LocateTag(ctx, t.Tag)
	return Moment{t.Source, place}, err
}

func tagOf(ctx context.Context, s history.Source, id cluster.TagID) (_ Tagged, found bool, _ error) {
	all, err := s.AllTags(ctx)
	if i := slices.IndexFunc(all, func(tag tags.Tag) bool { return tag.ID == id }); i >= 0 && err == nil {
		return Tagged{s, all[i]}, true, nil
	}
	return Tagged{}, false, err
}

// Export returns an answer that is a moment's SQLite file. For a sealed tag, that is the file of its proof.
func (f *Finder) Export(ctx context.Context, name string, at api.Point) (call.Answer, error) {
	opening, cancel := context.WithTimeout(ctx, timing.Hold)
	defer cancel()
	if at.AtTag != "" { // this worker may have missed the news of a tag's end, or of another of its name
		if _, err := f.Records.Refresh(opening); err != nil {
			return call.Answer{}, unavailable(err)
		}
	}
	m, err := f.Find(opening, name, at, lease.TenantID{})
	if err != nil {
		return call.Answer{}, unavailable(err)
	}
	plan, latest := f.Plan(m.Settings.Group), m.Source
	if !m.Tag.Sealed() { // or else it has its list
		if latest, err = f.latest(opening, m); err != nil {
			return call.Answer{}, unavailable(err)
		}
	}
	replaying, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	db, err := m.Open(replaying)
	if err != nil {
		return call.Answer{}, unavailable(err)
	}
	content := db.Snapshot()
	release := func() {
		content.Release()
		db.Close()
	}
	file, err := latest.Export(ctx, f.Converter, content, m.Place, plan, latest.Progress(plan, m.Place, api.HeldFork))
	if err != nil {
		release()
		return call.Answer{}, unavailable(err)
	}
	return call.Answer{TXID: m.TXID, Rest: func(w io.Writer) error {
		defer release()
		_, err := io.Copy(w, file.Open())
		return err
	}}, nil
}

// unavailable is for the error of a call that changes nothing, and so is never in doubt.
func unavailable(err error) error {
	if code := api.CodeOf(err); err != nil && (code == "" || code == api.OutcomeUnknown) {
		return api.Errorf(api.Unavailable, "%v", err)
	}
	return err
}
