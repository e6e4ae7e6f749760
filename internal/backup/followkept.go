package backup

import (
	"cmp"
	"context"
	"sync"
	"time"

	"paddock/internal/base/level"
)

// No worker's news tells of deleted tenants' tags. So the first part of a continuous backup lists those tenants again and again.

const (
	keptEvery = 5 * time.Second
	// After each listing it rests for so many times as long as that took, so that many deleted tenants are no load.
	keptRests = 10
)

// followedKept is a follower's [keptIndex].
type followedKept struct {
	latest keptIndex     // for the next tip
	base   *keptIndex    // if set, the next listing builds on this instead
	run    string        // under which files are being copied, if any are
	wanted chan struct{} // a snapshot waits for a listing
}

// horizon keeps prunes from those files.
func (k *followedKept) horizon(run string) string { return min(run, cmp.Or(k.run, run)) }

func (f *follower) followKept(ctx context.Context) {
	for wait := batchEvery; ; {
		select {
		case <-ctx.Done():
			return
		case <-f.kept.wanted:
		case <-time.After(wait):
		}
		began := time.Now()
		if level.Has(level.Fifth) { // a prune by release 0.6.0 would take their files
			if err := f.updateKept(ctx); err != nil {
				f.warn(ctx, "the deleted tenants' tags are behind, and will be tried again", err)
			}
		}
		wait = min(max(keptEvery, keptRests*time.Since(began)), progressEvery*keptRests)
	}
}

func (f *follower) updateKept(ctx context.Context) error {
	f.mu.Lock()
	base, s := f.kept.base, &Snapshot{ID: f.run, keptIndex: f.kept.latest}
	if f.kept.run = f.run; base != nil {
		s.keptIndex = *base
	}
	f.mu.Unlock()
	err := f.copyKept(ctx, s, scope{}, sync.OnceValues(func() (*Snapshot, error) {
		found, err := surveyPlace(ctx, f.place)
		return found.newest, err
	}))
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.kept.run = ""; err == nil {
		if f.kept.latest = s.keptIndex; f.kept.base == base {
			f.kept.base = nil
		}
	}
	return err
}
