package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/base/crypt"
	"paddock/internal/base/parallel"
	"paddock/internal/cluster"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/tenant/deleted"
	"paddock/internal/worker/tenant/history"
	"paddock/internal/worker/tenant/tags"
)

// This file has what tags and legal holds ask of a backup. A live tenant's tags are among its files.

// A keptIndex has the deleted tenants that the cluster keeps for their tags or for a legal hold. Their rows go by the names of their records.
type keptIndex struct {
	Kept index `json:"kept,omitempty"`
	// Unkept has the names of those that couldn't be read.
	Unkept []string `json:"unkept,omitempty"`
	// KeptAt is when their listing began, and KeptFor has the groups' tags of then. Release 0.6.0 noted neither.
	KeptAt  time.Time       `json:"kept_at,omitzero"`
	KeptFor []cluster.TagID `json:"kept_for,omitempty"`
}

// listedAt notes the cluster as it was before the listing.
func (k *keptIndex) listedAt(now time.Time, record *cluster.Record) {
	k.KeptAt, k.KeptFor = now, nil
	for _, its := range record.Tags {
		for _, g := range its {
			k.KeptFor = append(k.KeptFor, g.ID)
		}
	}
	slices.Sort(k.KeptFor)
}

// datedKept returns the snapshot's index. One from release 0.6.0 is taken to be as of the snapshot.
func (s *Snapshot) datedKept() keptIndex {
	k := s.keptIndex
	if record, err := recordOf(s.Cluster); k.KeptAt.IsZero() && err == nil {
		k.listedAt(s.Time, record)
	}
	return k
}

// A keptPass brings a [keptIndex] up to date.
type keptPass struct {
	*pass
	record *cluster.Record
	now    time.Time
	// live returns a snapshot that has the live tenants.
	live func() (*Snapshot, error)
}

// copyKept builds on the snapshot's present index of the deleted tenants.
func (c *copier) copyKept(ctx context.Context, s *Snapshot, of scope, live func() (*Snapshot, error)) error {
	source, err := c.cluster.describe(ctx, "follow/cluster")
	if err != nil {
		return err
	}
	base := slices.DeleteFunc(slices.Clone(s.Kept), func(p part) bool { return c.lost(p.key()) })
	p := keptPass{pass: newPass(c, s, base), now: source.Time, live: live}
	if p.record, err = recordOf(source); err != nil {
		return err
	}
	listing, err := c.keptNames(ctx, of, base)
	if err != nil {
		return err
	}
	next, stop := iter.Pull2(base.entries(ctx, c.place))
	defer stop()
	earlier := cursor{next: next}
	s.keptIndex = keptIndex{}
	s.listedAt(source.Time, p.record)
	var open []row
	for page, err := range listing {
		var rows []row
		if err == nil {
			rows, err = p.update(ctx, page, &earlier)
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
	return cmp.Or(p.addPart(ctx, open, &s.Kept), c.setAside(ctx, s.ID, ofNoCopy(source), p.dropped))
}

// copyKeptBeside is copyKept for a snapshot of what followers have copied.
func copyKeptBeside(ctx context.Context, cluster *Cluster, place Place, s *Snapshot, inspect inspection, log *slog.Logger) (err error) {
	c := newCopier(cluster, place, log)
	if len(s.Kept) > 0 {
		if c.present, err = inspect(ctx, place, log); err != nil {
			return err
		}
		if err := c.loseDamaged(ctx, s.Kept); err != nil {
			return err
		}
	}
	if c.takeTemplates(ctx, s.Templates, s.verified()) != nil { // whoever judges the snapshot finds that
		return ctx.Err()
	}
	err = c.copyKept(ctx, s, scope{}, s.itself)
	s.Templates = c.templates.all()
	return err
}

func (s *Snapshot) itself() (*Snapshot, error) { return s, nil }

// update returns the rows for a page of the listing, with those of the earlier ones up to there that must stay though it lacks them.
func (p keptPass) update(ctx context.Context, page []api.Stored, earlier *cursor) ([]row, error) {
	last := ""
	if len(page) > 0 {
		last = page[len(page)-1].Name
	}
	taken, err := earlier.takeThrough(last)
	if err != nil {
		return nil, err
	}
	had, listed := map[string]entry{}, map[string]*api.Stored{}
	for _, e := range taken {
		had[e.Name], listed[e.Name] = e, nil
	}
	for i := range page {
		listed[page[i].Name] = &page[i]
	}
	rows, err := parallel.TryMap(ctx, namesAtOnce, slices.Sorted(maps.Keys(listed)), func(ctx context.Context, key string) (row, error) {
		is, err := p.copyOf(ctx, listed[key], had[key])
		if err == nil {
			return is, nil
		}
		p.log.Error("a deleted tenant's tags can't be backed up", "tenant", deleted.NameIn(key), "error", err)
		p.mu.Lock()
		p.next.Unkept = append(p.next.Unkept, deleted.NameIn(key))
		p.mu.Unlock()
		return is, p.blame(ctx, err)
	})
	return slices.DeleteFunc(rows, func(r row) bool { return r.Name == "" }), err
}

// copyOf returns what is to follow was, even with an error. Either of the two may be none, and so may the result.
func (p keptPass) copyOf(ctx context.Context, stored *api.Stored, was entry) (row, error) {
	switch {
	case stored == nil:
		return p.unlisted(ctx, was)
	case stored.Head == nil:
		return was.row, errors.New("its record is damaged")
	}
	listed, err := newEntry(row{Name: stored.Name, Head: stored.Head})
	base := was
	if was.head.Tenant != listed.head.Tenant {
		base = entry{}
	}
	if err != nil || p.unchanged(base, listed) && base.Revived == stored.Revived {
		return was.row, err
	}
	is, err := p.captureKept(ctx, listed, base)
	switch {
	case api.CodeOf(err) == api.NotFound && api.CodeOf(p.cluster.askKept(ctx, listed)) == api.NotFound:
		return p.unlisted(ctx, was)
	case err != nil && !errors.Is(err, errPartlyKept):
		return was.row, err
	}
	p.follow(ctx, was, is)
	return is.row, err
}

// follow sets a copy aside, if storage may have gone back, and the one that takes its place lacks tags, or commits that a legal hold keeps.
func (p keptPass) follow(ctx context.Context, was, is entry) {
	name := deleted.NameIn(was.Name)
	if name != "" && p.record.MayHaveLost(name) && (p.auditor.dropsTags(ctx, is, was) || p.record.LegalHolds[name] != nil && !was.OnlyTags && p.auditor.drops(ctx, is, was)) {
		was.Name = name
		p.drop(was)
	}
}

// unlisted lets a copy go only if the cluster has given that tenant up by right, or if it has nothing that must be kept.
func (p keptPass) unlisted(ctx context.Context, was entry) (row, error) {
	if was.Name == "" {
		return row{}, nil
	}
	name := deleted.NameIn(was.Name)
	s, err := p.live()
	var live entry
	if err == nil {
		live, err = s.find(ctx, p.place, name)
	}
	if err != nil && !errors.Is(err, errNotListed) {
		return was.row, err
	}
	lost, err := tagJudge{p.place, p.record, p.now}.lost(ctx, live, was, func(tag tags.Tag) bool { return endless(tag) && !tag.Group && !was.Revived })
	if err == nil {
		lost, err = p.cluster.unwaived(ctx, was, lost)
	}
	if alive := live.head.Tenant == was.head.Tenant; err != nil {
		return was.row, err
	} else if len(lost) == 0 && (alive || p.record.LegalHolds[name] == nil) {
		if alive {
			p.follow(ctx, was, live)
		}
		return row{}, nil
	}
	switch refusal := p.cluster.askKept(ctx, was); {
	case api.CodeOf(refusal) == api.NotFound && !p.record.MayHaveLost(name):
		return row{}, nil
	case api.CodeOf(refusal) != api.NotFound && api.CodeOf(refusal) != api.OutOfRange: // with no error, the listing has only come too early
		return was.row, refusal
	}
	if _, said := p.lastCopies.LoadOrStore(was.head.Tenant, true); !said {
		p.log.Warn("storage has lost a deleted tenant that is still to be kept, so the backup keeps the last copy", "tenant", name, "tags", len(lost))
	}
	return was.row, nil
}

var errPartlyKept = errors.New("some of its history or its tags can't be read")

func keptPath(e entry) string {
	return namePath(deleted.NameIn(e.Name)) + "/deleted/" + e.head.Tenant.String() + "?kept=true"
}

// askKept returns NOT_FOUND if a deleted tenant has been purged, or nothing keeps it any more, and OUT_OF_RANGE if storage has lost it.
func (c *Cluster) askKept(ctx context.Context, e entry) error {
	_, err := get[api.Stored](ctx, c, keptPath(e))
	return err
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
	s.Keeping.Retention = cluster.Forever // a backup keeps whatever it has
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
	owner tags.Tenant
	tag   tags.Tag
}

// has says whether a tag can be read. A pending one can only if the copy has all commits up to it.
func (s *Snapshot) has(t tagged) bool {
	return t.tag.Sealed() || t.owner.Deleted || s.reaches(t.entry, cluster.GroupTag{Time: t.tag.Time})
}

func (r *Reader) tagsOf(ctx context.Context, name string) (all []tagged, _ error) {
	copies, err := r.snapshot.copiesOf(ctx, r.place, name)
	if err != nil {
		return nil, err
	}
	if len(copies) == 0 {
		return nil, elsewhere(ctx, r.place, name, fmt.Errorf("%s: %w", name, errNotListed))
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
		for _, tag := range s.Rows(table, r.snapshot.Time) {
			all = append(all, tagged{e, s.Tenant, tag})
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
		if r.snapshot.has(t) {
			list.Tags = append(list.Tags, t.owner.Describe(t.tag))
		}
	}
	return list, err
}

// findTag takes a name as the cluster did at the snapshot's time.
func (r *Reader) findTag(ctx context.Context, tenant, name string) (tagged, error) {
	all, err := r.tagsOf(ctx, tenant)
	if err != nil {
		return tagged{}, err
	}
	found, err := tags.Resolve(all, tenant, name, func(t tagged) (tags.Tenant, tags.Tag) { return t.owner, t.tag })
	if err == nil && !r.snapshot.has(found) {
		err = api.Errorf(api.OutOfRange, "%s has no tag %s in this snapshot, since its copy may lack commits from before that", tenant, name)
	}
	return found, err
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

// heldIn returns the name of a tenant under a legal hold of which a snapshot may have something that later ones lack, or "".
// One that follows the hold has nothing of the kind, since the cluster keeps everything from then on, unless the name has had a loss since.
func heldIn(ctx context.Context, place Place, id string, record *cluster.Record) (string, error) {
	if len(record.LegalHolds) == 0 {
		return "", nil
	}
	s, err := loadSnapshot(ctx, place, snapshotKey(id))
	if err != nil {
		return "", err
	}
	then, err := recordOf(s.Cluster)
	if err != nil {
		return "", err
	}
	for name, hold := range record.LegalHolds {
		if s.Aside != nil && !slices.Contains(s.Aside, name) || s.Aside == nil && s.Time.After(hold.Since) && then.Era(name) == record.Era(name) {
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
