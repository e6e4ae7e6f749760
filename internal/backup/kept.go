package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"slices"
	"sync"
	"time"

	"paddock/api"
	"paddock/internal/base/crypt"
	"paddock/internal/base/lease"
	"paddock/internal/base/parallel"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/tenant/deleted"
	"paddock/internal/worker/tenant/history"
	"paddock/internal/worker/tenant/tags"
)

// This file has what tags and legal holds ask of a backup. A live tenant's tags are among its files.

// copyKept gives a snapshot the deleted tenants that the cluster keeps for their tags or for a legal hold. Their rows go
// by the names of their records. It builds on the snapshot's present index of them.
func (c *copier) copyKept(ctx context.Context, s *Snapshot, of scope) error {
	base := slices.DeleteFunc(slices.Clone(s.Kept), func(p part) bool { return c.lost(p.key()) })
	listing, err := c.keptNames(ctx, of, base)
	if err != nil {
		return err
	}
	next, stop := iter.Pull2(base.entries(ctx, c.place))
	defer stop()
	earlier, p := cursor{next: next}, newPass(c, s, base)
	s.Kept, s.Unkept = nil, nil
	var open []row
	for page, err := range listing {
		var rows []row
		if err == nil && len(page) > 0 {
			rows, err = p.updateKept(ctx, page, &earlier)
		}
		for i := 0; i < len(rows) && err == nil; i++ {
			if open = append(open, rows[i]); endsPart(rows[i].Name) {
				err, open = p.addPart(ctx, open, &s.Kept), nil
			}
		}
		if err != nil {
			return err
		}
	}
	return p.addPart(ctx, open, &s.Kept)
}

// copyKeptBeside is copyKept for a snapshot of what followers have copied.
func copyKeptBeside(ctx context.Context, cluster *Cluster, place Place, s *Snapshot, log *slog.Logger) (err error) {
	c := newCopier(cluster, place, log)
	if len(s.Kept) > 0 {
		if c.present, err = contents(ctx, place, log); err != nil {
			return err
		}
	}
	if c.takeTemplates(ctx, s.Templates, s.verified()) != nil { // whoever judges the snapshot finds that
		return ctx.Err()
	}
	err = c.copyKept(ctx, s, scope{})
	s.Templates = c.templates.all()
	return err
}

func (p *pass) updateKept(ctx context.Context, page []api.Stored, earlier *cursor) ([]row, error) {
	taken, err := earlier.takeThrough(page[len(page)-1].Name)
	if err != nil {
		return nil, err
	}
	had := map[string]entry{}
	for _, e := range taken {
		had[e.Name] = e
	}
	rows := make([]row, len(page))
	var mu sync.Mutex
	err = parallel.Times(ctx, namesAtOnce, len(page), func(ctx context.Context, i int) error {
		listed, err := newEntry(row{Name: page[i].Name, Head: page[i].Head})
		was := had[listed.Name]
		if was.head.Tenant != listed.head.Tenant {
			was = entry{}
		}
		if rows[i] = was.row; err != nil || p.unchanged(was, listed) {
			return err
		}
		e, err := p.captureKept(ctx, listed, was)
		switch {
		case err == nil || errors.Is(err, errPartlyKept):
			rows[i] = e.row
		case api.CodeOf(err) == api.NotFound && p.cluster.hasDropped(ctx, listed):
			rows[i], err = row{}, nil
		}
		if err == nil {
			return nil
		}
		p.log.Error("a deleted tenant's tags can't be backed up", "tenant", deleted.NameIn(listed.Name), "error", err)
		mu.Lock()
		defer mu.Unlock()
		p.next.Unkept = append(p.next.Unkept, deleted.NameIn(listed.Name))
		return p.blame(ctx, err)
	})
	return slices.DeleteFunc(rows, func(r row) bool { return r.Name == "" }), err
}

var errPartlyKept = errors.New("some of its history or its tags can't be read")

func keptPath(e entry) string {
	return namePath(deleted.NameIn(e.Name)) + "/deleted/" + e.head.Tenant.String() + "?kept=true"
}

// hasDropped says whether a deleted tenant has been purged, or its last tag has ended.
func (c *Cluster) hasDropped(ctx context.Context, e entry) bool {
	_, err := get[api.Stored](ctx, c, keptPath(e))
	return api.CodeOf(err) == api.NotFound
}

func (p *pass) captureKept(ctx context.Context, listed, was entry) (entry, error) {
	c := p.newCapture(deleted.NameIn(listed.Name), p.next.ID, was, func(ctx context.Context) (api.StoredTail, error) {
		return get[api.StoredTail](ctx, p.cluster, keptPath(listed))
	})
	e, err := c.complete(ctx)
	if e.Name = listed.Name; err == nil && c.gap != nil {
		err = fmt.Errorf("%w: %w", errPartlyKept, c.gap)
	}
	return e, err
}

// KeptTenants returns how many deleted tenants the snapshot has for their tags, or for a legal hold.
func (s *Snapshot) KeptTenants() int { return s.Kept.names() }

// namesakes returns the deleted tenants of a name that the snapshot keeps, the earliest first.
func (s *Snapshot) namesakes(ctx context.Context, place Place, name string) (all []entry, _ error) {
	prefix := deleted.Prefix + name + "."
	for e, err := range entries((&source{place: place}).index(ctx, s.Kept, prefix)) {
		if err != nil || deleted.NameIn(e.Name) != name {
			return all, err
		}
		all = append(all, e)
	}
	return all, nil
}

// source returns an entry that is open, as package history takes it.
func (r *Reader) source(e entry) (s history.Source, err error) {
	s.Cache = r.cache
	s.Tenant, err = tags.Of(deleted.NameIn(e.Name), e.head, r.record)
	s.Deleted, s.DeletedAt, s.OnlyTags = deleted.IsKey(e.Name), e.DeletedAt, e.OnlyTags
	// A backup keeps whatever it has. But it has a pending tag only if the copy has all commits up to that.
	s.Keeping.Retention, s.Keeping.Ended = cluster.Forever, nil
	s.Keeping.Tags = slices.DeleteFunc(slices.Clone(s.Keeping.Tags), func(g cluster.GroupTag) bool { return !s.Deleted && !r.snapshot.reaches(e, g) })
	return s, err
}

// reaches says whether a copy has every commit that a group's tag stands for.
func (s *Snapshot) reaches(e entry, g cluster.GroupTag) bool {
	_, missed := slices.BinarySearch(s.Missed, e.Name)
	return e.asOf().After(g.Time) || !missed && s.Aside == nil && s.follows(g)
}

// follows says whether the snapshot was begun after a group's tag had been made. That call returns [history.Settling] after its time.
func (s *Snapshot) follows(g cluster.GroupTag) bool {
	return s.Time.After(g.Time.Add(history.Settling / 2))
}

// A tagged is one tag of one copy.
type tagged struct {
	entry entry
	tag   tags.Tag
	about api.Tag
}

func (r *Reader) tagsOf(ctx context.Context, name string) (all []tagged, _ error) {
	copies, err := r.snapshot.namesakes(ctx, r.place, name)
	if err != nil {
		return nil, err
	}
	live, err := r.snapshot.find(ctx, r.place, name)
	switch {
	case err == nil:
		copies = append(copies, live)
	case !errors.Is(err, errNotListed):
		return nil, err
	case len(copies) == 0:
		return nil, elsewhere(ctx, r.place, name, err)
	}
	for _, e := range slices.Backward(copies) {
		s, err := r.source(e)
		if err != nil {
			return nil, err
		}
		var key *crypt.Key
		if s.Manifest.Tags.Table != (pagefile.Block{}) {
			if key, err = r.cache.Key(ctx, e.Name, e.head); err != nil {
				return nil, err
			}
		}
		table, err := tags.Read(ctx, pagefile.UncachedWith(e.reader(r.place, newSmallFiles()), key), s.Manifest.Tags)
		if err != nil {
			return nil, err
		}
		for _, tag := range s.Tags(table, time.Time{}) {
			all = append(all, tagged{e, tag, s.Describe(tag)})
		}
	}
	slices.SortStableFunc(all, func(a, b tagged) int { return a.tag.Time.Compare(b.tag.Time) })
	return all, nil
}

// Tags lists those that the snapshot has of the tenants that have or had a name.
func (r *Reader) Tags(ctx context.Context, name string) (api.TagList, error) {
	all, err := r.tagsOf(ctx, name)
	list := api.TagList{Tags: []api.Tag{}}
	for _, t := range all {
		list.Tags = append(list.Tags, t.about)
	}
	return list, err
}

func (r *Reader) findTag(ctx context.Context, tenant, name string) (tagged, error) {
	all, err := r.tagsOf(ctx, tenant)
	if err != nil {
		return tagged{}, err
	}
	return tags.Pick(all, tenant, name, func(t tagged) tags.Tag { return t.tag })
}

// judgeTags compares the images of a copy's tags with their checksums, but for those that an earlier copy has passed with.
func judgeTags(ctx context.Context, read pagefile.ReadFunc, now, passed pagefile.Tags) error {
	if now.Table == passed.Table {
		return nil
	}
	table, err := pagefile.Uncached(read).TagTable(ctx, now)
	known, _ := pagefile.Uncached(read).TagTable(ctx, passed) // or else all are checked again
	verifier, last := pagefile.NewVerifier(read), pagefile.Block{}
	for _, k := range table.Catalogs {
		if slices.Contains(known.Catalogs, k) {
			last = k
			continue
		}
		if err == nil {
			err = verifier.Trust(ctx, last)
		}
		if last = (pagefile.Block{}); err == nil {
			err = verifier.Verify(ctx, k, false)
		}
	}
	return err
}

// restoredCluster returns what a new cluster is to adopt. A group's tag stays only as far as the copies can stand for it,
// since it would otherwise name other content than it did.
func (v *View) restoredCluster(ctx context.Context, cut Cut) (api.StoredCluster, error) {
	s, stored := v.snapshot, v.snapshot.Cluster
	var record cluster.Record
	if json.Unmarshal(stored.Record, &record) != nil || len(record.Tags) == 0 {
		return stored, nil //nolint:nilerr // the workers refuse a record that can't be read
	}
	var missed []entry
	for _, name := range s.Missed {
		e, err := v.find(ctx, s, name)
		if err != nil && !errors.Is(err, errNotListed) && !ruined(err) {
			return stored, err
		}
		e.Name = name
		missed = append(missed, e)
	}
	left, err := v.leftBehind(ctx, cut, &record)
	unknown := len(s.Unkept) // nothing says which tags those have
	if err != nil {          // which must not keep the live tenants from coming back
		unknown += max(s.KeptTenants(), 1)
	}
	for group, its := range record.Tags {
		its = slices.DeleteFunc(its, func(g cluster.GroupTag) bool { return !s.follows(g) })
		for i := range its {
			its[i].LeftBehind += left[its[i].ID] + unknown
			for _, e := range missed {
				if !storage.IsTemplate(e.Name) && !s.reaches(e, its[i]) {
					its[i].Lacking = append(its[i].Lacking, e.Name)
				}
			}
			its[i].Lacking = slices.Compact(slices.Sorted(slices.Values(its[i].Lacking)))
		}
		if record.Tags[group] = its; len(its) == 0 {
			delete(record.Tags, group)
		}
	}
	stored.Record, err = json.Marshal(record)
	return stored, err
}

// leftBehind counts the deleted tenants that each group's tag covers.
func (v *View) leftBehind(ctx context.Context, cut Cut, record *cluster.Record) (map[cluster.TagID]int, error) {
	counts, seen := map[cluster.TagID]int{}, map[lease.TenantID]bool{}
	count := func(e entry, deletedAt time.Time) {
		t, _ := tags.Of(deleted.NameIn(e.Name), e.head, record) // one whose head can't be read has no tag that could be
		t.DeletedAt, seen[e.head.Tenant] = deletedAt, true
		for _, tag := range t.Tags(tags.Table{}, time.Time{}) {
			counts[tag.ID]++
		}
	}
	for e, err := range v.snapshot.Kept.entries(ctx, v.place) {
		if err != nil {
			return counts, err
		}
		count(e, e.DeletedAt)
	}
	if len(cut.Tips) == 0 {
		return counts, nil
	}
	// Followers have only set aside those that were deleted after the last snapshot.
	since, _ := time.Parse(idLayout, cut.Base) // or else there is none
	asides, unread := Asides(ctx, v.place)
	for _, aside := range slices.Backward(asides) {
		for i := 0; i < len(aside.Aside) && !aside.Time.Before(since); i++ {
			e, err := aside.find(ctx, v.place, aside.Aside[i])
			if err != nil {
				return counts, err
			}
			live, err := v.find(ctx, v.snapshot, e.Name)
			if err != nil && !errors.Is(err, errNotListed) {
				return counts, err
			}
			if live.head.Tenant != e.head.Tenant && !seen[e.head.Tenant] {
				count(e, aside.Time)
			}
		}
	}
	return counts, unread
}

// legalHolds returns those that the cluster had when a snapshot was made.
func (s *Snapshot) legalHolds() (map[string]*api.LegalHold, error) {
	var record struct {
		LegalHolds map[string]*api.LegalHold `json:"legal_holds"`
	}
	if len(s.Cluster.Record) == 0 {
		return nil, nil
	}
	err := json.Unmarshal(s.Cluster.Record, &record)
	return record.LegalHolds, err
}

// heldIn returns the name of a tenant under a legal hold of which a snapshot may have something that later ones lack, or "".
// Those that follow the hold have nothing of the kind, since the cluster keeps everything from then on.
func heldIn(ctx context.Context, place Place, id string, holds map[string]*api.LegalHold) (string, error) {
	if len(holds) == 0 {
		return "", nil
	}
	s, err := loadSnapshot(ctx, place, snapshotKey(id))
	if err != nil {
		return "", err
	}
	for name, hold := range holds {
		if s.Aside != nil && !slices.Contains(s.Aside, name) || s.Aside == nil && s.Time.After(hold.Since) {
			continue
		}
		_, err := s.find(ctx, place, name)
		if !errors.Is(err, errNotListed) {
			return name, err
		}
		if kept, err := s.namesakes(ctx, place, name); err != nil || len(kept) > 0 {
			return name, err
		}
	}
	return "", nil
}

// recordOf returns an empty record for a place that has none yet.
func recordOf(c api.StoredCluster) (*cluster.Record, error) {
	record := new(cluster.Record)
	if len(c.Record) == 0 {
		return record, nil
	}
	return record, json.Unmarshal(c.Record, record)
}
