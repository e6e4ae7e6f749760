package admin

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"paddock/internal/base/parallel"
	"paddock/internal/cluster"
)

// A register has the workers that storage knows. A view lacks those that were down when it and the coordinators
// both began afresh. It forgets none later, so one listing does for the life of the process.
type register struct {
	enrolled func(context.Context) (directories, error)

	listing singleflight.Group
	names   atomic.Pointer[[]string]
}

// unannounced returns, in order, the workers that have run on this storage, aren't removed, and aren't in the view.
// They are only reported: nothing dials them, or counts on them. Without the coordinators, a view can't tell that they are down.
func (r *register) unannounced(ctx context.Context, view *cluster.View, removed []string) ([]string, error) {
	if !view.Live {
		return nil, nil
	}
	if r.names.Load() == nil {
		if _, err := parallel.Share(ctx, &r.listing, "", func() (any, error) { return nil, r.list(context.WithoutCancel(ctx)) }); err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(slices.Clone(*r.names.Load()), func(name string) bool {
		_, known := view.Member(name)
		return known || slices.Contains(removed, name)
	}), nil
}

func (r *register) list(ctx context.Context) error {
	all, err := read(ctx, r.enrolled)
	if err == nil {
		names := slices.Sorted(maps.Keys(all))
		r.names.Store(&names)
	}
	return err
}
