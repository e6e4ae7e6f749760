package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/base/parallel"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/worker/keys"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/tenant/deleted"
	"paddock/internal/worker/tenant/tags"
)

// After storage has lost something, the place may have the last copy of a tag that is still to be kept. That the cluster lacks it
// then proves nothing. So runs keep such a copy, and prunes spare it, until the tag's time has passed or the operator has waived it.

// A tagJudge says which tags of the place's copies are still to be kept, by one cluster record.
type tagJudge struct {
	place  Place
	record *cluster.Record
	now    time.Time
}

// kept returns a copy's tags that have no end, or one that is to come. They lack their digests. A table that is destroyed has none left.
func (j tagJudge) kept(ctx context.Context, e entry) ([]tags.Tag, error) {
	t, _ := tags.Of(deleted.NameIn(e.Name), e.head, j.record) // with unreadable settings, only its group's are unknown
	t.Deleted, t.DeletedAt, t.OnlyTags = deleted.IsKey(e.Name), e.DeletedAt, e.OnlyTags
	table, err := tags.Read(ctx, pagefile.Uncached(e.reader(j.place, newSmallFiles())), e.manifest().Tags)
	if destroyed(err) || errors.Is(err, pagefile.ErrCorrupt) || errors.Is(err, storage.ErrNoFile) {
		table, err = tags.Table{}, nil
	}
	return slices.DeleteFunc(t.Tags(table, j.now), func(tag tags.Tag) bool { return tag.Lost || !tag.Until.IsZero() && !tag.Binding(j.now) }), err
}

// keptIn is kept for what can be read of a copy in a snapshot. The groups' tags are those that the snapshot knows, which the cluster may have lost.
func (j tagJudge) keptIn(s *Snapshot) (func(context.Context, entry) ([]tags.Tag, error), error) {
	then, err := recordOf(s.Cluster)
	if err != nil {
		return nil, err
	}
	j.record = j.record.WithTagsOf(then)
	return func(ctx context.Context, e entry) ([]tags.Tag, error) {
		all, err := j.kept(ctx, e)
		return slices.DeleteFunc(all, func(tag tags.Tag) bool { return !s.has(tagged{e, tags.Tenant{Deleted: deleted.IsKey(e.Name)}, tag}) }), err
	}, nil
}

// lacking returns those of some tags of was that no later copy of its tenant has.
func (j tagJudge) lacking(ctx context.Context, was entry, some []tags.Tag, later ...entry) ([]tags.Tag, error) {
	for _, is := range later {
		if len(some) == 0 || is.head.Tenant != was.head.Tenant {
			continue
		}
		has, err := j.kept(ctx, is)
		if err != nil {
			return some, err
		}
		some = slices.DeleteFunc(some, func(tag tags.Tag) bool {
			return slices.ContainsFunc(has, func(other tags.Tag) bool { // one that is sealed anew may lack commits
				return other.ID == tag.ID && !other.Until.Before(tag.Until) && (!tag.Sealed() || other.Sealed() && other.Proof.TXID == tag.Proof.TXID)
			})
		})
	}
	return some, nil
}

// lost returns the tags that was must still keep, and that the copy is lacks. It leaves out the needless ones.
func (j tagJudge) lost(ctx context.Context, is, was entry, needless func(tags.Tag) bool) ([]tags.Tag, error) {
	all, err := j.kept(ctx, was)
	if err != nil {
		return nil, err
	}
	return j.lacking(ctx, was, slices.DeleteFunc(all, needless), is)
}

// dropsTags says whether the copy is lacks a sealed tag that was must still keep. In doubt it does.
// Only the cluster record says whether a group's tag with no end has been deleted, so those are left to the snapshots.
func (a *auditor) dropsTags(ctx context.Context, is, was entry) bool {
	if table := was.manifest().Tags.Table; table == (pagefile.Block{}) || table == is.manifest().Tags.Table {
		return false
	}
	lost, err := tagJudge{a.place, new(cluster.Record), time.Now()}.lost(ctx, is, was, func(tag tags.Tag) bool { return tag.Group && tag.Until.IsZero() })
	return err != nil || len(lost) > 0
}

// fate returns what has become of a name's tenants.
func (c *Cluster) fate(ctx context.Context, name string) (api.Fate, error) {
	fate, err := get[api.Fate](ctx, c, namePath(name)+"/fate")
	if api.CodeOf(err) == api.NotFound { // release 0.6.0 has no such call, and then nothing is given up
		err = nil
	}
	return fate, err
}

// unwaived returns those of a copy's tags that the cluster hasn't given up by right, though it lacks them. With no cluster that is all.
func (c *Cluster) unwaived(ctx context.Context, was entry, lacked []tags.Tag) ([]tags.Tag, error) {
	if c == nil || len(lacked) == 0 {
		return lacked, nil
	}
	fate, err := c.fate(ctx, deleted.NameIn(was.Name))
	its := fate.Tenants[was.head.Tenant.String()]
	return slices.DeleteFunc(lacked, func(tag tags.Tag) bool {
		return its != "" && !fate.MayHaveLost || its == api.FateEnded && endless(tag) && !tag.Group && !was.Revived || waived(fate.Waivers, tag)
	}), err
}

func waived(w api.Waivers, tag tags.Tag) bool {
	removed := func(r api.RemovedTag) bool { return r.ID == uint64(tag.ID) && (r.Purged || endless(tag)) }
	return slices.ContainsFunc(w.Removed, removed) || tag.Created.Before(w.Tags[tag.Name]) || tag.Created.Before(w.All) || endless(tag) && tag.Created.Before(w.Endless)
}

// copiesOf returns the live and the deleted tenants of a name that the snapshot has, the earliest first.
func (s *Snapshot) copiesOf(ctx context.Context, place Place, name string) ([]entry, error) {
	all, err := s.namesakes(ctx, place, name)
	if err != nil {
		return nil, err
	}
	live, err := s.find(ctx, place, name)
	if errors.Is(err, errNotListed) {
		return all, nil
	}
	return append(all, live), err
}

// doubtedTags returns the groups' tags of a snapshot that the record has since lost, for all their tenants or for some.
// No copy is set aside for those, since they need be in no tenant's table.
func (j tagJudge) doubtedTags(s *Snapshot) (doubted []cluster.GroupTag, _ error) {
	then, err := recordOf(s.Cluster)
	if err != nil {
		return nil, err
	}
	for group, its := range j.record.WithTagsOf(then).Tags {
		for _, g := range its {
			if now := j.record.Tag(group, g.Name); now == nil || now.ID != g.ID || now.Until.Before(g.Until) || !slices.Equal(now.Lacking, g.Lacking) {
				doubted = append(doubted, g)
			}
		}
	}
	return doubted, nil
}

// lastTagIn returns a tag of which an aside or a snapshot has the last copy, as TENANT@TAG, or "". It is called for the latest snapshot first.
func (p *pruning) lastTagIn(ctx context.Context, id string) (string, error) {
	s, err := loadSnapshot(ctx, p.place, snapshotKey(id))
	if err != nil {
		return "", err
	}
	judge := tagJudge{p.place, p.record, p.now}
	if tag, err := p.unkeptTagIn(ctx, judge, s); tag != "" || err != nil {
		return tag, err
	}
	doubted, err := judge.doubtedTags(s)
	doubted = slices.DeleteFunc(doubted, func(g cluster.GroupTag) bool {
		return !s.follows(g) || slices.ContainsFunc(p.spared, func(later cluster.GroupTag) bool { return later.ID == g.ID && slices.Equal(later.Lacking, g.Lacking) })
	})
	if err != nil || s.Aside == nil && len(doubted) == 0 {
		return "", err
	}
	keptBy, err := judge.keptIn(s)
	if err != nil {
		return "", err
	}
	var last atomic.Pointer[string]
	visit := func(ctx context.Context, was entry) error {
		if last.Load() != nil {
			return nil
		}
		lost, err := keptBy(ctx, was)
		lost = slices.DeleteFunc(lost, func(tag tags.Tag) bool {
			return s.Aside == nil && !slices.ContainsFunc(doubted, func(g cluster.GroupTag) bool { return g.ID == tag.ID })
		})
		if err != nil || len(lost) == 0 {
			return err
		}
		later, err := p.newest.copiesOf(ctx, p.place, deleted.NameIn(was.Name))
		if err != nil {
			return fmt.Errorf("%w: %s", errNotWhole, err.Error())
		}
		if lost, err = judge.lacking(ctx, was, lost, later...); err == nil {
			lost, err = p.cluster.unwaived(ctx, was, lost)
		}
		if err == nil && len(lost) > 0 {
			last.Store(new(deleted.NameIn(was.Name) + api.MomentSeparator + lost[0].Name))
		}
		return err
	}
	err = cmp.Or(each(ctx, s.tenants(ctx, p.place), visit), each(ctx, s.Kept.entries(ctx, p.place), visit))
	if last.Load() == nil {
		return "", err
	}
	if s.Aside == nil && len(s.Missed)+len(s.Unkept) == 0 { // so earlier ones have no more of those tags
		p.spared = append(p.spared, doubted...)
	}
	return *last.Load(), nil
}

// A tenantTag tells one tenant's tag from all others.
type tenantTag struct {
	tenant lease.TenantID
	tag    cluster.TagID
}

// unkeptTagIn is [pruning.lastTagIn] for the deleted tenants that the last run couldn't read. The cluster still keeps those,
// so their deletion gives up no tag.
func (p *pruning) unkeptTagIn(ctx context.Context, judge tagJudge, s *Snapshot) (last string, _ error) {
	for _, name := range p.newest.Unkept {
		copies, err := s.copiesOf(ctx, p.place, name)
		if err != nil {
			return "", err
		}
		later, err := p.newest.copiesOf(ctx, p.place, name)
		if err != nil {
			return "", fmt.Errorf("%w: %s", errNotWhole, err.Error())
		}
		for _, was := range copies {
			keptBy, err := judge.keptIn(s)
			if err != nil {
				return "", err
			}
			lost, err := keptBy(ctx, was)
			if err == nil {
				lost, err = judge.lacking(ctx, was, lost, later...)
			}
			if err != nil {
				return "", err
			}
			for _, tag := range lost {
				if its := (tenantTag{was.head.Tenant, tag.ID}); !slices.Contains(p.unkept, its) {
					p.unkept, last = append(p.unkept, its), name+api.MomentSeparator+tag.Name
				}
			}
		}
	}
	return last, nil
}

// stillNeeded returns the place's copy of a key that has been shredded, if that opens a tag which storage had lost. The shred
// wasn't asked about that one. Otherwise it returns none.
func (c keyCopier) stillNeeded(ctx context.Context, p keyPlace, shred keys.Record) (none keys.Record, _ error) {
	key, err := p.find(ctx, shred.Name)
	if destroyed(err) || err == nil && !key.Live() {
		return none, nil
	} else if err != nil {
		return none, err
	}
	source, err := c.cluster.describe(ctx, "follow/cluster")
	if err != nil {
		return none, err
	}
	name := shred.TenantName()
	record, err := recordOf(source)
	if err != nil || !record.MayHaveLost(name) {
		return none, err
	}
	judge := tagJudge{c.data, record, source.Time}
	states, err := judge.lastStatesOf(ctx, name)
	if err != nil {
		return none, err
	}
	for _, s := range states {
		keptBy, err := judge.keptIn(s)
		if err != nil {
			return none, err
		}
		copies, err := s.copiesOf(ctx, c.data, name)
		if err != nil && !destroyed(err) {
			return none, err
		}
		for _, e := range slices.DeleteFunc(copies, func(e entry) bool { return e.keyName(name) != shred.Name }) {
			lost, err := keptBy(ctx, e)
			if err == nil {
				lost, err = c.cluster.unwaived(ctx, e, slices.DeleteFunc(lost, endless))
			}
			if err != nil {
				return none, err
			} else if len(lost) > 0 {
				return key, nil
			}
		}
	}
	return none, nil
}

// endless says whether a tag is of those that a purge or a shred needn't name.
func endless(tag tags.Tag) bool { return tag.Until.IsZero() }

// lastStatesOf returns the states of the place that may have the last copy of one of a name's tags.
func (j tagJudge) lastStatesOf(ctx context.Context, name string) ([]*Snapshot, error) {
	found, err := surveyPlace(ctx, j.place) // first, since a copy is set aside before it leaves
	if err != nil {
		return nil, err
	}
	asides, err := asideIDs(ctx, j.place)
	if err != nil {
		return nil, err
	}
	states, err := parallel.TryMap(ctx, namesAtOnce, slices.Concat(found.ids, asides), func(ctx context.Context, id string) (*Snapshot, error) {
		s, err := loadSnapshot(ctx, j.place, snapshotKey(id))
		if destroyed(err) {
			return nil, nil
		} else if err != nil || slices.Contains(s.Aside, name) {
			return s, err
		}
		if doubted, err := j.doubtedTags(s); err != nil || s.Aside == nil && len(doubted) > 0 {
			return s, err
		}
		return nil, nil
	})
	return append(slices.DeleteFunc(states, func(s *Snapshot) bool { return s == nil }), found.newest), err
}
