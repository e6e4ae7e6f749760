package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"paddock/internal/base/parallel"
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
	err := parallel.Each(namesAtOnce, slices.Compact(slices.Sorted(slices.Values(f.reach.doubted))), func(name string) error {
		was, err := src.find(ctx, stored, name)
		switch f.resignIf(ctx, err); {
		case destroyed(err): // there is nothing left to keep
			return nil
		case ruined(err): // it may be readable again, so no tip may drop the copy
			return fmt.Errorf("%w: %w", errOvertaken, err)
		case err != nil && !errors.Is(err, errNotListed):
			return err
		}
		some, err := f.droppedBy(ctx, was, append(slices.Clip(f.reach.superseded[name]), f.unsent[name]))
		mu.Lock()
		defer mu.Unlock()
		dropped = append(dropped, some...)
		return err
	})
	if err != nil {
		return err
	}
	if err := f.setAside(ctx, f.run, f.described, dropped); err != nil {
		return err
	}
	for _, e := range dropped {
		f.saved.aside(e)
	}
	f.reach.doubted = nil
	return nil
}

// droppedBy returns the copies that lose commits as one piece after another follows was, which may be none.
func (f *follower) droppedBy(ctx context.Context, was entry, later []piece) (dropped []entry, _ error) {
	for _, p := range later {
		var is entry
		next, err := was.piece().then(p)
		if err == nil && !p.gone {
			is, err = newEntry(next.row)
		}
		if err != nil {
			return nil, err
		}
		if f.saved.expires(is, was) || f.auditor.drops(ctx, is, was) {
			dropped = append(dropped, was)
		}
		was = is
	}
	return dropped, nil
}
