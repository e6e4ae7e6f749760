package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// A dated snapshot has the day on which it was taken. Its id may be later, after a clock that was ahead.
type dated struct{ id, day string }

func dateAll(ctx context.Context, place Place) (all []dated, _ error) {
	ids, err := IDs(ctx, place)
	for _, id := range ids {
		taken, _ := time.Parse(idLayout, id)                                        // it has been parsed before
		if s, err := loadSnapshot(ctx, place, snapshotsFolder+"/"+id); err == nil { // it is read again if it is kept
			taken = s.Time
		} else if !errors.Is(err, errDamaged) && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		all = append(all, dated{id, taken.UTC().Format(time.DateOnly)})
	}
	return all, err
}

// kept returns the latest snapshot, and the last one of each of so many earlier days that have any.
// Days are counted and not dated, so neither a wrong clock nor a long pause costs every old snapshot.
func kept(all []dated, days int) (keep []dated) {
	for _, s := range slices.Backward(all) {
		if len(keep) == 0 || len(keep) <= days && s.day != keep[len(keep)-1].day {
			keep = append(keep, s)
		}
	}
	return keep
}

// due says whether a day before the latest snapshot's has one too many.
func due(all []dated, days int) bool {
	keep := kept(all, days)
	return slices.ContainsFunc(all, func(s dated) bool { return s.day != keep[0].day && !slices.Contains(keep, s) })
}

// PruneIfDue prunes about once a day, since that reads every index that is kept.
func PruneIfDue(ctx context.Context, place Place, days int) error {
	all, err := dateAll(ctx, place)
	if err == nil && due(all, days) {
		_, err = prune(ctx, place, kept(all, days))
	}
	return err
}

// Prune deletes all snapshots but the latest and one for each of so many days before it, and then
// whatever runs have written that those don't need. It returns how many objects it deleted.
func Prune(ctx context.Context, place Place, days int) (deleted int, _ error) {
	all, err := dateAll(ctx, place)
	if err != nil || len(all) == 0 {
		return 0, err
	}
	return prune(ctx, place, kept(all, days))
}

func prune(ctx context.Context, place Place, keep []dated) (deleted int, _ error) {
	needed, err := neededBy(ctx, place, keep)
	if err != nil {
		return 0, err
	}
	for _, folder := range []string{snapshotsFolder, partsFolder, filesFolder} { // so that no snapshot outlives its files
		var group errgroup.Group
		group.SetLimit(namesAtOnce)
		err := place.List(ctx, folder, func(key string) error {
			// A run with a later id may be under way. One with an earlier id can no longer succeed.
			if run, ours := runOf(key); ours && run <= keep[0].id && !needed.has(key) {
				deleted++
				group.Go(func() error { return place.Delete(ctx, key) })
			}
			return ctx.Err()
		})
		if err := errors.Join(err, group.Wait()); err != nil {
			return deleted, err
		}
	}
	return deleted, nil
}

// neededBy returns the keys that the snapshots need. It fails unless the place has all of the first's,
// since the others may then be all that is left of a tenant.
func neededBy(ctx context.Context, place Place, keep []dated) (keySet, error) {
	present, err := contents(ctx, place)
	if err != nil {
		return nil, err
	}
	needed := keySet{}
	for i, d := range keep {
		key := snapshotsFolder + "/" + d.id
		s, err := loadSnapshot(ctx, place, key)
		if err != nil {
			return nil, err
		}
		needed.add(key)
		unread := slices.DeleteFunc(slices.Concat(s.Tenants, s.Templates), func(p part) bool {
			return needed.has(p.key()) || i > 0 && !present.has(p.key())
		})
		for _, p := range unread {
			needed.add(p.key())
		}
		for e, err := range unread.entries(ctx, place) {
			if err != nil {
				return nil, err
			}
			for _, f := range e.Files {
				if needed.add(e.fileKey(f)); i == 0 && !present.has(e.fileKey(f)) {
					return nil, fmt.Errorf("nothing is pruned, since the latest snapshot has lost a file of %s: run a backup first", e.Name)
				}
			}
		}
	}
	return needed, nil
}
