package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"paddock/internal/base/parallel"
	"paddock/internal/storage/s3"
)

// This file deals with objects that the place has lost, or refuses to give. Whoever finds that a tip needs one deletes that tip's claim.
// Its follower then starts again, from what is left.

// ruined says whether an error shows that no snapshot may count on an object.
func ruined(err error) bool { return destroyed(err) || errors.Is(err, s3.ErrRefused) }

// destroyed says whether an error shows that an object is lost or damaged. Unlike one that is refused, it won't come back.
func destroyed(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, errDamaged) || errors.Is(err, s3.ErrShort)
}

// hasAll fails unless the entries can be read, and the place has their files.
func (h holdings) hasAll(all ...iter.Seq2[entry, error]) error {
	for _, some := range all {
		for e, err := range some {
			if err != nil {
				return err
			}
			if i := slices.IndexFunc(e.Files, func(f file) bool { return !h.hasFile(e, f) }); i >= 0 {
				return fmt.Errorf("%s, of %s: %w", e.fileKey(e.Files[i]), e.Name, fs.ErrNotExist)
			}
		}
	}
	return nil
}

// filesIn returns those of the entry's files that the place has.
func (e entry) filesIn(ctx context.Context, place Place) (left []file, _ error) {
	for _, f := range e.Files {
		if size, err := place.Probe(ctx, e.fileKey(f)); err == nil && sizeFits(size, f.Size) {
			left = append(left, f)
		} else if err != nil && !ruined(err) {
			return nil, err
		}
	}
	return left, nil
}

// ruinedTips returns those of a snapshot's tips that lead to anything lost, each with the reason. It passes over the
// tenants whose files a follower is about to look for.
func ruinedTips(ctx context.Context, place Place, s *Snapshot, present holdings) (map[*tip]error, error) {
	found := map[*tip]error{}
	for _, t := range s.Tips {
		own := filter(merge((&source{place: place}).layers(ctx, t.Layers, "")), func(p piece) bool {
			return s.owner(p.Name) == t && (p.Checked || !slices.Contains(t.Missed, p.Name))
		})
		if err := present.hasAll(entries(own), t.Templates.entries(ctx, place)); ruined(err) {
			found[t] = err
		} else if err != nil {
			return nil, err
		}
	}
	return found, nil
}

// loseDamaged reads the parts of some indexes, and takes those that are damaged for lost. No probe shows that.
func (c *copier) loseDamaged(ctx context.Context, all ...index) error {
	parts := c.remaining(slices.Concat(all...))
	damaged, err := parallel.TryMap(ctx, namesAtOnce, parts, func(ctx context.Context, p part) (bool, error) {
		_, err := p.read(ctx, c.place)
		if destroyed(err) {
			c.log.Warn("the place has a damaged part of an index, whose names are copied again", "error", err)
			return true, nil
		}
		return false, err
	})
	for i := 0; i < len(damaged) && err == nil; i++ {
		if damaged[i] {
			delete(c.present, xxh3.HashString(parts[i].key()))
		}
	}
	return err
}

// remaining returns an index without the parts that the place has lost, so that their names are copied afresh.
func (c *copier) remaining(x index) index {
	return slices.DeleteFunc(slices.Clone(x), func(part part) bool { return c.lost(part.key()) })
}

// salvage returns a snapshot with only those of its tenants' parts and layers that can be built on. If that isn't all, it has no time.
func (c *copier) salvage(ctx context.Context, s Snapshot) (*Snapshot, error) {
	if left := c.remaining(s.Tenants); len(left) < len(s.Tenants) {
		s.Tenants, s.Time = left, time.Time{}
	}
	s.Tips = slices.Clone(s.Tips)
	for i, t := range s.Tips {
		n, err := c.soundLayers(ctx, t.Layers)
		if ruined(err) {
			s.Tips[i], s.Time = &tip{claim: t.claim, Layers: t.Layers[:n]}, time.Time{}
		} else if err != nil {
			return nil, err
		}
	}
	return &s, nil
}

// soundLayers counts those before the first that can't be read.
func (c *copier) soundLayers(ctx context.Context, layers []*layer) (int, error) {
	for n, all := range (&source{place: c.place}).layers(ctx, layers, "") {
		for _, err := range all {
			if err != nil {
				return n, err
			}
		}
	}
	return len(layers), nil
}

// inheritRemains is [follower.inherit] for a place that has lost something. That is copied again, and no earlier mark counts.
func (f *follower) inheritRemains(ctx context.Context, s *Snapshot, templatesVerified bool) (err error) {
	f.log.Warn("the place has lost part of the backup, which will be copied again")
	if _, err := newPlaceID(ctx, f.place); err != nil {
		return err
	}
	if f.present, err = contents(ctx, f.place, f.log); err != nil {
		return err
	}
	defer func() { f.present = nil }() // it lacks what is stored from now on
	if err := f.loseDamaged(ctx, s.Tenants, s.Templates, s.Kept); err != nil {
		return err
	}
	if s, err = f.salvage(ctx, *s); err != nil {
		return err
	}
	if err := f.present.hasAll(s.Templates.entries(ctx, f.place)); ruined(err) {
		s.Templates, s.Time = nil, time.Time{}
	} else if err != nil {
		return err
	}
	f.tracker = newTracker()
	return f.inherit(ctx, s, templatesVerified)
}

// resignIf makes the next round start the follower again, if one of its tip's layers gave an error that won't pass.
func (f *follower) resignIf(ctx context.Context, err error) {
	if ruined(err) {
		_ = f.place.Delete(ctx, f.key()) // or else the error comes again
	}
}
