package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/worker/keys"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/tenant/deleted"
	"paddock/internal/worker/tenant/tags"
)

// After storage has lost something, the place may have the last copy of a tag that is still to be kept. That the cluster lacks it
// then proves nothing. So runs keep such a copy, and prunes spare it, until the tag's time has passed or the operator has waived it.

// outlines returns a copy's tags, without their digests. A table that is destroyed has none left to keep.
func (e entry) outlines(ctx context.Context, place Place, record *cluster.Record, now time.Time) ([]tags.Tag, error) {
	t, _ := tags.Of(deleted.NameIn(e.Name), e.head, record) // with unreadable settings, only its group's are unknown
	t.Deleted, t.DeletedAt, t.OnlyTags = deleted.IsKey(e.Name), e.DeletedAt, e.OnlyTags
	table, err := tags.Read(ctx, pagefile.Uncached(e.reader(place, newSmallFiles())), e.manifest().Tags)
	if destroyed(err) || errors.Is(err, pagefile.ErrCorrupt) || errors.Is(err, storage.ErrNoFile) {
		table, err = tags.Table{}, nil
	}
	return t.Tags(table, now), err
}

// lostTags returns the names of the tags that was must still keep, and that no later copy of its tenant has.
func lostTags(ctx context.Context, place Place, record *cluster.Record, now time.Time, was entry, later ...entry) (names []string, _ error) {
	lost, err := was.outlines(ctx, place, record, now)
	lost = slices.DeleteFunc(lost, func(tag tags.Tag) bool {
		return !tag.Binding(now) || !tag.Sealed() && !deleted.IsKey(was.Name) || record.Waives(deleted.NameIn(was.Name), tag.Name, tag.Created)
	})
	for _, is := range later {
		if err != nil || len(lost) == 0 || is.head.Tenant != was.head.Tenant {
			continue
		}
		var has []tags.Tag
		has, err = is.outlines(ctx, place, record, now)
		lost = slices.DeleteFunc(lost, func(tag tags.Tag) bool {
			return slices.ContainsFunc(has, func(other tags.Tag) bool { // one that is sealed anew may lack commits
				return other.ID == tag.ID && !other.Lost && (!tag.Sealed() || other.Sealed() && other.Proof.TXID == tag.Proof.TXID && !other.Until.Before(tag.Until))
			})
		})
	}
	for _, tag := range lost {
		names = append(names, tag.Name)
	}
	return names, err
}

// dropsTags says whether the copy is lacks a sealed tag that was must still keep. In doubt it does.
func (a *auditor) dropsTags(ctx context.Context, is, was entry) bool {
	if table := was.manifest().Tags.Table; table == (pagefile.Block{}) || table == is.manifest().Tags.Table {
		return false
	}
	lost, err := lostTags(ctx, a.place, new(cluster.Record), time.Now(), was, is)
	return err != nil || len(lost) > 0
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

// lastTagIn returns a tag of which an aside has the last copy, as TENANT@TAG, or "".
func (p *pruning) lastTagIn(ctx context.Context, id string) (string, error) {
	if len(p.record.Losses) == 0 {
		return "", nil
	}
	s, err := loadSnapshot(ctx, p.place, snapshotKey(id))
	if err != nil {
		return "", err
	}
	for was, err := range s.tenants(ctx, p.place) {
		if err != nil {
			return "", err
		}
		if !p.record.MayHaveLost(was.Name) || was.manifest().Tags.Table == (pagefile.Block{}) {
			continue
		}
		later, err := p.newest.copiesOf(ctx, p.place, was.Name)
		if err != nil {
			return "", fmt.Errorf("%w: %s", errNotWhole, err.Error())
		}
		if lost, err := lostTags(ctx, p.place, p.record, p.now, was, later...); err != nil {
			return "", err
		} else if len(lost) > 0 {
			return was.Name + api.MomentSeparator + lost[0], nil
		}
	}
	return "", nil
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
	found, err := surveyPlace(ctx, c.data) // first, since a copy is set aside before it leaves
	if err != nil {
		return none, err
	}
	states, err := Asides(ctx, c.data)
	if err != nil && !destroyed(err) {
		return none, err
	}
	states = slices.DeleteFunc(states, func(s *Snapshot) bool { return !slices.Contains(s.Aside, name) })
	for _, s := range append(states, found.newest) {
		copies, err := s.copiesOf(ctx, c.data, name)
		if err != nil && !destroyed(err) {
			return none, err
		}
		for _, e := range copies {
			if e.keyName(name) != shred.Name {
				continue
			}
			if lost, err := lostTags(ctx, c.data, record, source.Time, e); err != nil {
				return none, err
			} else if len(lost) > 0 {
				return key, nil
			}
		}
	}
	return none, nil
}
