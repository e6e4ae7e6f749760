package backup

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
)

// Due says whether the latest snapshot is the first of its day. Pruning reads the whole place, so a
// backup that runs often does it only then.
func Due(ids []string) bool {
	n := len(ids)
	return n > 1 && !sameDay(ids[n-1], ids[n-2])
}

func sameDay(a, b string) bool { return a[:len("20060102")] == b[:len("20060102")] }

// kept returns the latest snapshot, and the last one of each of so many earlier days that have any.
// Days are counted and not dated, so neither a wrong clock nor a long pause costs every old snapshot.
func kept(ids []string, days int) (keep []string) {
	for _, id := range slices.Backward(ids) {
		if len(keep) == 0 || len(keep) <= days && !sameDay(id, keep[len(keep)-1]) {
			keep = append(keep, id)
		}
	}
	return keep
}

// Prune deletes all snapshots but the latest and one for each of so many days before it, and then
// whatever those don't need. It returns how many objects it deleted.
func Prune(ctx context.Context, place Place, days int) (deleted int, _ error) {
	ids, err := IDs(ctx, place)
	if err != nil || len(ids) == 0 {
		return 0, err
	}
	keep := kept(ids, days)
	needed, err := neededBy(ctx, place, keep)
	if err != nil {
		return 0, err
	}
	// What was written after the latest snapshot may belong to a pass that is under way.
	var cutoff time.Time
	if err := place.List(ctx, snapshotsFolder, func(key string, written time.Time) error {
		if key == snapshotsFolder+"/"+keep[0] {
			cutoff = written
		}
		return nil
	}); err != nil {
		return 0, err
	}
	for _, folder := range []string{snapshotsFolder, partsFolder, filesFolder} { // so that no snapshot outlives its files
		var group errgroup.Group
		group.SetLimit(namesAtOnce)
		err := place.List(ctx, folder, func(key string, written time.Time) error {
			dropped := folder == snapshotsFolder && key < snapshotsFolder+"/"+keep[0]
			if !needed[xxh3.HashString(key)] && (dropped || written.Before(cutoff)) {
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

// neededBy returns the hashes of the keys that the snapshots need, and those of an interrupted pass.
func neededBy(ctx context.Context, place Place, ids []string) (map[uint64]bool, error) {
	keys := []string{progressKey}
	for _, id := range ids {
		keys = append(keys, snapshotsFolder+"/"+id)
	}
	needed, read := map[uint64]bool{}, map[string]bool{}
	for _, key := range keys {
		s, err := loadSnapshot(ctx, place, key)
		if key == progressKey && errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		needed[xxh3.HashString(key)] = true
		unread := slices.DeleteFunc(slices.Concat(s.Tenants, s.Templates), func(p part) bool { return read[p.Hash] })
		for _, p := range unread {
			needed[xxh3.HashString(p.key())], read[p.Hash] = true, true
		}
		for e, err := range unread.entries(ctx, place) {
			if err != nil {
				return nil, err
			}
			for _, file := range e.Files {
				needed[xxh3.HashString(e.fileKey(file.Name))] = true
			}
		}
	}
	return needed, nil
}
