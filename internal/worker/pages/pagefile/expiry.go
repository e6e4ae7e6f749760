package pagefile

import (
	"context"
	"fmt"
	"slices"
	"time"

	"paddock/internal/base/clock"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

// Search returns the last retained checkpoint for which after is false, or the oldest if there is
// none, and the checkpoint that follows it. next is the zero Link if found is the latest.
func (b Blocks) Search(ctx context.Context, m Manifest, after func(Link) bool) (found, next Link, err error) {
	beyond := func(l Link) bool { return l.Number > m.Oldest.Number && after(l) }
	if !beyond(m.Latest) {
		return m.Latest, Link{}, nil
	}
	for next = m.Latest; ; {
		c, err := b.Catalog(ctx, next.Catalog)
		if err != nil {
			return Link{}, Link{}, err
		}
		if len(c.Back) == 0 || c.Back[0].Number != next.Number-1 {
			return Link{}, Link{}, fmt.Errorf("%w: checkpoint %d doesn't lead to the one before", ErrCorrupt, next.Number)
		}
		if !beyond(c.Back[0]) {
			return c.Back[0], next, nil
		}
		for _, l := range c.Back {
			if !beyond(l) {
				break
			}
			next = l
		}
	}
}

// ExpiresAt returns when [Files.Expire] is next worth calling, in Unix seconds, or 0 if there is no
// history to expire. It waits somewhat longer than the retention, so that files go in batches.
func (m Manifest) ExpiresAt(retention time.Duration) int64 {
	if m.Oldest.Number == m.Latest.Number {
		return 0
	}
	if m.NextTime == clock.Unbounded {
		return 1 // whoever knows the time bounds it, with [Manifest.Before]
	}
	slack := max(retention/8, min(retention, time.Minute))
	return time.UnixMicro(m.NextTime).Add(retention+slack).Unix() + 1
}

// Expire returns m without the history that surely ended before cutoff.
func (f *Files) Expire(ctx context.Context, m Manifest, cutoff time.Time) (Manifest, error) {
	oldest, next, err := f.Search(ctx, m, func(l Link) bool { return l.Time.Latest > cutoff.UnixMicro() })
	if err != nil {
		return m, err
	}
	if oldest.Number > 0 {
		m.began = m.Began()
	}
	m.Oldest, m.NextTime = oldest, min(next.Time.Latest, m.Latest.Time.Latest)
	return m, nil
}

// Later returns what the checkpoints name that the oldest one's lease wrote after it, and whether it has read them all.
type Later func() (_ Needs, all bool, _ error)

// Sweep deletes the files that m doesn't name and that aren't in use (F4, L5). m must come from a
// settled head of lease n or an earlier one.
//
// Each image of a tenant is built on the one before it, so a file that is older than m.Oldest and
// that m.Oldest doesn't use should be in no later image either. But age alone deletes nothing: the sweep
// also spares all that is [Blocks.Needed], and of an earlier lease's files, those that later returns.
func (f *Files) Sweep(ctx context.Context, n lease.Number, m Manifest, inUse []FileID, later Later) error {
	return f.sweep(ctx, n, m, m.boundary(), inUse, later)
}

// SweepCold is [Files.Sweep] for a head with no members that lease n itself has settled. No log
// follows such a head, so what a writer uploaded after the latest checkpoint can go as well.
func (f *Files) SweepCold(ctx context.Context, n lease.Number, m Manifest, later Later) error {
	if m.Oldest.Number != m.Latest.Number {
		return f.Sweep(ctx, n, m, nil, later)
	}
	return f.sweep(ctx, n, m, FileID{Lease: n}, nil, later)
}

func (f *Files) sweep(ctx context.Context, n lease.Number, m Manifest, boundary FileID, inUse []FileID, later Later) error {
	needed, err := f.Needed(ctx, m)
	if err != nil {
		return err
	}
	needs := needed.AddTo(Needs{})
	restored := true // the oldest checkpoint may be a restore's, since no file is in use of a lease between that and the gap
	doomed, err := listFiles(ctx, f.store.storage, f.own.Name, func(id FileID) bool {
		restored = restored && (id.Lease >= boundary.Lease || id.Lease+lease.RestoreGap <= boundary.Lease || !needs.has(id))
		return id.Lease >= f.own.Born && id.Compare(boundary) < 0 && !needs.has(id) && !slices.Contains(inUse, id)
	})
	if err != nil {
		return err
	}
	if slices.ContainsFunc(doomed, func(id FileID) bool { return id.Lease < boundary.Lease }) {
		named, all, err := later()
		if err != nil {
			return err
		}
		doomed = slices.DeleteFunc(doomed, func(id FileID) bool {
			return named.has(id) || restored && !all && id.Lease+lease.RestoreGap <= boundary.Lease
		})
	}
	for _, id := range doomed { // a search of the history may have cached it again
		f.store.disk.forget(f.key(id), extent{0, fileTarget + 2*BlockSize})
	}
	return deleteFiles(ctx, f.store.storage, f.own.Name, n, doomed)
}

// DeleteWrittenBy deletes, under lease n, every file whose writer's lease is doomed.
func DeleteWrittenBy(ctx context.Context, s storage.Files, name string, n lease.Number, doomed func(lease.Number) bool, opts ...storage.FilesOption) error {
	files, err := listFiles(ctx, s, name, func(id FileID) bool { return doomed(id.Lease) }, opts...)
	if err != nil {
		return err
	}
	if err := deleteFiles(ctx, s, name, n, files); err != nil {
		return err
	}
	return s.DeleteFiles(ctx, name, n, nil) // finishes deletions that were cut short
}

// DeleteUnneeded is [DeleteWrittenBy], but spares what a manifest needs. It is for files that lease n doesn't keep others
// from adding to. So it lists them first, and deletes none unless current then says that m is still the latest.
func (f *Files) DeleteUnneeded(ctx context.Context, n lease.Number, m Manifest, doomed func(lease.Number) bool, current func() error) error {
	needed, err := f.Needed(ctx, m)
	if err != nil {
		return err
	}
	needs := needed.AddTo(Needs{})
	files, err := listFiles(ctx, f.store.storage, f.own.Name, func(id FileID) bool { return doomed(id.Lease) && !needs.has(id) })
	if err == nil && len(files) > 0 {
		err = current()
	}
	if err != nil {
		return err
	}
	return deleteFiles(ctx, f.store.storage, f.own.Name, n, files)
}

const deleteBatch = 1000

func listFiles(ctx context.Context, s storage.Files, name string, wanted func(FileID) bool, opts ...storage.FilesOption) (ids []FileID, _ error) {
	listed, err := s.ListFiles(ctx, name, opts...)
	if err != nil {
		return nil, fmt.Errorf("list the files of %s: %w", name, err)
	}
	for _, file := range listed {
		if id, ok := parseFileID(file.Name); ok && wanted(id) {
			ids = append(ids, id)
		}
	}
	return ids, nil
}

func deleteFiles(ctx context.Context, s storage.Files, name string, n lease.Number, doomed []FileID) error {
	var files []string
	for _, id := range doomed {
		files = append(files, id.String())
	}
	for batch := range slices.Chunk(files, deleteBatch) {
		if err := s.DeleteFiles(ctx, name, n, batch); err != nil {
			return fmt.Errorf("delete files of %s: %w", name, err)
		}
	}
	return nil
}

// WrittenBy returns the lease that wrote a file of that name, or 0 if none of Paddock's has it.
func WrittenBy(file string) lease.Number {
	if id, ok := parseFileID(file); ok {
		return id.Lease
	}
	return 0
}
