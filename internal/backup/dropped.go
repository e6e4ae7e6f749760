package backup

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// lookUpBytes of layers are kept decoded while a batch's names are looked up.
const lookUpBytes = 32 << 20

// keepDropped sets aside the copies from which the unsent batch would take commits.
func (f *follower) keepDropped(ctx context.Context) error {
	f.mu.Lock()
	stored := &Snapshot{Tips: []*tip{{claim: f.claim, Layers: f.stack.layers()}}}
	f.mu.Unlock()
	src := &source{place: f.place, cache: newPieceCache(lookUpBytes)}
	var mu sync.Mutex
	var dropped []entry
	var looking errgroup.Group
	looking.SetLimit(namesAtOnce)
	for _, name := range slices.Compact(slices.Sorted(slices.Values(f.reach.doubted))) {
		looking.Go(func() error {
			was, err := src.find(ctx, stored, name)
			if ruined(err) || errors.Is(err, errNotListed) { // there is nothing left to keep
				f.resignIf(ctx, err)
				return nil
			}
			var is entry
			if p := f.unsent[name]; err == nil && !p.gone {
				is, err = newEntry(p.record)
			}
			if err == nil && (f.saved.expires(is, was) || f.auditor.drops(ctx, is, was)) {
				mu.Lock()
				defer mu.Unlock()
				dropped = append(dropped, was)
			}
			return err
		})
	}
	if err := looking.Wait(); err != nil {
		return err
	}
	if err := f.setAside(ctx, f.run, dropped); err != nil {
		return err
	}
	for _, e := range dropped {
		f.saved.aside(e)
	}
	f.reach.doubted = nil
	return nil
}
