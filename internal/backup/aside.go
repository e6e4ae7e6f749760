package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/api"
	"paddock/internal/worker/tenant/migrate"
	"paddock/internal/worker/tenant/settings"
)

// Only a prune takes commits out of reach. So before a run or a follower drops a tenant's copy, or replaces it with one that
// doesn't continue it, it sets that copy aside. An aside is a snapshot of only such copies. Nothing is ever built on one.

// setAside stores copies as one aside, or as several if some have the same name, of which the later then get the later ids. Their files and their templates are in the place.
// A copy may have taken migrations since the place was as then. So it gets the present record, unless that has lost its group, or has lost or changed any of its migrations.
func (c *copier) setAside(ctx context.Context, run string, then Snapshot, copies []entry) error {
	if len(copies) == 0 {
		return nil
	}
	now, err := c.cluster.describe(ctx, "follow/cluster")
	if err := cmp.Or(err, sameCluster(cmp.Or(then.Cluster.Storage, now.Storage), now)); err != nil {
		return err
	}
	was, is := plansOf(then.Cluster), plansOf(now)
	var outlived, current []entry
	for _, e := range copies {
		settings, _ := settings.Read(e.head.Settings) // or else no record helps
		if was, is := was[settings.Group], is[settings.Group]; was != nil && !extends(is, was, settings.Migration) {
			outlived = append(outlived, e)
		} else {
			current = append(current, e)
		}
	}
	earlier := then.Cluster
	earlier.Time = now.Time
	digits := int(rand.Int32())
	return errors.Join(c.storeAsides(ctx, run, digits, earlier, outlived, then.until), c.storeAsides(ctx, run, digits+len(outlived), now, current, then.until))
}

// ofNoCopy returns a snapshot that has only a cluster's record, and so speaks for no copy at any time.
func ofNoCopy(c api.StoredCluster) Snapshot {
	c.Time = time.Time{}
	return Snapshot{Cluster: c}
}

// extends says whether a plan, which may be nil, begins with the SQL of an earlier one, or with amendments of it that a copy has taken.
func extends(is, was *migrate.Plan, at migrate.Progress) bool {
	return is != nil && len(is.Steps) >= len(was.Steps) &&
		slices.EqualFunc(is.Steps[:len(was.Steps)], was.Steps, func(a, b migrate.Step) bool { return a.SQL == b.SQL || at.TookAmended(a) })
}

func (c *copier) storeAsides(ctx context.Context, run string, digits int, then api.StoredCluster, copies []entry, until func(entry) time.Time) error {
	var asides [][]entry
	counts := map[string]int{}
	for _, e := range copies {
		if counts[e.Name] == len(asides) {
			asides = append(asides, nil)
		}
		asides[counts[e.Name]] = append(asides[counts[e.Name]], e)
		counts[e.Name]++
	}
	for i, some := range asides {
		if err := c.storeAside(ctx, run, fmt.Sprintf("%s-%08x", run, digits+i), then, some, until); err != nil {
			return err
		}
	}
	return nil
}

func (c *copier) storeAside(ctx context.Context, run, id string, then api.StoredCluster, copies []entry, until func(entry) time.Time) error {
	slices.SortFunc(copies, func(a, b entry) int { return strings.Compare(a.Name, b.Name) })
	t := &tip{Format: format, claim: claim{Share: Share{Parts: 1}}, Run: run, Tenants: len(copies), Time: until(copies[0])}
	s := &Snapshot{Format: format, ID: id, Time: then.Time.UTC(), Cluster: then, Templates: c.templates.all(), Tips: []*tip{t}}
	for _, e := range copies {
		s.Aside, t.Bytes = append(s.Aside, e.Name), t.Bytes+e.bytes()
		if whole := until(e); whole.Before(t.Time) {
			t.Time = whole
		}
	}
	l, err := writeLayer(ctx, c.place, run, func(yield func(piece, error) bool) {
		for _, e := range copies {
			if !yield(e.piece(), nil) {
				return
			}
		}
	})
	if err != nil {
		return err
	}
	t.Layers = []*layer{l}
	if err := save(ctx, c.place, snapshotKey(s.ID), hold{Cut: s.Cut(), Snapshot: s}); err != nil {
		return err
	}
	c.log.Info("set aside the copies of tenants that were deleted, have gone back, or have lost recent history", "snapshot", s.ID, "tenants", len(copies), "first", copies[0].Name)
	return nil
}

// asideIDs returns those of the place, the oldest first.
func asideIDs(ctx context.Context, place Place) (ids []string, _ error) {
	err := place.List(ctx, restoresFolder, func(key string, _ Tier) error {
		if id, ok := asideOf(key); ok && asideID.MatchString(id) {
			ids = append(ids, id)
		}
		return nil
	})
	slices.Sort(ids)
	return ids, err
}

// Asides returns the snapshots of copies that were set aside, the oldest first, without their cluster records.
// After an error it has all that could be read.
func Asides(ctx context.Context, place Place) ([]*Snapshot, error) {
	ids, err := asideIDs(ctx, place)
	all := make([]*Snapshot, len(ids))
	var loading errgroup.Group
	loading.SetLimit(namesAtOnce)
	for i, id := range ids {
		loading.Go(func() error {
			s, err := loadSnapshot(ctx, place, snapshotKey(id))
			if err == nil {
				all[i], s.Cluster.Record = s, nil
			} else if !errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("can't read snapshot %s: %w", id, err)
			}
			return nil
		})
	}
	err = errors.Join(err, loading.Wait())
	return slices.DeleteFunc(all, func(s *Snapshot) bool { return s == nil }), err
}

// elsewhere adds to the refusal of a name how to get at the last copy that the place has of it, if it finds one.
func elsewhere(ctx context.Context, place Place, name string, refusal error) error {
	found := ""
	asides, _ := Asides(ctx, place) // this is only advice
	for _, s := range asides {
		if slices.Contains(s.Aside, name) {
			found = s.ID
		}
	}
	ids, _ := IDs(ctx, place)
	for i := len(ids) - 1; i >= 0 && ids[i] > found; i-- {
		if s, err := loadSnapshot(ctx, place, snapshotKey(ids[i])); err == nil {
			if _, err := s.find(ctx, place, name); err == nil {
				found = s.ID
			}
		}
	}
	if found == "" {
		return refusal
	}
	if s, err := loadSnapshot(ctx, place, snapshotKey(found)); err == nil {
		e, _ := s.find(ctx, place, name)
		if key, _ := newKeyReader(place).recordOf(ctx, e); key.Shredded {
			return fmt.Errorf("%w: it was shredded at %s", refusal, key.At.UTC().Format(time.RFC3339))
		}
	}
	return fmt.Errorf("%w, but the place still has a copy: run the same command with --snapshot %s", refusal, found)
}
